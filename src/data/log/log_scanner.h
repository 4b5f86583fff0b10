// Finds the intact groups of a log and tells a torn tail from corruption.
#pragma once

#include "data/disk/storage.h"
#include "data/log/log_format.h"

namespace leasefs::data {

struct ScannedLog {
  std::vector<Group> groups;
  uint64_t end_position = 0;     // Where the torn tail, if any, starts.
  bool has_torn_groups = false;  // The torn tail holds a group with an intact descriptor.
  size_t corrupt_region_count = 0;
};

// A position is proved durable by the header's sealed_size or by a later group's durable_size.
// Before that position an invalid region is corruption and is skipped. From it on, payloads are
// verified too, each intact group is written again, and the first invalid group ends the log.
// A read error may be transient, so it never makes a group invalid.
class LogScanner {
 public:
  LogScanner(Storage& storage, OpenedFile file) : storage_(storage), file_(std::move(file)) {}

  // Returns the header. One that is corrupt or unreadable, or claims more than the file holds, is
  // replaced by an unsealed header; nullopt if the file has no recognizable log of `key`.
  Task<Result<std::optional<LogHeader>>> read_header(ReplicaKey key);
  // True if read_header() returned the header as it is stored.
  [[nodiscard]] bool is_header_intact() const { return is_header_intact_; }

  // Scans from header.replay_position. Fails only on a disk error.
  Task<Result<ScannedLog>> scan_groups(LogHeader header);
  // Returns the payload of entry `entry_index`. Fails with kCorrupt on a checksum mismatch.
  Task<Result<Buffer>> read_payload(const Group& group, int entry_index);

 private:
  // Returns up to `length` bytes. A disk read, if one is needed, covers `readahead_size` or more.
  Task<Result<Buffer>> read_bytes(uint64_t position, size_t length, size_t readahead_size);
  Task<Result<Group>> read_group(LogIdentity identity, uint64_t position, size_t readahead_size);
  // Returns the first position from `position` on that has a group header, or the file's size.
  // Beyond `durable_size`, the search ends at the stale groups of a recycled file.
  Task<Result<uint64_t>> find_group(LogIdentity identity, uint64_t position, uint64_t durable_size);
  // Returns the blocks of `group`. Fails with kCorrupt on a checksum mismatch in a payload.
  Task<Result<Buffer>> read_verified_group(const Group& group);
  Task<Status> remove_torn_tail(ScannedLog& log, uint64_t durable_size);

  Storage& storage_;
  OpenedFile file_;
  Buffer window_;
  uint64_t window_position_ = 0;
  bool is_header_intact_ = false;
};

}  // namespace leasefs::data
