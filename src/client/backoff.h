// Delays between the attempts of one operation.
#pragma once

#include <algorithm>
#include <optional>

#include "common/runtime.h"

namespace leasefs::client {

// Exponential backoff with jitter. `timeout` counts from the first call of get_next_delay().
class Backoff {
 public:
  Backoff(Runtime& runtime, Duration timeout) : runtime_(runtime), timeout_(timeout) {}

  Duration get_next_delay() {
    if (!start_time_) start_time_ = runtime_.get_time();
    const Duration half = delay_ / 2;
    delay_ = std::min(2 * delay_, kMaxDelay);
    return half + Duration(runtime_.generate_random() % half.count());
  }
  [[nodiscard]] bool has_started() const { return start_time_.has_value(); }
  [[nodiscard]] bool has_timed_out() const {
    return start_time_ && runtime_.get_time() - *start_time_ >= timeout_;
  }

 private:
  static constexpr Duration kMaxDelay = 400ms;

  Runtime& runtime_;
  Duration timeout_;
  Duration delay_ = 4ms;
  std::optional<LocalTime> start_time_;
};

}  // namespace leasefs::client
