// The call totals of one grouping, such as by job, and their Prometheus series.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <string>
#include <vector>

#include "common/decaying_sum.h"
#include "metadata/metrics.h"
#include "protocol/activity.h"

namespace leasefs::metadata {

class ActivityTable {
 public:
  static constexpr size_t kMaxRowCount = 16'384;
  // The metrics have the rows with the most time in calls recently.
  static constexpr size_t kMaxExportedRowCount = 100;
  static constexpr Duration kIdleRowRetention = 10min;
  // The row that sums those beyond a limit.
  static constexpr const char* kOverflowName = "(other)";

  struct Totals {
    uint64_t call_count = 0;
    uint64_t byte_count = 0;
    double seconds = 0;
  };
  struct Series {
    prometheus::Family<prometheus::Counter>* family;
    prometheus::Counter* counter;
    pb::CallKind kind;
  };
  struct Row {
    std::array<Totals, kCallKindCount> totals;
    std::string user_id;  // Of the latest entry.
    LocalTime update_time;
    DecayingSum recent_seconds{kIdleRowRetention / 10};
    std::vector<Series> series;  // Empty unless the row is exported.
  };

  explicit ActivityTable(const ActivityFamilies& families) : families_(families) {}
  ActivityTable(const ActivityTable&) = delete;
  ActivityTable& operator=(const ActivityTable&) = delete;
  // Removes the series, so that a standby has none.
  ~ActivityTable();

  // Replaces `name` with kOverflowName if it is new and the table is full.
  void add_calls(std::string& name, const std::string& user_id,
                 const pb::ActivityReport::Entry& entry, LocalTime now);
  void remove_idle_rows(LocalTime now);
  void update_metrics(LocalTime now);
  [[nodiscard]] const absl::flat_hash_map<std::string, Row>& get_rows() const { return rows_; }

 private:
  void export_row(const std::string& name, Row& row) const;
  static void remove_series(Row& row);

  const ActivityFamilies& families_;
  absl::flat_hash_map<std::string, Row> rows_;
};

}  // namespace leasefs::metadata
