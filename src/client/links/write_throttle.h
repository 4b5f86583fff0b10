// Lowers a client's offered load while the path to the data servers is congested.
#pragma once

#include "common/async.h"

namespace leasefs::client {

// A data server sees only its own link, so nothing else limits the sum of the transfers that share
// an uplink. They should each end before their tickets expire. The throttle has no effect until one
// has been congested, and none again after a few hundred that were not.
//
// The window is the number of concurrent WRITEs. Below 1, it is the share of the time in which one
// runs, because many clients can share the uplink.
class WriteThrottle {
 public:
  struct Transfer {
    double concurrency = 0;  // get_concurrency() at its start.
    Duration duration{};
    Duration ticket_lifetime{};
    bool was_congested = false;
    bool is_acknowledged = false;
  };

  explicit WriteThrottle(Runtime& runtime) : runtime_(runtime), permits_(runtime, UINT64_MAX) {}

  // Hold the permit from before the RESERVE until after record_transfer().
  Task<Semaphore::Permit> acquire_permit();
  [[nodiscard]] double get_concurrency() const;
  [[nodiscard]] bool is_limiting() const { return window_ < kMaxWindow; }
  // True if WRITEs run one at a time, so that a repetition would be no faster.
  [[nodiscard]] bool is_serial() const { return permits_.get_capacity() == 1; }
  [[nodiscard]] bool is_pausing() const { return runtime_.get_time() < next_start_time_; }
  // For a commit that another client waits for.
  void end_pause();
  void record_transfer(const Transfer& transfer);
  // The WRITEs that were acknowledged while others may have waited for the throttle.
  [[nodiscard]] uint64_t get_throttled_write_count() const { return throttled_write_count_; }

 private:
  static constexpr double kMaxWindow = 256;  // Means no limit.

  Runtime& runtime_;
  Semaphore permits_;
  Condition pause_ended_{runtime_};
  double window_ = kMaxWindow;
  LocalTime next_start_time_ = LocalTime::min();
  uint64_t throttled_write_count_ = 0;
};

}  // namespace leasefs::client
