#include "metadata/trash/trash_ancestors.h"

#include <algorithm>

#include "protocol/trash.h"

namespace leasefs::metadata {
namespace {

stored::TrashAncestor encode_ancestor(const stored::Attributes& attributes) {
  stored::TrashAncestor ancestor;
  ancestor.set_file_id(attributes.file_id());
  ancestor.set_original_id(attributes.original_id());
  ancestor.set_mode(attributes.mode());
  ancestor.set_user_id(attributes.user_id());
  ancestor.set_group_id(attributes.group_id());
  return ancestor;
}

const Inode* find_parent(const State& state, const Inode& directory) {
  return directory.get_id() != kRootId ? state.find_inode(directory.parent_id) : nullptr;
}

bool has_mixed_quotas(const State& state, FileId file_id, FileId directory_id) {
  const stored::TrashEntry* previous = state.trash.find_latest_entry(file_id);
  if (previous != nullptr && previous->has_mixed_quotas()) return true;
  if (state.usage.get_limits().empty()) return false;
  const FileId quota_id = state.usage.find_quota_directory(directory_id);
  for (auto link = state.file_links.lower_bound({file_id, 0});
       link != state.file_links.end() && link->first.file_id == file_id; ++link) {
    if (state.usage.find_quota_directory(link->first.directory_id) != quota_id) return true;
  }
  return false;
}

// For an entry without `ancestors`: the directory that had `path` at its deletion. Entries and
// inodes take their ids from one counter, so that directory's id is below the entry's.
stored::TrashAncestor infer_ancestor(const State& state, const stored::TrashEntry& entry,
                                     std::string_view path, bool is_parent,
                                     const stored::Attributes& existing) {
  const auto& index = state.trash.get_path_index();
  const auto next = index.lower_bound({path, entry.entry_id()});
  if (next != index.end() && next->first == path) {
    const Inode& removed = *state.find_inode(state.trash.find_entry(next->second)->file_id());
    if (removed.is_directory() && get_original_id(removed.attributes) < entry.entry_id()) {
      return encode_ancestor(removed.attributes);
    }
  }
  if (get_original_id(existing) < entry.entry_id() &&
      (!is_parent || existing.user_id() == entry.directory_user_id())) {
    return encode_ancestor(existing);
  }
  stored::TrashAncestor unknown;  // It may have had any mode.
  unknown.set_mode(S_IRWXU);
  unknown.set_user_id(entry.directory_user_id());
  return unknown;
}

// True if someone other than root and `caller_id` can read or search the `existing` directory who
// could not the `former` one.
bool is_less_private(const stored::Attributes& existing, const stored::TrashAncestor& former,
                     uint32_t caller_id) {
  const uint32_t owner_id = existing.user_id();
  if (owner_id != former.user_id() && owner_id != 0 && owner_id != caller_id) return true;
  const uint32_t other_rights = former.mode() & S_IRWXO;
  const uint32_t group_rights =
      existing.group_id() == former.group_id() ? former.mode() & S_IRWXG : other_rights << 3;
  return (existing.mode() & ~(group_rights | other_rights) &
          (S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH)) != 0;
}

}  // namespace

void record_ancestors(const State& state, const Inode& directory, stored::TrashEntry& entry) {
  const Inode* ancestor = &directory;
  for (auto count = std::ranges::count(entry.path(), '/'); count > 0 && ancestor != nullptr;
       --count, ancestor = find_parent(state, *ancestor)) {
    *entry.add_ancestors() = encode_ancestor(ancestor->attributes);
  }
  entry.set_has_mixed_quotas(has_mixed_quotas(state, entry.file_id(), directory.get_id()));
}

Status check_ancestor_privacy(const State& state, const pb::Credentials& credentials,
                              const stored::TrashEntry& entry, const Inode& directory,
                              size_t chosen_prefix_length) {
  std::string_view path = entry.path();
  const std::string directory_path = state.usage.get_path(directory.get_id()).value_or("");
  std::string_view existing_path = directory_path;
  const Inode* existing = &directory;
  for (int index = 0; existing != nullptr; ++index, existing = find_parent(state, *existing)) {
    path = path.substr(0, path.rfind('/'));
    if (path.empty() || existing_path.size() <= chosen_prefix_length) break;
    const std::string_view component = path.substr(path.rfind('/'));  // With its leading slash.
    if (!existing_path.ends_with(component)) break;
    const stored::TrashAncestor former =
        index < entry.ancestors_size()
            ? entry.ancestors(index)
            : infer_ancestor(state, entry, path, /*is_parent=*/index == 0, existing->attributes);
    if (get_original_id(former) != get_original_id(existing->attributes) &&
        is_less_private(existing->attributes, former, credentials.user_id())) {
      return make_error(ErrorCode::kNotPermitted, "{} {}", existing_path, kLessPrivateMessage);
    }
    existing_path.remove_suffix(component.size());
  }
  return {};
}

bool may_mix_quotas(const stored::TrashEntry& entry, const Inode& directory,
                    std::string_view path) {
  if (entry.ancestors().empty()) return path == entry.path();
  return entry.has_mixed_quotas() &&
         get_original_id(entry.ancestors(0)) == get_original_id(directory.attributes);
}

}  // namespace leasefs::metadata
