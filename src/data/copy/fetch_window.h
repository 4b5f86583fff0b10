// Limits the bytes that one copy session has requested and not yet received.
#pragma once

#include "common/async.h"
#include "common/decaying_sum.h"
#include "common/units.h"

namespace leasefs::data {

// A fixed limit would fill the queue of a slow link for seconds, and clients would then report both
// servers as unreachable. This one is what has arrived in the last fraction of a second, so the
// queue stays that short at any rate. One fetch may always run.
class FetchWindow {
 public:
  explicit FetchWindow(Runtime& runtime) : runtime_(runtime), budget_(runtime, kMinSize) {}

  // Hold the permit until the reply has arrived.
  Task<Semaphore::Permit> admit_fetch(uint64_t byte_count) { return budget_.acquire(byte_count); }
  void record_reply(uint64_t byte_count) {
    const LocalTime now = runtime_.get_time();
    received_bytes_.add_value(byte_count, now);
    budget_.set_capacity(kMinSize + static_cast<uint64_t>(received_bytes_.get_sum(now)));
  }

 private:
  static constexpr uint64_t kMinSize = 256 * kKiB;
  static constexpr Duration kMaxQueueDelay = 250ms;

  Runtime& runtime_;
  Semaphore budget_;
  DecayingSum received_bytes_{kMaxQueueDelay};
};

}  // namespace leasefs::data
