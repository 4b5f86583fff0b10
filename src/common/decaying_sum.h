// An exponentially weighted sum, for rate estimates.
#pragma once

#include <cmath>

#include "common/units.h"

namespace leasefs {

// Each addend decays exponentially. At a steady rate, the sum is that rate times `time_constant`.
class DecayingSum {
 public:
  explicit DecayingSum(Duration time_constant) : time_constant_(time_constant) {}

  void add_value(double value, LocalTime now) {
    sum_ = get_sum(now) + value;
    update_time_ = now;
  }
  [[nodiscard]] double get_sum(LocalTime now) const {
    if (sum_ == 0) return 0;
    return sum_ *
           std::exp(-convert_to_seconds(now - update_time_) / convert_to_seconds(time_constant_));
  }

 private:
  Duration time_constant_;
  double sum_ = 0;
  LocalTime update_time_;
};

}  // namespace leasefs
