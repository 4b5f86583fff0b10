// Reuses the disk blocks of removed logs for new logs. On a file system mounted with `discard`,
// freeing a checkpoint takes a third as long as writing it (journal/space-reclamation.md).
#pragma once

#include <functional>
#include <map>

#include "common/disk.h"
#include "data/log/log_size_estimate.h"

namespace leasefs::data {

class Storage;

// A spare is a removed log under a temporary name. Recovery reads a log's identity from its first
// two blocks, so those are durably erased before the spare gets the name of a new log. The old
// groups remain until they are overwritten; recovery ignores them because they have another
// identity.
class LogRecycler {
 public:
  static constexpr std::string_view kSparePrefix = "spare-";

  explicit LogRecycler(Storage& storage);

  // As Storage::remove_file(), but may retain the file as a spare. No task may still read or write
  // the log `name`, which has `size` bytes and has been unchanged for `age`.
  Task<Status> recycle_log(std::string name, uint64_t size, Duration age);
  // Returns the size of the largest spare that a log with `estimate` is likely to fill, or 0.
  [[nodiscard]] uint64_t find_spare_size(LogSizeEstimate estimate) const;
  // Passes the name of that spare to `rename_spare`, which prepares and renames the file. Returns
  // false if there is no spare, or after a failure, which deletes the spare.
  Task<bool> claim_spare(LogSizeEstimate estimate,
                         std::function<Task<Status>(std::string)> rename_spare);

  // Records that a log which is not in a spare has allocated `byte_count` bytes, and deletes spares
  // of about that size, so that spares do not increase the peak disk usage. Once no spare is left,
  // wakes the callers of wait_for_release_request(). It frees nothing in two cases:
  // - The last recycled log was old, and the disk has ample free space. The spares are then
  // retained for longer, because discarding their blocks would slow the running writes.
  // - Every spare is too large for `estimate`. The spares then remain for larger logs.
  void record_allocation(uint64_t byte_count, LogSizeEstimate estimate);
  // Returns when logs that occupy a larger spare should truncate its unused part.
  Task<> wait_for_release_request();

 private:
  struct Spare {
    uint64_t size = 0;
    Future<Status> erasure;  // The outcome of erase_identity().
  };
  using Spares = std::map<uint64_t, Spare>;  // By id.

  [[nodiscard]] Spares::const_iterator find_spare(LogSizeEstimate estimate) const;
  Task<> retain_spare(uint64_t id, Promise<Status> erasure);
  Task<Status> erase_identity(uint64_t id);
  Task<> evict_spare(uint64_t id, Future<Status> erasure);
  Task<> remove_spare(uint64_t id);

  Storage& storage_;
  Spares spares_;  // The unclaimed ones.
  // The bytes allocated minus the bytes of evicted spares, since the last spare was made.
  int64_t net_allocated_bytes_ = 0;
  // The highest LogSizeEstimate::min_size of the logs that have claimed a spare in that period.
  uint64_t max_recycled_log_size_ = 0;
  Condition release_requested_;
  LocalTime deferral_end_time_;
  uint64_t next_id_ = 0;
  uint64_t renewal_count_ = 0;
  TaskScope scope_;
};

}  // namespace leasefs::data
