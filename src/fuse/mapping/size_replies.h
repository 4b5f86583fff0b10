// A thread that applies a new size zeroes the cached page from the old or the new size on. It first
// waits for a running read of that page, and then erases what the read has returned.
//
// In a file that may get stores, only the daemon's probes and the calls that hold the inode lock
// apply sizes, because the end of those can be proved. A reply is *pending* until then.
#pragma once

#include <absl/functional/function_ref.h>
#include <sys/types.h>

#include <atomic>
#include <memory>
#include <optional>
#include <vector>

#include "client/session/session.h"
#include "common/mutex.h"
#include "fuse/process/process_state.h"

namespace leasefs::fuse {

// The pending replies of one file. Thread-safe. Except for has_probe_reply(), the functions are for
// the current request.
class SizeReplies {
 public:
  // Call it before a LOOKUP or GETATTR reply that may change the kernel's size to `size`.
  void add_unlocked_reply(uint64_t size);
  [[nodiscard]] bool has_probe_reply();
  // Waits for a limited time until the probes that are pending now have ended.
  void wait_for_probes();

  // Call it before a reply that sets the size under the inode lock. The kernel's size lies in
  // `old_sizes`. `pin` is null unless the file has had no other bytes beyond those under that pin.
  void add_locked_reply(ByteRange old_sizes, uint64_t new_size,
                        std::shared_ptr<const client::SizePin> pin);
  // Returns the `old_sizes` of an earlier add_locked_reply() for the same request.
  [[nodiscard]] std::optional<ByteRange> find_old_sizes();
  // Call it if the request holds the inode lock.
  void end_earlier_locked_call();

  // For a page read under `pin`, which may be null. Returns the lowest offset in `range` from which
  // a thread may still zero the page. May block.
  std::optional<uint64_t> find_pending_offset(ByteRange range, const client::SizePin* pin,
                                              absl::FunctionRef<void()> start_barrier);
  // False until the first find_pending_offset(). Page reads then find the replies by themselves.
  [[nodiscard]] bool has_checked_read() const { return has_checked_read_; }

 private:
  struct Reply {
    ByteRange offsets;  // At which the zeros may start.
    uint64_t request_id = 0;
    pid_t thread_id = 0;
    bool holds_inode_lock = false;
    bool is_daemon_thread = false;
    bool keeps_size = false;         // It zeroes nothing, unless a page read raises the size first.
    std::optional<SystemCall> call;  // Empty if the mount may not trace the thread.
    std::shared_ptr<const client::SizePin> pin;
  };

  static bool has_call_returned(const Reply& reply);
  // Returns the pending ones among the replies that satisfy `predicate`.
  std::vector<Reply> list_pending_replies(absl::FunctionRef<bool(const Reply&)> predicate);
  // Returns those that are still pending after a timeout. Calls `on_wait` before each delay.
  std::vector<Reply> wait_for_replies(absl::FunctionRef<bool(const Reply&)> predicate,
                                      absl::FunctionRef<void(const Reply&)> on_wait);

  std::atomic<bool> has_checked_read_ = false;
  Mutex mutex_;
  // At most one for each thread, and one that holds the inode lock.
  std::vector<Reply> replies_ ABSL_GUARDED_BY(mutex_);
  ByteRange old_sizes_ ABSL_GUARDED_BY(mutex_);
  uint64_t locked_request_id_ ABSL_GUARDED_BY(mutex_) = 0;  // To which `old_sizes_` belongs.
};

}  // namespace leasefs::fuse
