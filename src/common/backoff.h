// Delays between the attempts of one operation.
#pragma once

#include <algorithm>
#include <optional>

#include "common/runtime.h"

namespace leasefs {

// Exponential backoff with jitter. `timeout` counts from the first call of get_next_delay().
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration first_delay, Duration max_delay, Duration timeout = kNoTimeout)
      : runtime_(&runtime),
        first_delay_(first_delay),
        max_delay_(max_delay),
        timeout_(timeout),
        delay_(first_delay) {}

  // Returns between half of the current delay and all of it, and doubles that delay.
  Duration get_next_delay() {
    if (!start_time_) start_time_ = runtime_->get_time();
    const Duration half = delay_ / 2;
    delay_ = std::min(2 * delay_, max_delay_);
    return half + Duration(runtime_->generate_random() % half.count());
  }
  void reset_delay() { delay_ = first_delay_; }
  void restart_timeout() { start_time_ = runtime_->get_time(); }
  [[nodiscard]] bool has_started() const { return start_time_.has_value(); }
  [[nodiscard]] Duration get_elapsed_time() const {
    return start_time_ ? runtime_->get_time() - *start_time_ : Duration();
  }
  [[nodiscard]] bool has_timed_out() const { return start_time_ && get_elapsed_time() >= timeout_; }

 private:
  Runtime* runtime_;
  Duration first_delay_;
  Duration max_delay_;
  Duration timeout_;
  Duration delay_;
  std::optional<LocalTime> start_time_;
};

}  // namespace leasefs
