// Who has last changed each inode, and when. It keeps an old call from undoing the work of a later
// program; see recent_changes.h.
//
// An inode changes when it gains a name or a new writer, and with its data or attributes.
#pragma once

#include <absl/container/inlined_vector.h>

#include "common/cluster_clock.h"
#include "metadata/state/state.pb.h"
#include "protocol/limits.h"

namespace leasefs::metadata {

struct State;

// As stored::ChangeHistory.
struct ChangeHistory {
  ClientId client_id = 0;
  ClusterTime time = 0;
  ClusterTime other_client_time = 0;

  void add_change(ClientId changing_client_id, ClusterTime change_time);
  // Returns an upper bound of the time of the last change by neither of the two clients.
  [[nodiscard]] ClusterTime get_foreign_time(ClientId own_id, ClientId earlier_own_id) const {
    return client_id == own_id || client_id == earlier_own_id ? other_client_time : time;
  }
  [[nodiscard]] stored::ChangeHistory encode() const;
};

// Returns the inode that `mutation` is about to change, or 0.
FileId find_modified_inode(const State& state, const stored::Mutation& mutation);

// Construct it before `record` is applied, and call update_state() afterwards.
class HistoryUpdate {
 public:
  HistoryUpdate(State& state, const stored::Record& record);
  void update_state() const;

 private:
  State& state_;
  const stored::Record& record_;
  ClientId client_id_ = 0;
  absl::InlinedVector<FileId, 4> file_ids_;
};

}  // namespace leasefs::metadata
