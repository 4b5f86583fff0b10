// The two states of a file that lacks writes, is_incomplete and may_be_incomplete. See
// stored::LossState and journal/two-loss-states.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "metadata/state/state.pb.h"
#include "protocol/lost_write_list.h"

namespace leasefs::metadata {

struct File;

// The members are as in stored::LossState.
struct LossState {
  uint64_t loss_id = 0;
  bool has_possible_loss = false;
  absl::btree_set<LayoutId> unreported_layout_ids;
  uint64_t lost_end = 0;
  absl::btree_set<LayoutId> excluded_layout_ids;
  LostWrite unrecorded_write;
  absl::btree_set<uint64_t> unrecorded_report_ids;
  // These two outlast the states, for reports that arrive late.
  LayoutId first_later_layout_id = 0;
  absl::btree_map<LayoutId, ClusterTime> abort_times;

  // True if either state is set.
  [[nodiscard]] bool has_loss() const {
    return loss_id != 0 || has_possible_loss || !unreported_layout_ids.empty();
  }
  [[nodiscard]] stored::LossState encode() const;
  static LossState decode(const stored::LossState& message);
};

// Returns an empty state for a file that has never had a loss.
const LossState& get_losses(const File& file);
bool is_incomplete(const File& file);
// Also true while a writer of the file is silent.
bool may_be_incomplete(const File& file);

// Makes the file incomplete: its holes give errors, as does its end if `lost_end` lies beyond it.
stored::AddLoss& add_loss(stored::Record& record, FileId file_id, uint64_t lost_end);
// Ends the part that an aborted layout has in may_be_incomplete.
void add_loss_report(stored::Record& record, FileId file_id, LayoutId layout_id);
// Clears both states.
inline void add_loss_removal(stored::Record& record, FileId file_id) {
  add_loss_report(record, file_id, 0);
}

}  // namespace leasefs::metadata
