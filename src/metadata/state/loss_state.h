// The two states of a file that lacks writes, is_incomplete and may_be_incomplete. See
// stored::LossState and journal/two-loss-states.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>

#include "metadata/state/state.pb.h"
#include "protocol/lost_write_list.h"

namespace leasefs::metadata {

struct File;
struct Inode;
struct State;

// From this format version on, a loss has the time of its write call.
inline constexpr uint32_t kWriteTimeFormatVersion = 8;

inline constexpr uint64_t kUnknownLostOffset = UINT64_MAX;

// The members are as in stored::LossState.
struct LossState {
  struct Abort {
    ClusterTime time = 0;
    uint64_t number = 0;
  };
  struct History {
    absl::btree_map<LayoutId, Abort> aborts;
    uint64_t abort_count = 0;
    uint64_t rewritten_abort_count = 0;
    uint64_t retired_abort_count = 0;
    absl::btree_map<ClusterTime, uint64_t> truncate_sizes;  // By time.
  };

  uint64_t loss_id = 0;
  bool has_possible_loss = false;
  absl::btree_set<LayoutId> unreported_layout_ids;
  absl::btree_set<LayoutId> idle_layout_ids;
  std::optional<uint64_t>
      lost_offset;  // kUnknownLostOffset also keeps later reports from setting it.
  uint64_t lost_end = 0;
  ClusterTime loss_time = 0;
  absl::btree_set<LayoutId> excluded_layout_ids;
  LostWrite unrecorded_write;
  absl::btree_set<uint64_t> unrecorded_report_ids;
  // These two outlast the states, for reports that arrive late.
  LayoutId first_later_layout_id = 0;
  History history;

  // True if either state is set.
  [[nodiscard]] bool has_loss() const {
    return loss_id != 0 || has_possible_loss || !unreported_layout_ids.empty();
  }
  [[nodiscard]] bool has_lost_offset() const {
    return lost_offset && *lost_offset != kUnknownLostOffset;
  }
  // True if the MARKINCOMPLETE of this aborted layout is outstanding.
  [[nodiscard]] bool awaits_report(LayoutId layout_id) const {
    return unreported_layout_ids.contains(layout_id) || idle_layout_ids.contains(layout_id);
  }
  [[nodiscard]] stored::LossState encode() const;
  static LossState decode(const stored::LossState& message);
};

// Returns an empty state for a file that has never had a loss.
const LossState& get_losses(const File& file);
bool is_incomplete(const File& file);
// Also true while a writer of the file is silent.
bool may_be_incomplete(const File& file);
// True in either state.
inline bool may_lack_writes(const File& file) {
  return is_incomplete(file) || may_be_incomplete(file);
}
// True if the nearest setting of `requires_complete` at or above a name of the inode is true, or
// with File::keeps_require_complete.
bool requires_complete(const State& state, const Inode& inode);

// Makes the file incomplete: its holes give errors, as does its end if `lost_end` lies beyond it.
stored::AddLoss& add_loss(stored::Record& record, FileId file_id, uint64_t lost_end);
// Ends the part that an aborted layout has in may_be_incomplete.
stored::LossReport& add_loss_report(stored::Record& record, FileId file_id, LayoutId layout_id);
// Clears both states.
inline stored::LossReport& add_loss_removal(stored::Record& record, FileId file_id) {
  return add_loss_report(record, file_id, 0);
}
// Adds stored::EndIdleState, unless it would change nothing.
void add_idle_state_end(stored::Record& record, const File& file, LayoutId writer_id);

}  // namespace leasefs::metadata
