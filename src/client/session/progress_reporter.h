// Keeps the metadata server from revoking a layout whose commit for a callback takes over a lease.
#pragma once

#include "common/async.h"

namespace leasefs::client {

class Layout;

// Each report moves the deadlines of the layout's recalls and flushes to one lease later. Reports
// end once the commit has stalled for long, so that a holder cannot block the file without bound.
class ProgressReporter {
 public:
  explicit ProgressReporter(Layout& layout) : layout_(layout) {}

  // Call these when the first commit that a callback waits for starts, and when the last one ends.
  void start_reports();
  void stop_reports() { scope_.reset(); }
  // A data server has acknowledged a batch, or has advanced in work that the commit waits for.
  void record_progress();

 private:
  Task<> send_reports();
  Task<bool> may_commit_succeed();

  Layout& layout_;
  LocalTime progress_time_;
  std::optional<TaskScope> scope_;
};

}  // namespace leasefs::client
