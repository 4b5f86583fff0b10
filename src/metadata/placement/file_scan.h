// Loops over many files that leave time for requests and journal appends.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

// Estimates the number of stripes that a pass over `file` visits.
size_t count_planned_stripes(const File& file);

// Divides a loop into steps of about a millisecond.
class ScanPacer {
 public:
  explicit ScanPacer(Runtime& runtime) : runtime_(runtime) {}

  // Accounts for work on `file`. Returns true if the loop must await pause_scan() now.
  [[nodiscard]] bool count_file(const File& file);
  // The same for work on `stripe_count` stripes of one file.
  [[nodiscard]] bool count_stripes(size_t stripe_count);
  // As count_file(), for work that includes a change of its placement.
  [[nodiscard]] bool count_moved_file(const File& file);
  Task<> pause_scan();

 private:
  Runtime& runtime_;
  size_t stripe_count_ = 0;
};

}  // namespace leasefs::metadata
