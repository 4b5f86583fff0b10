// Asks all writable layouts to commit, because the bytes that they have overwritten take space
// until then. See docs/design/protocol.md.
#pragma once

#include <absl/container/btree_map.h>

#include "metadata/sessions.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// Sends `recall` for `layouts`, to a few clients at a time. Returning a grant is always safe, so
// the notifications do not wait for the journal.
Task<> send_space_recalls(Runtime& runtime, const Sessions& sessions,
                          absl::btree_map<LayoutId, ClientId> layouts,
                          pb::SpaceRecall::Request recall = {});

class CommitRound {
 public:
  CommitRound(Term& term, Sessions& sessions) : term_(term), sessions_(sessions) {}

  [[nodiscard]] bool is_running() const { return scope_.get_task_count() > 0; }
  // Requires !is_running(). The round ends when each layout has answered, or after one lease if
  // no silent holder is left.
  void start_round(absl::btree_map<LayoutId, ClientId> layouts);
  // The layout has answered the round that started at `round_time`, and so all earlier ones.
  void record_answer(LayoutId layout_id, ClusterTime round_time);
  void remove_layout(LayoutId layout_id) { record_answer(layout_id, start_time_); }
  // `request` has waited one lease for the round.
  void evict_silent_holders(const std::string& request);

  // Of the running round, or else of the last one.
  [[nodiscard]] ClusterTime get_start_time() const { return start_time_; }
  [[nodiscard]] ClusterTime get_end_time() const { return end_time_; }

 private:
  Task<> run_round();
  [[nodiscard]] bool has_silent_holder() const;

  Term& term_;
  Sessions& sessions_;
  ClusterTime start_time_ = 0;
  ClusterTime end_time_ = 0;
  absl::btree_map<LayoutId, ClientId> unanswered_layouts_;
  Condition answered_{term_.runtime};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
