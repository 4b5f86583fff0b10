// The byte layout of a replica log: a header block, then groups of entries.
// See docs/design/formats.md.
#pragma once

#include <absl/types/span.h>

#include <span>

#include "common/buffer.h"
#include "data/disk/log_segment.h"
#include "data/disk/storage.pb.h"

namespace leasefs::data {

inline constexpr uint64_t kFirstGroupPosition = kBlockSize;

// The only block that is rewritten. It accelerates recovery; the groups alone define the state.
struct LogHeader {
  LogIdentity identity;
  uint64_t sealed_size = 0;                        // The log was durable up to this position,
  uint64_t sealed_version = 0;                     // and held this stripe version there.
  uint64_t replay_position = kFirstGroupPosition;  // Of the latest manifest.
  uint64_t segment_count = 1;                      // At sealed_size.
  uint64_t max_reclaimable_bytes = 0;              // Likewise.
  uint64_t stored_bytes = 0;    // Likewise, the total size of the segments; 0 if unknown.
  bool has_damage = false;      // See ReplicaStore::has_pending_damage().
  bool has_lost_bytes = false;  // See ReplicaStore::has_lost_bytes().

  bool operator==(const LogHeader&) const = default;
};

Buffer encode_log_header(const LogHeader& header);
// Fails with kCorrupt, or with kNotSupported for an intact header of another format version.
Result<LogHeader> decode_log_header(std::string_view bytes);

struct GroupHeader {
  static constexpr size_t kEncodedSize = 64;

  LogIdentity identity;
  uint64_t position = 0;
  uint64_t durable_size = 0;  // The log was durable up to this position when the group was formed.
  uint64_t size = 0;          // Of the whole group; a multiple of kBlockSize.
  uint32_t descriptor_size = 0;
  uint32_t descriptor_checksum = 0;
};

struct Group {
  GroupHeader header;
  pb::GroupDescriptor descriptor;
  std::vector<uint64_t> payload_positions;  // One per entry.
};

// An entry in its stored form, so that forming a group neither serializes nor copies much.
class EncodedEntry {
 public:
  // Thread-safe. If `payload` is stored with alignment, its padding is zeroed in place.
  EncodedEntry(pb::LogEntry entry, Buffer payload);

  // A GroupDescriptor with only this entry. Those of a group are concatenated.
  [[nodiscard]] const std::string& get_descriptor() const { return descriptor_; }
  [[nodiscard]] const Buffer& get_payload() const { return payload_; }
  Buffer take_payload() { return std::move(payload_); }
  // As in pb::LogEntry.
  [[nodiscard]] bool is_packed() const { return is_packed_; }
  [[nodiscard]] size_t payload_size() const { return payload_.size(); }

 private:
  std::string descriptor_;
  Buffer payload_;
  bool is_packed_;
};

struct EncodedGroup {
  BufferList buffers;  // Their total is a multiple of kBlockSize. No payload is copied.
  std::vector<uint64_t> payload_positions;
};

// `header` needs only its identity, position and durable_size. Takes the payloads of `entries`.
EncodedGroup encode_group(GroupHeader header, std::span<EncodedEntry> entries);
// Returns nullopt unless `bytes` starts with an intact group header that was written at `position`.
std::optional<GroupHeader> decode_group_header(std::string_view bytes, uint64_t position);
// `bytes` follow the header. Does not check the payloads. Fails with kCorrupt.
Result<Group> decode_group(const GroupHeader& header, std::string_view bytes);

absl::Span<const uint32_t> get_chunk_checksums(const pb::LogEntry& entry);

}  // namespace leasefs::data
