// Finds the intact groups of a log and tells a torn tail from corruption.
#pragma once

#include "data/log/log_file.h"
#include "protocol/segments.h"

namespace leasefs::data {

struct ScannedLog {
  std::vector<Group> groups;
  uint64_t end_position = 0;     // Where the torn tail, if any, starts.
  bool has_torn_groups = false;  // The torn tail holds a group with an intact descriptor.

  // Counts the gaps between the groups from `start_position` on.
  [[nodiscard]] size_t count_corrupt_regions(uint64_t start_position) const;
};

// A position is proved durable by the header's sealed_size or by a later group's durable_size.
// Before that position an invalid or missing region is skipped. From it on, payloads are
// verified too, each intact group is written again and synced, and the first invalid group ends the
// log. A read error may be transient, so it never makes a group invalid.
class LogScanner {
 public:
  // `log` is as open_log() returns it.
  LogScanner(Storage& storage, const LogFile& log) : storage_(storage), log_(log) {}

  // Scans from header.replay_position. Fails only on a disk error.
  Task<Result<ScannedLog>> scan_groups(LogHeader header);
  // Returns the payload of entry `entry_index`. Fails with kCorrupt on a checksum mismatch.
  Task<Result<Buffer>> read_payload(const Group& group, int entry_index);
  // Fails unless intact groups fill `range`, and each manifest in them is intact. Changes nothing.
  Task<Status> verify_groups(ByteRange range);

 private:
  // Returns up to `length` bytes of one segment. A disk read, if one is needed, covers
  // `readahead_size` or more.
  Task<Result<Buffer>> read_bytes(uint64_t position, size_t length, size_t readahead_size);
  Task<Result<Group>> read_group(LogIdentity identity, uint64_t position, size_t readahead_size);
  // Returns the first position from `position` on that has a group header, or the log's size.
  Task<Result<uint64_t>> find_group(LogIdentity identity, uint64_t position);
  // Returns the blocks of `group`. Fails with kCorrupt on a checksum mismatch in a payload.
  Task<Result<Buffer>> read_verified_group(const Group& group);
  Task<Status> remove_torn_tail(ScannedLog& log, uint64_t durable_size);

  Storage& storage_;
  const LogFile& log_;
  Buffer window_;
  uint64_t window_position_ = 0;
};

}  // namespace leasefs::data
