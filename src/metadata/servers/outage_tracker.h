// Follows the outage and the return of a group of data servers: the cluster or a failure domain.
#pragma once

#include <optional>

#include "common/runtime.h"

namespace leasefs::metadata {

// An outage starts when most servers of the group are absent. They return one by one, and a
// placement change for each would cost an epoch. So the outage lasts until all are back, or until
// no further one has returned for as long as the returns have taken so far, and for twice the
// longest interval between two of them.
class OutageTracker {
 public:
  struct Timeouts {
    Duration min_return_interval;
    Duration max_return_interval;
    Duration majority;  // Replaces that interval while most servers are absent.
  };

  explicit OutageTracker(Timeouts timeouts) : timeouts_(timeouts) {}

  void update_counts(LocalTime now, size_t absent_count, bool is_majority_absent);

  // Each of these is as of the last update.
  [[nodiscard]] bool is_in_outage() const { return is_in_outage_; }
  // True during an outage, while the next server is expected soon.
  [[nodiscard]] bool is_returning() const { return is_returning_; }

 private:
  Timeouts timeouts_;
  bool is_in_outage_ = false;
  bool is_returning_ = false;
  bool is_majority_absent_ = false;
  size_t max_absent_count_ = 0;
  // Only a new minimum counts as a return, so that a flapping server does not prolong the outage.
  size_t min_absent_count_ = 0;
  LocalTime start_time_;  // Of the absence, and after the first return, of the returns.
  std::optional<LocalTime> last_return_time_;
  Duration longest_return_interval_{};
};

}  // namespace leasefs::metadata
