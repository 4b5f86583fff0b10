// Finds the changes that an old request would undo: that of a caller that may have been killed,
// and that of a late call. See journal/bugs/late-request-of-killed-caller.md and
// journal/late-calls.md.
#pragma once

#include <absl/functional/function_ref.h>

#include "metadata/loss_time.h"
#include "metadata/term.h"

namespace leasefs::metadata {

// What a request depends on. Each includes the inodes on its path; see ChangeHistory.
enum class ChangeScope {
  kPath,
  kTree,    // And the inodes below a directory at its end.
  kLosses,  // And the loss states.
};

class RecentChanges {
 public:
  explicit RecentChanges(Term& term);

  // True if an inode in `scope` of `location` may have changed at or after `time`.
  [[nodiscard]] bool may_have_changed(const pb::Credentials& credentials,
                                      const pb::Location& location, ClusterTime time,
                                      ChangeScope scope) const;
  // The same for a change since `origin` by neither its client nor `client_id`. It is exact, except
  // for a large tree, because the caller cannot repeat the request.
  [[nodiscard]] bool may_have_foreign_change(const pb::Credentials& credentials,
                                             const pb::Location& location,
                                             const pb::CallOrigin& origin, ClientId client_id,
                                             ChangeScope scope) const;

 private:
  using InodeTest = absl::FunctionRef<bool(const Inode&)>;
  struct PathResult {
    bool has_changed = false;
    const Inode* directory = nullptr;  // At the end of the path.
  };

  [[nodiscard]] PathResult check_path(const pb::Credentials& credentials,
                                      const pb::Location& location, InodeTest has_changed) const;
  [[nodiscard]] bool may_tree_have_changed(const Inode& directory, InodeTest has_changed) const;

  const Term& term_;
  LossTime loss_time_;
  // In this term. Those of earlier ones count as its start.
  ClusterTime last_change_time_;
  ClusterTime last_directory_rename_time_;
};

}  // namespace leasefs::metadata
