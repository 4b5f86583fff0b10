#include "metadata/servers/outage_tracker.h"

#include <algorithm>

namespace leasefs::metadata {

void OutageTracker::update_counts(LocalTime now, size_t absent_count, bool is_majority_absent) {
  const bool was_majority_absent = std::exchange(is_majority_absent_, is_majority_absent);
  if (is_majority_absent && (!was_majority_absent || absent_count > max_absent_count_)) {
    max_absent_count_ = min_absent_count_ = absent_count;
    start_time_ = now;
    last_return_time_.reset();
    longest_return_interval_ = 0s;
  } else if (!is_in_outage_ && !was_majority_absent) {
    return;
  } else if (absent_count < min_absent_count_) {
    min_absent_count_ = absent_count;
    if (!last_return_time_) start_time_ = now;
    longest_return_interval_ =
        std::max(longest_return_interval_, now - last_return_time_.value_or(now));
    last_return_time_ = now;
  }
  const Duration elapsed = now - last_return_time_.value_or(start_time_);
  const Duration return_duration = last_return_time_.value_or(start_time_) - start_time_;
  const Duration expected_interval = std::max(2 * longest_return_interval_, return_duration);
  const Duration return_timeout = std::max(
      timeouts_.min_return_interval, std::min(expected_interval, timeouts_.max_return_interval));
  is_returning_ = absent_count > 0 && last_return_time_ && elapsed < return_timeout;
  is_in_outage_ = is_returning_ || (is_majority_absent && elapsed < timeouts_.majority);
}

}  // namespace leasefs::metadata
