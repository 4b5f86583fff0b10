#include "metadata/recent_changes.h"

#include "metadata/namespace/path_resolution.h"

namespace leasefs::metadata {

// The changes of earlier terms are unknown.
RecentChanges::RecentChanges(Term& term)
    : term_(term),
      last_change_time_(term.get_time()),
      last_directory_rename_time_(term.get_time()),
      change_times_(kSlotCount, term.get_time()) {
  term.add_preparer([this](const stored::Record& record) {
    for (const stored::Mutation& mutation : record.mutations()) {
      if (const FileId file_id = find_changed_inode(mutation); file_id != 0) {
        change_times_[file_id % kSlotCount] = last_change_time_ = term_.get_time();
        // A new directory does not exist before its record is applied.
        const Inode* inode = mutation.has_add_entry() ? term_.state.find_inode(file_id) : nullptr;
        if (inode != nullptr && inode->is_directory())
          last_directory_rename_time_ = last_change_time_;
      }
    }
  });
}

FileId RecentChanges::find_changed_inode(const stored::Mutation& mutation) const {
  switch (mutation.kind_case()) {
    case stored::Mutation::kAddEntry:
      return mutation.add_entry().file_id();
    case stored::Mutation::kAddLayout:
      return mutation.add_layout().may_write() ? mutation.add_layout().file_id() : 0;
    case stored::Mutation::kCommit:
      return term_.state.layouts.at(mutation.commit().layout_id()).file_id;
    case stored::Mutation::kSetSize:
      return mutation.set_size().file_id();
    case stored::Mutation::kSetAttributes:
      return mutation.set_attributes().file_id();
    case stored::Mutation::kSetExtendedAttribute:
      return mutation.set_extended_attribute().file_id();
    default:
      return 0;
  }
}

bool RecentChanges::may_have_changed(const pb::Credentials& credentials,
                                     const pb::Location& location, ClusterTime time,
                                     bool includes_tree) const {
  if (last_change_time_ < time) return false;
  bool has_changed = false;
  const auto check_inode = [&](const Inode* inode) {
    has_changed |= inode != nullptr && change_times_[inode->get_id() % kSlotCount] >= time;
  };
  const auto check_step = [&](const ResolvedPath& step) { check_inode(step.inode); };
  // A mount has resolved the caller's path up to the base. Only a directory knows its ancestors.
  const Inode* base = term_.state.find_inode(location.base_id());
  if (base != nullptr && !base->is_directory() && last_directory_rename_time_ >= time) return true;
  for (const Inode* directory = base;
       directory != nullptr && directory->is_directory() && directory->get_id() != kRootId;
       directory = term_.state.find_inode(directory->parent_id)) {
    check_inode(directory);
  }
  const auto path = resolve_path(term_.state, credentials, location, location.follow_symlink(),
                                 std::ref(check_step));
  return has_changed ||
         (includes_tree && path && path->inode != nullptr && path->inode->is_directory());
}

}  // namespace leasefs::metadata
