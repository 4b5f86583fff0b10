#include "metadata/trash/trash_ancestors.h"

#include <google/protobuf/util/message_differencer.h>

#include <algorithm>

#include "protocol/acl.h"
#include "protocol/trash.h"

namespace leasefs::metadata {
namespace {

constexpr uint32_t kSharedAccess = S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH;
constexpr size_t kMaxComparedDirectoryCount = 256;

stored::TrashAncestor encode_ancestor(const stored::Attributes& attributes) {
  stored::TrashAncestor ancestor;
  ancestor.set_file_id(attributes.file_id());
  ancestor.set_original_id(attributes.original_id());
  ancestor.set_mode(attributes.mode());
  ancestor.set_user_id(attributes.user_id());
  ancestor.set_group_id(attributes.group_id());
  if (attributes.has_access_acl()) *ancestor.mutable_access_acl() = attributes.access_acl();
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
  size_t count = 0;
  // With more directories, mixed quotas are assumed; they only permit the return of this name.
  return std::ranges::any_of(state.inodes.at(file_id).name_counts, [&](const auto& link) {
    return ++count > kMaxComparedDirectoryCount ||
           state.usage.find_quota_directory(link.first) != quota_id;
  });
}

// True if someone other than root and `caller_id` can read or search the `existing` directory who
// could not the `former` one.
bool is_less_private(const stored::Attributes& existing, const stored::TrashAncestor& former,
                     uint32_t caller_id) {
  const uint32_t owner_id = existing.user_id();
  if (owner_id != former.user_id() && owner_id != 0 && owner_id != caller_id) return true;
  // An empty mask disables an ACL, and with it the entries that have fewer rights than others.
  const bool has_same_classes = existing.group_id() == former.group_id() &&
                                google::protobuf::util::MessageDifferencer::Equals(
                                    existing.access_acl(), former.access_acl()) &&
                                (!former.has_access_acl() || (existing.mode() & S_IRWXG) != 0);
  const uint32_t common_rights = compute_common_rights(get_access_acl(former));
  const uint32_t max_mode = has_same_classes ? former.mode() : (common_rights << 3) | common_rights;
  return (existing.mode() & ~max_mode & kSharedAccess) != 0;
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

Status check_restored_privacy(const State& state, const pb::Credentials& credentials,
                              const stored::TrashEntry& entry, const Inode& directory,
                              size_t chosen_prefix_length) {
  if (entry.ancestors().empty() && chosen_prefix_length == 0) {
    return make_error(ErrorCode::kNotPermitted, "{}", kOldEntryMessage);
  }
  std::string_view path = entry.path();
  const std::string directory_path = state.usage.get_path(directory.get_id()).value_or("");
  std::string_view existing_path = directory_path;
  const Inode* existing = &directory;
  for (const stored::TrashAncestor& former : entry.ancestors()) {
    path = path.substr(0, path.rfind('/'));
    if (existing == nullptr || path.empty() || existing_path.size() <= chosen_prefix_length) break;
    const std::string_view component = path.substr(path.rfind('/'));  // With its leading slash.
    if (!existing_path.ends_with(component)) break;
    if (get_original_id(former) != get_original_id(existing->attributes) &&
        is_less_private(existing->attributes, former, credentials.user_id())) {
      return make_error(ErrorCode::kNotPermitted, "{} {}", existing_path, kLessPrivateMessage);
    }
    existing_path.remove_suffix(component.size());
    existing = find_parent(state, *existing);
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
