// Bounds the bytes of running disk writes while clients make small reads. A device serves its queue
// in order, so a read waits for all of those bytes (journal/read-latency.md).
#pragma once

#include "common/async.h"

namespace leasefs::data {

class WriteThrottle {
 public:
  explicit WriteThrottle(Runtime& runtime) : runtime_(runtime), budget_(runtime, kUnlimitedBytes) {}

  // Starts or prolongs the limit if a client's READ of `byte_count` bytes is small.
  void record_read(uint64_t byte_count, double write_bytes_per_second);
  // The caller holds the permit until its write has completed.
  Task<Semaphore::Permit> admit_write(uint64_t byte_count) { return budget_.acquire(byte_count); }
  // The size at which two writes can run at a time.
  [[nodiscard]] uint64_t get_max_write_bytes() const { return budget_.get_capacity() / 2; }

 private:
  static constexpr uint64_t kUnlimitedBytes = UINT64_MAX;

  Runtime& runtime_;
  Semaphore budget_;
  LocalTime expiry_time_;
  Timer expiry_timer_;
};

}  // namespace leasefs::data
