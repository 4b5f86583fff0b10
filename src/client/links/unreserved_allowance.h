// The WRITE payload that may be in flight without a reservation.
#pragma once

#include "common/async.h"
#include "protocol/flow_control.h"

namespace leasefs::client {

class UnreservedAllowance {
 public:
  // `default_limit` applies while there is no recent limit from a server.
  UnreservedAllowance(Runtime& runtime, uint64_t default_limit)
      : runtime_(runtime), default_limit_(default_limit), in_flight_(runtime, UINT64_MAX) {}

  void set_limit(uint64_t byte_count) {
    limit_ = byte_count;
    expiry_time_ = runtime_.get_time() + kUnreservedBytesLifetime;
  }
  [[nodiscard]] bool has_room(uint64_t byte_count) const {
    return in_flight_.get_used_count() + byte_count <=
           (runtime_.get_time() < expiry_time_ ? limit_ : default_limit_);
  }
  // Does not suspend. Hold the permit until the reply to the WRITE.
  Task<Semaphore::Permit> acquire_permit(uint64_t byte_count) {
    return in_flight_.acquire(byte_count);
  }

 private:
  Runtime& runtime_;
  uint64_t default_limit_;
  Semaphore in_flight_;
  uint64_t limit_ = 0;
  LocalTime expiry_time_ = LocalTime::min();
};

}  // namespace leasefs::client
