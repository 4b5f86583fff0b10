// Sums the clients' activity reports by machine, job and user. Nothing of it is journaled.
// See journal/activity-reports.md.
#pragma once

#include "metadata/activity/activity_table.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

class ActivityService {
 public:
  explicit ActivityService(Term& term);

  // Call it for each RENEW and DISCONNECT. An absent `report` means that the client was idle.
  void add_report(const Caller& caller, const pb::ActivityReport& report, bool is_final);
  Result<pb::GetActivity::Reply> get_activity(const Caller& caller,
                                              const pb::GetActivity::Request& request);
  void update_metrics();

 private:
  static constexpr size_t kGroupingCount = pb::ActivityGrouping_ARRAYSIZE;
  // The table after those of the groupings has a row "USER_ID:JOB" for each user of each job. Only
  // per-user keys read it, and it has no metrics.
  static constexpr size_t kUserJobTableIndex = kGroupingCount;
  static constexpr size_t kTableCount = kGroupingCount + 1;

  struct Entry {
    std::array<std::string, kTableCount> row_names;
    google::protobuf::RepeatedPtrField<pb::CallTotals> calls;
  };
  struct LatestReport {
    uint64_t sequence = 0;
    Duration interval{};
    LocalTime expiry_time;  // Until then it counts in the rates.
    std::vector<Entry> entries;
  };

  Task<> remove_idle_entries();

  Term& term_;
  std::array<ActivityTable, kTableCount> tables_;
  absl::flat_hash_map<ClientId, LatestReport> latest_reports_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
