// The stored forms of entries, snapshots and backups. All end with a trailer of two little-endian
// 32-bit fields: the format version, and the CRC32C of everything before that checksum.
#pragma once

#include "journal/entry.pb.h"
#include "journal/store.h"

namespace leasefs::journal {

inline constexpr uint32_t kFormatVersion = 1;
// In version 1 the state was part of the Backup message.
inline constexpr uint32_t kBackupFormatVersion = 2;

// What a node knows about the log up to one entry.
struct LogPosition {
  uint64_t index = 0;
  uint64_t term = 0;
  Duration leader_lease{};
  SnapshotInfo snapshot;
  uint64_t bytes_since_snapshot = 0;
  std::optional<uint64_t> journal_id;  // See Snapshot.
  uint32_t handover_peer_count = 0;    // See Entry.
  uint64_t writer_id = 0;              // Likewise; 0 for a snapshot.
  uint64_t total_bytes = 0;            // Of the entries since the state was loaded.

  void advance_to(const Entry& entry, size_t stored_size);
};

std::string encode_entry(const Entry& entry);
// Fails with kCorrupt, or with kNotSupported for another format version.
Result<Entry> decode_entry(std::string_view bytes);

// Fails with kLimitExceeded if the records exceed 2 GiB, the limit of Protocol Buffers.
Result<std::string> encode_backup(Backup backup);
// Reads both versions. Fails like decode_entry().
Result<Backup> decode_backup(std::string_view bytes);

// Appends the index, term and leader lease of `position` (64 bits each) and the trailer to `state`.
Snapshot encode_snapshot(const LogPosition& position, std::string state);

struct DecodedSnapshot {
  LogPosition position;
  std::string_view state;  // Points into the Snapshot.
};

// A snapshot with index 0 decodes to the empty state. Fails like decode_entry().
Result<DecodedSnapshot> decode_snapshot(const Snapshot& snapshot);

}  // namespace leasefs::journal
