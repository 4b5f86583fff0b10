#include "metadata/trash/trash_ancestors.h"

#include <algorithm>

#include "metadata/namespace/permissions.h"
#include "protocol/trash.h"

namespace leasefs::metadata {
namespace {

constexpr uint32_t kSharedAccess = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;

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

// For an entry without `ancestors`: the directory that had `path` at its deletion, or nullopt if it
// is unknown. Entries and inodes take their ids from one counter, so its id is below the entry's.
std::optional<stored::TrashAncestor> infer_ancestor(const State& state,
                                                    const DirectoryChangeTimes& change_times,
                                                    const stored::TrashEntry& entry,
                                                    std::string_view path, const Inode& existing) {
  const auto& index = state.trash.get_path_index();
  const auto next = index.lower_bound({path, entry.entry_id()});
  if (next != index.end() && next->first == path) {
    const Inode& removed = *state.find_inode(state.trash.find_entry(next->second)->file_id());
    if (removed.is_directory() && get_original_id(removed.attributes) < entry.entry_id()) {
      return encode_ancestor(removed.attributes);
    }
  }
  if (get_original_id(existing.attributes) > entry.entry_id()) return std::nullopt;
  // A rename sets the change times of both the directory and its new parent.
  for (const Inode* inode : {&existing, find_parent(state, existing)}) {
    if (inode != nullptr && change_times.get_change_time_ns(*inode) <= entry.delete_time_ns()) {
      return encode_ancestor(existing.attributes);
    }
  }
  return std::nullopt;
}

// True if `owner_id` is none of root, `former_owner_id` and `caller_id`.
bool is_other_owner(uint32_t owner_id, uint32_t former_owner_id, uint32_t caller_id) {
  return owner_id != former_owner_id && owner_id != 0 && owner_id != caller_id;
}

// True if someone other than root and `caller_id` can read or search the `existing` directory who
// could not the `former` one.
bool is_less_private(const stored::Attributes& existing, const stored::TrashAncestor& former,
                     uint32_t caller_id) {
  if (is_other_owner(existing.user_id(), former.user_id(), caller_id)) return true;
  const uint32_t other_rights = former.mode() & S_IRWXO;
  const uint32_t group_rights =
      existing.group_id() == former.group_id() ? former.mode() & S_IRWXG : other_rights << 3;
  return (existing.mode() & ~(group_rights | other_rights) & kSharedAccess) != 0;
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

int64_t DirectoryChangeTimes::get_change_time_ns(const Inode& directory) const {
  const int64_t time_ns = directory.attributes.change_time_ns();
  const IgnoredChange* change = find_value(changes_, directory.get_id());
  return change != nullptr && change->time_ns == time_ns ? change->previous_time_ns : time_ns;
}

void DirectoryChangeTimes::ignore_last_change(const Inode& directory, int64_t previous_time_ns) {
  changes_[directory.get_id()] = {directory.attributes.change_time_ns(), previous_time_ns};
}

Result<uint32_t> select_restored_mode(const State& state, const DirectoryChangeTimes& change_times,
                                      const pb::Credentials& credentials,
                                      const stored::TrashEntry& entry, const Inode& directory,
                                      size_t chosen_prefix_length) {
  const auto make_refusal = [](std::string_view path) {
    return make_error(ErrorCode::kNotPermitted, "{} {}", path, kLessPrivateMessage);
  };
  std::string_view unidentified_path;
  bool has_private_ancestor = false;
  std::string_view path = entry.path();
  const std::string directory_path = state.usage.get_path(directory.get_id()).value_or("");
  std::string_view existing_path = directory_path;
  const Inode* existing = &directory;
  for (int index = 0; existing != nullptr; ++index, existing = find_parent(state, *existing)) {
    path = path.substr(0, path.rfind('/'));
    if (path.empty() || existing_path.size() <= chosen_prefix_length) break;
    const std::string_view component = path.substr(path.rfind('/'));  // With its leading slash.
    if (!existing_path.ends_with(component)) break;
    const stored::Attributes& attributes = existing->attributes;
    const bool has_other_owner =
        is_other_owner(attributes.user_id(), entry.directory_user_id(), credentials.user_id());
    has_private_ancestor |= !has_other_owner && (attributes.mode() & kSharedAccess) == 0;
    const std::optional<stored::TrashAncestor> former =
        index < entry.ancestors_size()
            ? entry.ancestors(index)
            : infer_ancestor(state, change_times, entry, path, *existing);
    if (!former) {
      const bool is_newer = get_original_id(attributes) > entry.entry_id();
      if (is_newer && has_other_owner) return make_refusal(existing_path);
      unidentified_path = existing_path;
    } else if (get_original_id(*former) != get_original_id(attributes) &&
               is_less_private(attributes, *former, credentials.user_id())) {
      return make_refusal(existing_path);
    }
    existing_path.remove_suffix(component.size());
  }
  const Inode& inode = *state.find_inode(entry.file_id());
  const uint32_t mode = inode.attributes.mode();
  if (unidentified_path.empty() || has_private_ancestor || inode.is_symlink()) return mode;
  const uint32_t private_mode = mode & ~uint32_t{S_IRWXG | S_IRWXO};
  // The caller must reach the entries below a directory. A file's other names share its mode.
  const bool may_restrict =
      inode.is_directory() ? is_owner_or_superuser(credentials, inode) : inode.link_count == 0;
  if (private_mode != mode && !may_restrict) return make_refusal(unidentified_path);
  return private_mode;
}

bool may_mix_quotas(const stored::TrashEntry& entry, const Inode& directory,
                    std::string_view path) {
  if (entry.ancestors().empty()) return path == entry.path();
  return entry.has_mixed_quotas() &&
         get_original_id(entry.ancestors(0)) == get_original_id(directory.attributes);
}

}  // namespace leasefs::metadata
