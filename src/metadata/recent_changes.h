// When inodes last changed in this term. It keeps the request of a caller that may have been killed
// from undoing the work of a later program; see journal/bugs/late-request-of-killed-caller.md.
#pragma once

#include "metadata/term.h"

namespace leasefs::metadata {

// An inode changes when it gains a name or a writable handle, and with its data or attributes. The
// times are upper bounds, because inodes share the slots of a table with a fixed size.
class RecentChanges {
 public:
  explicit RecentChanges(Term& term);

  // True if an inode on the path of `location` may have changed at or after `time`. With
  // `includes_tree`, so may any inode below a directory at its end.
  [[nodiscard]] bool may_have_changed(const pb::Credentials& credentials,
                                      const pb::Location& location, ClusterTime time,
                                      bool includes_tree) const;

 private:
  static constexpr size_t kSlotCount = 16'384;

  // Returns the inode that `mutation` changes, or 0.
  [[nodiscard]] FileId find_changed_inode(const stored::Mutation& mutation) const;

  const Term& term_;
  ClusterTime last_change_time_;
  ClusterTime last_directory_rename_time_;
  std::vector<ClusterTime> change_times_;  // By file id modulo kSlotCount.
};

}  // namespace leasefs::metadata
