// Lets renewals, reconnects and heartbeats overtake a backlog of other requests. See
// journal/early-evictions.md.
#pragma once

#include <deque>

#include "common/async.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

// Frames are received in the order of their arrival. Once they arrive faster than they are served,
// ordinary requests wait here instead of in the sockets, so that the others are reached at once.
class RequestQueue {
 public:
  explicit RequestQueue(Runtime& runtime) : runtime_(runtime) {}

  // Call it for the request that `channel` has just received. Unless it returns true, the request
  // must await wait_for_turn() at once.
  bool try_admit(const rpc::Channel& channel, bool has_priority);
  internal::WaitAwaiter wait_for_turn() { return turn_.wait(); }

  // The longest time from its arrival for which a request has been unserved since the last call.
  Duration take_max_delay();

 private:
  void release_request();
  Task<> release_requests();

  Runtime& runtime_;
  std::deque<LocalTime> arrival_times_;  // Of the waiters of `turn_`.
  Duration max_delay_{};
  Condition turn_{runtime_};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
