#include "metadata/recent_changes.h"

#include "metadata/namespace/path_resolution.h"

namespace leasefs::metadata {
namespace {

// A larger tree counts as changed. The scan takes about 10 ms.
constexpr size_t kMaxScannedEntryCount = 100'000;

}  // namespace

RecentChanges::RecentChanges(Term& term)
    : term_(term),
      loss_time_(term),
      last_change_time_(term.get_time()),
      last_directory_rename_time_(term.get_time()) {
  term.add_preparer([this](const stored::Record& record) {
    for (const stored::Mutation& mutation : record.mutations()) {
      if (const FileId file_id = find_modified_inode(term_.state, mutation); file_id != 0) {
        last_change_time_ = term_.get_time();
        // A new directory does not exist before its record is applied.
        const Inode* inode = mutation.has_add_entry() ? term_.state.find_inode(file_id) : nullptr;
        if (inode != nullptr && inode->is_directory())
          last_directory_rename_time_ = last_change_time_;
      }
    }
  });
}

RecentChanges::PathResult RecentChanges::check_path(const pb::Credentials& credentials,
                                                    const pb::Location& location,
                                                    InodeTest has_changed) const {
  PathResult result;
  const auto check_inode = [&](const Inode* inode) {
    result.has_changed |= inode != nullptr && has_changed(*inode);
  };
  const auto check_step = [&](const ResolvedPath& step) { check_inode(step.inode); };
  // A mount has resolved the caller's path up to the base. Only a directory knows its ancestors.
  for (const Inode* directory = term_.state.find_inode(location.base_id());
       directory != nullptr && directory->is_directory() && directory->get_id() != kRootId;
       directory = term_.state.find_inode(directory->parent_id)) {
    check_inode(directory);
  }
  const auto path = resolve_path(term_.state, credentials, location, location.follow_symlink(),
                                 std::ref(check_step));
  if (path && path->inode != nullptr && path->inode->is_directory()) result.directory = path->inode;
  return result;
}

bool RecentChanges::may_tree_have_changed(const Inode& directory, InodeTest has_changed) const {
  const State& state = term_.state;
  size_t entry_count = 0;
  for (std::vector<const Inode*> directories{&directory}; !directories.empty();) {
    const Inode& parent = *directories.back();
    directories.pop_back();
    entry_count += parent.entry_count;
    if (entry_count > kMaxScannedEntryCount) return true;
    for (const NamedInode& entry :
         state.entries.list_entries(parent.get_id(), "", parent.entry_count)) {
      const Inode& inode = state.inodes.at(entry.file_id);
      if (has_changed(inode)) return true;
      if (inode.is_directory()) directories.push_back(&inode);
    }
  }
  return false;
}

bool RecentChanges::may_have_changed(const pb::Credentials& credentials,
                                     const pb::Location& location, ClusterTime time,
                                     ChangeScope scope) const {
  if (scope == ChangeScope::kLosses && loss_time_.get_time() >= time) return true;
  if (last_change_time_ < time) return false;
  const Inode* base = term_.state.find_inode(location.base_id());
  if (base != nullptr && !base->is_directory() && last_directory_rename_time_ >= time) return true;
  const PathResult path = check_path(
      credentials, location, [time](const Inode& inode) { return inode.changes.time >= time; });
  return path.has_changed || (scope == ChangeScope::kTree && path.directory != nullptr);
}

bool RecentChanges::may_have_foreign_change(const pb::Credentials& credentials,
                                            const pb::Location& location,
                                            const pb::CallOrigin& origin, ClientId client_id,
                                            ChangeScope scope) const {
  const auto has_changed = [&](const Inode& inode) {
    return inode.changes.get_foreign_time(client_id, origin.client_id()) >= origin.time();
  };
  const PathResult path = check_path(credentials, location, has_changed);
  return path.has_changed || (scope == ChangeScope::kTree && path.directory != nullptr &&
                              may_tree_have_changed(*path.directory, has_changed));
}

}  // namespace leasefs::metadata
