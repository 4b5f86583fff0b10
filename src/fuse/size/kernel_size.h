// Tracks the size that the kernel has cached for an open file. Without asking the mount, the kernel
// places appends and SEEK_END at that size, and ends copies, page faults and write-backs there.
//
// The rule: the cached size never returns to an older state of the file, and when open(), stat(),
// SEEK_END or a lock returns, it is not older than the start of that call. SizeLog keeps the first
// half, and update_kernel_size() the second.
//
// The kernel uses a reply only when the calling thread runs again, which can be much later:
//  - It caches the size in a LOOKUP or GETATTR reply, unless it has cached another size or ended a
//    write since the request, or a resize is running. Such a size is a *candidate*.
//  - It always caches the size in a SETATTR or LINK reply, which is an *overwrite*.
//  - It extends the size when a write call or fallocate() ends.
// The last two hold the inode lock, so only the latest such call can be unfinished.
// See journal/bugs/kernel-size.md.
#pragma once

#include <sys/types.h>

#include <atomic>
#include <list>
#include <optional>

#include "common/mutex.h"
#include "common/units.h"
#include "fuse/size/size_set.h"
#include "protocol/segments.h"

namespace leasefs::fuse {

// Thread-safe. A `thread_id` of 0 is an unidentified thread. A write that ends below every size
// that the kernel may have takes no lock.
class KernelSize {
  struct LockedCall {
    pid_t thread_id = 0;
    bool is_overwrite = false;
    std::optional<uint64_t> size;  // Unknown until the reply.
  };
  struct ProbeState {
    LocalTime start_time;
    std::optional<LockedCall> first_call;
    SizeSet reported_sizes;
    SizeSet fresh_sizes;  // Those that were fetched after `start_time`.
    uint64_t max_write_end = 0;
  };

 public:
  using Probe = std::list<ProbeState>::iterator;
  enum class ProbeResult {
    kCurrent,
    kOutdated,
    kMayBeOverwritten,  // Current, but the kernel may not have used an older overwrite yet.
  };

  // `size` was the file's size at some time after `fetch_time`.
  void add_candidate(uint64_t size, LocalTime fetch_time = {});
  // The kernel may have cached a size that the mount has not recorded.
  void mark_size_unknown();
  // Call it before fetching the size for an overwrite.
  void begin_overwrite(pid_t thread_id);
  // Call these two only for a reply that the kernel is certain to get.
  void set_exact_size(uint64_t size, pid_t thread_id);
  void extend_to(uint64_t end, pid_t thread_id);
  // Call it once a write has taken effect at the `range` of its request, and with an empty one if
  // that request fails afterwards.
  void record_write(ByteRange range);
  // The thread has finished its earlier calls, or another request holds the inode lock.
  void end_call_of_thread(pid_t thread_id);
  void end_any_call();
  // Between these two, an open() with O_TRUNC may set the size to 0 at any time.
  void begin_truncating_open();
  void finish_truncating_open();
  // Call it before the reply to an open for writing.
  void allow_writes();

  // A probe is a LOOKUP by the daemon, which then reads the kernel's size; see inode_barrier.h.
  // `size` is a current size.
  Probe begin_probe(uint64_t size);
  // `cached_size` is empty if the probe has failed.
  ProbeResult finish_probe(Probe probe, std::optional<uint64_t> cached_size, bool holds_inode_lock);

  // True if the kernel may have had `size` when it prepared a request that holds the inode lock.
  [[nodiscard]] bool may_equal(uint64_t size) const;
  // Returns the size if the kernel has it now and no reply in flight can change it.
  [[nodiscard]] std::optional<uint64_t> get_exact_size() const;
  // Returns the hull of the sizes that the kernel may have, or get from a reply in flight.
  [[nodiscard]] ByteRange get_size_bounds() const;
  [[nodiscard]] bool may_be_below(uint64_t size) const;
  [[nodiscard]] bool may_be_within(ByteRange range) const;
  // True if may_equal() holds for a size other than `size`.
  [[nodiscard]] bool has_other_candidate(uint64_t size) const;
  // Returns the lowest offset from which the latest write covers every byte up to `end`, or `end`.
  // If the kernel's size lies between the two, that call has not returned.
  [[nodiscard]] uint64_t find_write_start(uint64_t end) const;

 private:
  void end_call() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  // Call it before any change of the state.
  void end_settled_state() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  // While it is not 0, no size in any set is lower, and the end of a call changes no set.
  std::atomic<uint64_t> settled_size_ = 0;
  // The end of the latest write meanwhile, in place of `call_`.
  alignas(64) std::atomic<uint64_t> settled_write_end_ = 0;

  alignas(64) mutable Mutex mutex_;
  // For may_equal(). A probe cannot narrow it, because a write may wait with an earlier size.
  SizeSet candidates_ ABSL_GUARDED_BY(mutex_);
  // What the kernel may have or get from a reply in flight: now, and after `call_` has ended.
  SizeSet present_sizes_ ABSL_GUARDED_BY(mutex_);
  SizeSet final_sizes_ ABSL_GUARDED_BY(mutex_);
  std::optional<LockedCall> call_ ABSL_GUARDED_BY(mutex_);
  ByteRange written_range_ ABSL_GUARDED_BY(mutex_);  // Empty once the size may have been lowered.
  LocalTime write_time_ ABSL_GUARDED_BY(mutex_);
  std::list<ProbeState> probes_ ABSL_GUARDED_BY(mutex_);
  size_t truncating_open_count_ ABSL_GUARDED_BY(mutex_) = 0;
  bool are_writes_allowed_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasefs::fuse
