#include "metadata/restore/path_restriction.h"

#include <algorithm>

#include "common/checksum.h"

namespace leasefs::metadata {
namespace {

// Bounds the time of a commit. Ignoring further names can only overestimate the restriction.
constexpr size_t kMaxLinkDirectoryCount = 64;
// Bounds the time of an adoption. Further trash entries count as unrestricted.
constexpr size_t kMaxTrashEntryCount = 64;
// Lower permission numbers carry no restriction.
constexpr uint64_t kMinRestrictionNumber = uint64_t{1} << 40;
constexpr uint64_t kRestrictionMask = 3;

absl::InlinedVector<FileId, 2> list_link_directories(const State& state, FileId file_id) {
  absl::InlinedVector<FileId, 2> directory_ids;
  for (auto link = state.file_links.lower_bound({file_id, 0});
       link != state.file_links.end() && link->first.file_id == file_id &&
       directory_ids.size() < kMaxLinkDirectoryCount;
       ++link) {
    directory_ids.push_back(link->first.directory_id);
  }
  return directory_ids;
}

// Visits `directory_id` and its ancestors.
void visit_directories(const State& state, FileId directory_id,
                       absl::FunctionRef<void(const stored::Attributes&)> visit) {
  for (const Inode* inode = state.find_inode(directory_id); inode != nullptr;
       inode = inode->get_id() == kRootId ? nullptr : state.find_inode(inode->parent_id)) {
    visit(inode->attributes);
  }
}

PathRestriction get_restriction(const stored::Attributes& directory, uint32_t file_group_id) {
  if ((directory.mode() & S_IXOTH) != 0) return PathRestriction::kNone;
  if ((directory.mode() & S_IXGRP) == 0) return PathRestriction::kOwner;
  return directory.group_id() == file_group_id ? PathRestriction::kFileGroup
                                               : PathRestriction::kOtherGroup;
}

// Returns the weakest restriction of the directories that were removed from `path` after `entry`,
// any of which `undelete` may restore above it, or kNone if the trash has none.
PathRestriction compute_removed_directory_restriction(const State& state,
                                                      const stored::TrashEntry& entry,
                                                      std::string_view path, uint32_t group_id) {
  const auto& index = state.trash.get_path_index();
  std::optional<PathRestriction> weakest;
  size_t entry_count = 0;
  for (auto key = index.lower_bound({path, entry.entry_id()});
       key != index.end() && key->first == path; ++key) {
    if (++entry_count > kMaxTrashEntryCount) return PathRestriction::kNone;
    const Inode& removed = *state.find_inode(state.trash.find_entry(key->second)->file_id());
    if (!removed.is_directory()) continue;
    weakest = std::min(weakest.value_or(PathRestriction::kOwner),
                       get_restriction(removed.attributes, group_id));
  }
  return weakest.value_or(PathRestriction::kNone);
}

// Returns the restriction that `entry` would have after an `undelete` to its former path.
PathRestriction compute_undelete_restriction(const State& state, const stored::TrashEntry& entry) {
  const uint32_t group_id = state.find_inode(entry.file_id())->attributes.group_id();
  const std::string_view path = entry.path();
  const Inode* directory = state.find_inode(kRootId);
  PathRestriction strictest = get_restriction(directory->attributes, group_id);
  for (size_t start = 1, end = path.find('/', start); end != std::string_view::npos;
       start = end + 1, end = path.find('/', start)) {
    const std::string name(path.substr(start, end - start));
    const FileId* child_id = directory != nullptr ? find_value(directory->entries, name) : nullptr;
    directory = child_id != nullptr ? state.find_inode(*child_id) : nullptr;
    strictest = std::max(strictest, directory != nullptr && directory->is_directory()
                                        ? get_restriction(directory->attributes, group_id)
                                        : compute_removed_directory_restriction(
                                              state, entry, path.substr(0, end), group_id));
  }
  return strictest;
}

// Like compute_path_restriction(), but a file that is only in the trash has the restriction of its
// least restricted entry, because its directories may have changed since the removal.
PathRestriction compute_reachable_restriction(const State& state, const File& file) {
  if (state.find_inode(file.id)->link_count > 0 || !state.trash.has_inode(file.id)) {
    return compute_path_restriction(state, file);
  }
  const auto& index = state.trash.get_inode_index();
  PathRestriction weakest = PathRestriction::kOwner;
  size_t entry_count = 0;
  for (auto key = index.lower_bound({file.id, 0}); key != index.end() && key->first == file.id;
       ++key) {
    if (++entry_count > kMaxTrashEntryCount) return PathRestriction::kNone;
    const stored::TrashEntry& entry = *state.trash.find_entry(key->second);
    weakest = std::min(weakest, compute_undelete_restriction(state, entry));
  }
  return weakest;
}

}  // namespace

PathRestriction compute_path_restriction(const State& state, const File& file) {
  const auto directory_ids = list_link_directories(state, file.id);
  if (directory_ids.empty()) return static_cast<PathRestriction>(file.unlinked_restriction);
  const uint32_t group_id = state.find_inode(file.id)->attributes.group_id();
  PathRestriction weakest = PathRestriction::kOwner;
  for (const FileId directory_id : directory_ids) {
    PathRestriction strictest = PathRestriction::kNone;
    visit_directories(state, directory_id, [&](const stored::Attributes& directory) {
      strictest = std::max(strictest, get_restriction(directory, group_id));
    });
    weakest = std::min(weakest, strictest);
  }
  return weakest;
}

uint32_t compute_directory_checksum(const State& state, FileId directory_id) {
  bool is_restricted = false;
  absl::InlinedVector<uint64_t, 32> words;
  visit_directories(state, directory_id, [&](const stored::Attributes& directory) {
    is_restricted |= (directory.mode() & S_IXOTH) == 0;
    words.insert(words.end(), {directory.file_id(), directory.search_change_count()});
  });
  if (!is_restricted) return 0;
  const std::string_view bytes(reinterpret_cast<const char*>(words.data()),
                               words.size() * sizeof(uint64_t));
  return std::max(compute_crc32c(bytes), 1U);
}

uint32_t compute_path_checksum(const State& state, const File& file) {
  const auto directory_ids = list_link_directories(state, file.id);
  if (directory_ids.empty()) return file.path_checksum;
  uint32_t sum = 0;
  for (const FileId directory_id : directory_ids) {
    const uint32_t checksum = compute_directory_checksum(state, directory_id);
    if (checksum == 0) return 0;
    sum += checksum;
  }
  return std::max(sum, 1U);
}

void count_search_change(const Inode& inode, stored::Attributes& attributes) {
  const stored::Attributes& previous = inode.attributes;
  if (inode.is_directory() && (((previous.mode() ^ attributes.mode()) & (S_IXGRP | S_IXOTH)) != 0 ||
                               previous.group_id() != attributes.group_id())) {
    attributes.set_search_change_count(previous.search_change_count() + 1);
  }
}

uint64_t advance_permissions_number(uint64_t number, PathRestriction restriction) {
  return (std::max(number, kMinRestrictionNumber) | kRestrictionMask) + 1 +
         static_cast<uint64_t>(restriction);
}

uint32_t compute_exposed_mode_bits(const State& state, const File& file, uint64_t number) {
  if (number < kMinRestrictionNumber) return 0;
  const auto recorded = static_cast<PathRestriction>(number & kRestrictionMask);
  if (recorded <= compute_reachable_restriction(state, file)) return 0;
  return recorded == PathRestriction::kFileGroup ? S_IRWXO : S_IRWXG | S_IRWXO;
}

}  // namespace leasefs::metadata
