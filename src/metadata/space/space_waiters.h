// Tells layouts whose GETSPACE was delayed when to ask again, so that they need not poll.
#pragma once

#include <absl/container/btree_map.h>

#include "metadata/sessions.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// Layouts with the same delay_reason wait for the same event. One layout at a time asks again, for
// each reason in turn, and each that gets an outcome is followed by two more. So the number of
// delayed requests per second does not depend on the number of waiting layouts.
class SpaceWaiters {
 public:
  SpaceWaiters(Term& term, Sessions& sessions);

  // Call it for each GETSPACE of a write call.
  void record_reply(const Caller& caller, LayoutId layout_id,
                    const Result<pb::GetSpace::Reply>& reply);

 private:
  struct Waiter {
    ClientId client_id = 0;
    LocalTime start_time;
    LocalTime retry_time;
    std::string reason;
    uint64_t sequence = 0;  // Its key in the queue, until it is notified.
  };
  struct Queue {
    absl::btree_map<uint64_t, LayoutId> layout_ids;  // By sequence.
    LocalTime retry_time;
  };

  void leave_queue(const Waiter& waiter);
  void notify_first_waiter(const std::string& reason);
  Task<> notify_waiters();

  Term& term_;
  Sessions& sessions_;
  absl::flat_hash_map<LayoutId, Waiter> waiters_;
  absl::btree_map<std::string, Queue> queues_;  // By reason; none is empty.
  uint64_t last_sequence_ = 0;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
