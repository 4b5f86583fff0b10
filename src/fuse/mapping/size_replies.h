// A thread that applies a new size zeroes the cached page from the old or the new size on. It first
// waits for a running read of that page, and then erases what the read has returned.
#pragma once

#include <sys/types.h>

#include <deque>
#include <optional>

#include "common/mutex.h"
#include "common/units.h"
#include "fuse/process/process_state.h"
#include "protocol/segments.h"

namespace leasefs::fuse {

// The latest replies that have changed the kernel's size of one file. Thread-safe.
class SizeReplies {
 public:
  // Call it if the caller of the current request will zero the cached page from `offset` on.
  void add_reply(uint64_t offset);
  // For the current request, a page read. Returns the lowest offset in `range` from which a thread
  // may still zero the page. May block.
  std::optional<uint64_t> find_pending_offset(ByteRange range);

 private:
  struct Reply {
    uint64_t offset = 0;
    uint64_t request_id = 0;
    pid_t thread_id = 0;
    std::optional<SystemCall> call;  // Empty if the mount may not trace the thread.
    LocalTime time;

    bool operator==(const Reply&) const = default;
  };

  static bool may_be_pending(const Reply& reply);

  Mutex mutex_;
  std::deque<Reply> replies_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
