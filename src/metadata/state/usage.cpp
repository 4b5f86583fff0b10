#include "metadata/state/usage.h"

#include <absl/hash/hash.h>

#include <ranges>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

FileId find_charged_directory(const State& state, const Inode& inode) {
  if (inode.is_directory() && inode.parent_id != 0) {
    return inode.get_id() == kRootId ? 0 : inode.parent_id;
  }
  if (!inode.is_directory() && inode.link_count > 0) return inode.name_counts.begin()->first;
  const FileId* directory_id = find_value(state.usage.unlinked_file_directories, inode.get_id());
  return directory_id != nullptr ? *directory_id : 0;
}

}  // namespace

Usage& Usage::operator+=(const Usage& other) {
  byte_count += other.byte_count;
  file_count += other.file_count;
  trash_byte_count += other.trash_byte_count;
  return *this;
}

void UsageTable::add_charge(const Charge& charge) {
  if (charge.usage == Usage()) return;
  total_ += charge.usage;
  for (const QuotaKey key : {QuotaKey{pb::QUOTA_KIND_USER, charge.user_id},
                             QuotaKey{pb::QUOTA_KIND_GROUP, charge.group_id}}) {
    const Usage& usage = owners_[key] += charge.usage;
    if (usage.file_count == 0) owners_.erase(key);
  }
  add_to_ancestors(charge.directory_id, charge.usage);
}

void UsageTable::remove_charge(Charge charge) {
  charge.usage = -charge.usage;
  add_charge(charge);
}

void UsageTable::add_to_ancestors(FileId directory_id, const Usage& usage) {
  while (Directory* directory = find_value(directories_, directory_id)) {
    directory->usage += usage;
    directory_id = is_loading_ ? 0 : directory->parent_id;
  }
}

void UsageTable::toggle_link_digest(FileId directory_id, uint64_t digest) {
  while (Directory* directory = digest != 0 ? find_value(directories_, directory_id) : nullptr) {
    directory->link_digest ^= digest;
    directory_id = is_loading_ ? 0 : directory->parent_id;
  }
}

void UsageTable::update_heights(FileId directory_id, std::optional<uint32_t> old_height,
                                std::optional<uint32_t> new_height) {
  while (Directory* directory =
             old_height != new_height ? find_value(directories_, directory_id) : nullptr) {
    const uint32_t previous_height = directory->get_height();
    auto& counts = directory->subdirectory_counts;
    if (new_height) ++counts[*new_height];
    if (old_height && --counts[*old_height] == 0) counts.erase(*old_height);
    old_height = previous_height;
    new_height = directory->get_height();
    directory_id = directory->parent_id;
  }
}

uint32_t UsageTable::get_depth(FileId directory_id) const {
  uint32_t depth = 0;
  while ((directory_id = get_parent_id(directory_id)) != 0) ++depth;
  return depth;
}

Status UsageTable::check_depth(FileId parent_id, FileId moved_id) const {
  const uint32_t depth = get_depth(parent_id) + 1;
  // An earlier release may have created a deeper tree.
  if (moved_id != 0 && depth <= get_depth(moved_id)) return {};
  const uint32_t max_depth = depth + (moved_id != 0 ? directories_.at(moved_id).get_height() : 0);
  if (max_depth <= kMaxDepth) return {};
  return make_error(ErrorCode::kNameTooLong, "a directory would have depth {}; the limit is {}",
                    max_depth, kMaxDepth);
}

// Each directory is added to its parent after all of its subdirectories. The sums do not depend on
// the order of the hash table.
Status UsageTable::finish_loading() {
  if (!std::exchange(is_loading_, false)) return {};
  absl::flat_hash_map<FileId, size_t> pending_counts;
  for (const auto& [id, directory] : directories_) ++pending_counts[directory.parent_id];
  std::vector<const Directory*> complete;
  for (const auto& [id, directory] : directories_) {
    if (!pending_counts.contains(id)) complete.push_back(&directory);
  }
  for (size_t index = 0; index < complete.size(); ++index) {
    const Directory& directory = *complete[index];
    Directory* parent = find_value(directories_, directory.parent_id);
    if (parent == nullptr) continue;
    parent->usage += directory.usage;
    parent->link_digest ^= directory.link_digest;
    ++parent->subdirectory_counts[directory.get_height()];
    if (--pending_counts[directory.parent_id] == 0) complete.push_back(parent);
  }
  if (complete.size() == directories_.size()) return {};
  return make_error(ErrorCode::kCorrupt, "{} directories are below themselves",
                    directories_.size() - complete.size());
}

void UsageTable::toggle_link(FileId file_id, FileId directory_id,
                             std::pair<FileId, FileId> neighbor_ids) {
  for (const auto& [lower_id, higher_id] :
       {neighbor_ids, {neighbor_ids.first, directory_id}, {directory_id, neighbor_ids.second}}) {
    if (lower_id == 0 || higher_id == 0) continue;
    const uint64_t digest = absl::HashOf(file_id, lower_id, higher_id);
    toggle_link_digest(lower_id, digest);
    toggle_link_digest(higher_id, digest);
  }
}

bool UsageTable::has_external_links(FileId directory_id) const {
  return directories_.at(directory_id).link_digest != 0;
}

void UsageTable::remove_directory(FileId id) {
  directories_.erase(id);
  set_limits({pb::QUOTA_KIND_DIRECTORY, id}, {});
}

Status UsageTable::attach_directory(FileId id, FileId parent_id, std::string_view name) {
  for (FileId ancestor_id = is_loading_ ? 0 : parent_id; ancestor_id != 0;
       ancestor_id = get_parent_id(ancestor_id)) {
    if (ancestor_id != id) continue;
    return make_error(ErrorCode::kCorrupt, "directory {} would be below itself", id);
  }
  Directory& directory = directories_.at(id);
  const FileId previous_parent_id = std::exchange(directory.previous_parent_id, 0);
  if (previous_parent_id != 0 &&
      find_quota_directory(previous_parent_id) != find_quota_directory(parent_id)) {
    ++scope_version_;
  }
  directory.parent_id = parent_id;
  directory.name = name;
  if (is_loading_) return {};
  update_heights(parent_id, std::nullopt, directory.get_height());
  add_to_ancestors(parent_id, directory.usage);
  toggle_link_digest(parent_id, directory.link_digest);
  return {};
}

void UsageTable::detach_directory(FileId id) {
  Directory& directory = directories_.at(id);
  update_heights(directory.parent_id, directory.get_height(), std::nullopt);
  add_to_ancestors(directory.parent_id, -directory.usage);
  toggle_link_digest(directory.parent_id, directory.link_digest);
  directory.previous_parent_id = std::exchange(directory.parent_id, 0);
}

void UsageTable::set_limits(QuotaKey key, QuotaLimits limits) {
  if (limits.max_bytes != 0 || limits.max_file_count != 0) {
    limits_[key] = limits;
  } else if (limits_.erase(key) == 0) {
    return;
  }
  ++scope_version_;
}

Usage UsageTable::get_usage(QuotaKey key) const {
  if (key.kind == pb::QUOTA_KIND_DIRECTORY) {
    const Directory* directory = find_value(directories_, key.id);
    return directory != nullptr ? directory->usage : Usage();
  }
  const Usage* usage = find_value(owners_, key);
  return usage != nullptr ? *usage : Usage();
}

bool UsageTable::has_directory_quotas() const {
  return !limits_.empty() && limits_.rbegin()->first.kind == pb::QUOTA_KIND_DIRECTORY;
}

FileId UsageTable::find_quota_directory(FileId directory_id) const {
  if (!has_directory_quotas()) return 0;
  while (directory_id != 0 && !limits_.contains({pb::QUOTA_KIND_DIRECTORY, directory_id})) {
    directory_id = get_parent_id(directory_id);
  }
  return directory_id;
}

QuotaKeys UsageTable::list_directory_quotas(FileId directory_id) const {
  QuotaKeys keys;
  for (FileId id = find_quota_directory(directory_id); id != 0;
       id = find_quota_directory(get_parent_id(id))) {
    keys.push_back({pb::QUOTA_KIND_DIRECTORY, id});
  }
  return keys;
}

QuotaKeys UsageTable::list_quotas(const Charge& charge) const {
  QuotaKeys keys = list_directory_quotas(charge.directory_id);
  for (const QuotaKey key : {QuotaKey{pb::QUOTA_KIND_GROUP, charge.group_id},
                             QuotaKey{pb::QUOTA_KIND_USER, charge.user_id}}) {
    if (limits_.contains(key)) keys.insert(keys.begin(), key);
  }
  return keys;
}

FileId UsageTable::get_parent_id(FileId directory_id) const {
  const Directory* directory = find_value(directories_, directory_id);
  return directory != nullptr ? directory->parent_id : 0;
}

std::optional<std::string> UsageTable::get_path(FileId directory_id) const {
  std::vector<std::string_view> names;
  while (directory_id != kRootId) {
    const Directory* directory = find_value(directories_, directory_id);
    if (directory == nullptr) return std::nullopt;
    names.push_back(directory->name);
    directory_id = directory->parent_id;
  }
  std::string path;
  for (const std::string_view name : std::views::reverse(names)) path.append("/").append(name);
  return path.empty() ? "/" : path;
}

uint64_t get_charged_bytes(const File& file) {
  return file.size - file.allocation.hole_bytes + file.allocation.excess_bytes;
}

uint64_t get_allocated_end(const File& file) {
  return file.allocation.hole_bytes == 0 ? file.size : 0;
}

Charge compute_charge(const State& state, FileId file_id) {
  const Inode* inode = state.find_inode(file_id);
  if (inode == nullptr) return {};
  Charge charge{.user_id = inode->attributes.user_id(),
                .group_id = inode->attributes.group_id(),
                .directory_id = find_charged_directory(state, *inode),
                .usage = {.file_count = 1}};
  if (const File* file = state.find_file(file_id)) {
    charge.usage.byte_count = get_charged_bytes(*file);
    if (inode->link_count == 0 && state.trash.has_inode(file_id)) {
      charge.usage.trash_byte_count = charge.usage.byte_count;
    }
  }
  return charge;
}

stored::Quota encode_quota(QuotaKey key, QuotaLimits limits) {
  stored::Quota quota;
  quota.set_kind(key.kind);
  quota.set_id(key.id);
  quota.set_max_bytes(limits.max_bytes);
  quota.set_max_file_count(limits.max_file_count);
  return quota;
}

UsageUpdate::~UsageUpdate() {
  const Charge current = compute_charge(state_, file_id_);
  if (current == previous_) return;
  state_.usage.add_charge(current);
  state_.usage.remove_charge(previous_);
}

}  // namespace leasefs::metadata
