// Logs what the calls of a client wait for, at a bounded rate.
#pragma once

#include <spdlog/spdlog.h>

#include "common/runtime.h"

namespace leasefs::client {

class WaitLog {
 public:
  explicit WaitLog(const Runtime& runtime) : runtime_(runtime) {}

  // Call it repeatedly while a call waits for `subject`. `cause` is the latest reason.
  void record_wait(Duration duration, std::string_view subject, std::string_view cause) {
    if (duration < kMinDuration || runtime_.get_time() < next_time_) return;
    next_time_ = runtime_.get_time() + kInterval;
    spdlog::warn("waiting for {} for {:.0f} s: {}", subject, convert_to_seconds(duration), cause);
  }

 private:
  // A failover or the replacement of a data server takes less.
  static constexpr Duration kMinDuration = 5s;
  static constexpr Duration kInterval = 10s;

  const Runtime& runtime_;
  LocalTime next_time_ = LocalTime::min();
};

}  // namespace leasefs::client
