// A system call consists of several requests. If an outage blocks one of its lookups, the request
// that changes something arrives afterwards, and looks new. See journal/late-calls.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <sys/types.h>

#include <atomic>
#include <optional>

#include "client/session/origin_clock.h"
#include "common/mutex.h"
#include "fuse/process/process_state.h"
#include "fuse/requests/active_request.h"
#include "fuse/size/inode_barrier.h"

namespace leasefs::fuse {

// Passes the origin of such a call to the next request of its thread. Thread-safe.
class LateCalls {
 public:
  struct Call {
    CallOrigin origin;
    std::optional<SystemCall> system_call;  // Empty if the mount may not trace the thread.
    LocalTime expiry;
  };

  LateCalls(client::OriginClock& clock, const InodeBarrier& barrier);
  LateCalls(const LateCalls&) = delete;
  LateCalls& operator=(const LateCalls&) = delete;

  // For the first request of a call. It may have waited in the kernel while the daemon was paused.
  CallOrigin find_origin(const ActiveRequest& request);
  // Call it while the thread waits for a reply.
  static Call describe_call(pid_t thread_id, const CallOrigin& origin);
  // Call it before that reply.
  void store_call(pid_t thread_id, const Call& call);
  // Returns the stored call of the thread, if its present request may belong to it.
  std::optional<Call> take_call(pid_t thread_id);

 private:
  client::OriginClock& clock_;
  std::atomic<bool> has_calls_ = false;
  Mutex mutex_;
  absl::flat_hash_map<pid_t, Call> calls_ ABSL_GUARDED_BY(mutex_);
  LocalTime last_expiry_ ABSL_GUARDED_BY(mutex_);
  // The first queue marker since the end of a lapse, and that end.
  uint64_t marker_id_ ABSL_GUARDED_BY(mutex_) = 0;
  LocalTime marked_end_time_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
