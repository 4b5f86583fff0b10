// LEASESTAMPS, and the stamp margin of each file. Neither is journaled. See
// journal/stamp-leases.md.
#pragma once

#include <absl/container/btree_map.h>

#include <map>

#include "metadata/keyed_condition.h"
#include "metadata/layout/grace.h"
#include "metadata/layout/pattern_index.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

class StampLeases {
 public:
  // A stamp lease also lasts at most a quarter of a client lease.
  static constexpr Duration kMaxDuration = 2s;
  // Bounds the delay that one client with an imprecise clock adds to the write calls of the others.
  static constexpr Duration kMaxMargin = 20ms;

  StampLeases(Term& term, Sessions& sessions, const Grace& grace);

  // Waits for the journal itself, and only where the reply depends on it.
  Task<Result<pb::LeaseStamps::Reply>> lease_stamps(const Caller& caller,
                                                    const pb::LeaseStamps::Request& request);
  void encode_margin(FileId file_id, pb::StampMargin& margin) const;

 private:
  struct Holder {
    uint64_t sequence = 0;
    ClusterTime expiry = 0;
  };
  struct FileLeases {
    PatternIndex index;
    absl::btree_map<LayoutId, Holder> holders;
    ClusterTime last_expiry = 0;
    Duration announced_margin{};  // No unexpired lease has a larger one.
    Duration confirmed_margin{};  // Every writer of the file waits at least this long.
    // After this time, no lease has more than half of announced_margin.
    ClusterTime margin_use_end = 0;
    bool is_raising_margin = false;
  };

  [[nodiscard]] Duration get_duration() const;
  void fill_margin(Duration margin, pb::StampMargin& message) const;
  Result<const Layout*> check_request(const Caller& caller,
                                      const pb::LeaseStamps::Request& request) const;
  void adjust_margin(FileId file_id, Duration margin);
  Task<> raise_margin(FileId file_id, Duration margin);
  Task<Status> announce_margin(pb::SetStampMargin::Request request);
  Result<pb::LeaseStamps::Reply> grant_lease(const Layout& layout,
                                             const pb::LeaseStamps::Request& request);
  void request_trim(const PatternIndex::Conflict& conflict) const;
  void remove_holder(FileId file_id, LayoutId layout_id);
  Task<> remove_expired_leases();

  Term& term_;
  Sessions& sessions_;
  const Grace& grace_;
  std::map<FileId, FileLeases> files_;
  uint64_t margin_version_ = 0;   // Increases with each change of any file's announced_margin.
  KeyedCondition margin_raised_;  // By file id.
  LocalTime search_budget_time_;  // The searches so far have used the budget up to this time.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
