// Reuses the disk blocks of removed logs for new logs. On a file system mounted with `discard`,
// freeing a checkpoint takes a third as long as writing it (journal/space-reclamation.md).
#pragma once

#include <functional>
#include <map>

#include "common/disk.h"
#include "data/log/log_size_estimate.h"

namespace leasefs::data {

class Storage;

// A spare is a removed log under a temporary name. It gets a log's name only once the blocks from
// which recovery takes a log's identity are durably erased. Its other groups remain until they are
// overwritten; recovery ignores them because they have another identity.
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

  // Records that a log without a spare has allocated `byte_count` bytes, and has unused
  // bytes freed. Retaining blocks thus does not raise the amount that is allocated.
  // After the removal of an old log it prolongs the retention instead, while space is plentiful.
  // If the log would not have filled any of the spares, they remain for larger logs.
  void record_allocation(uint64_t byte_count, LogSizeEstimate estimate);
  // For a log in a larger spare: waits until unused bytes should be freed and no spare is left.
  Task<> wait_for_deficit();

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
  int64_t deficit_bytes_ = 0;
  // The highest LogSizeEstimate::min_size of the claims since then.
  uint64_t max_claimant_size_ = 0;
  Condition deficit_increased_;
  LocalTime deferral_end_time_;
  uint64_t next_id_ = 0;
  uint64_t renewal_count_ = 0;
  TaskScope scope_;
};

}  // namespace leasefs::data
