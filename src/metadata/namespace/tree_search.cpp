#include "metadata/namespace/tree_search.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

// Tells whether directories lie in the tree of one root, and visits each ancestor once.
class TreeMembership {
 public:
  TreeMembership(const State& state, FileId root_id)
      : state_(state), results_{{root_id, true}, {kRootId, false}, {0, false}} {}

  // Returns a directory of the tree in which the file has a name, or 0.
  FileId find_directory(FileId file_id) {
    for (const auto& [directory_id, name_count] : state_.inodes.at(file_id).name_counts) {
      if (contains_directory(directory_id)) return directory_id;
    }
    return 0;
  }

 private:
  bool contains_directory(FileId directory_id) {
    std::vector<FileId> visited_ids;
    while (!results_.contains(directory_id)) {
      visited_ids.push_back(directory_id);
      directory_id = state_.inodes.at(directory_id).parent_id;
    }
    const bool is_member = results_.at(directory_id);
    for (const FileId visited_id : visited_ids) results_.emplace(visited_id, is_member);
    return is_member;
  }

  const State& state_;
  absl::flat_hash_map<FileId, bool> results_;
};

// Returns `root` and the inodes below it, or nothing if it has more than `max_entry_count` entries.
std::optional<std::vector<FileId>> list_small_tree(const State& state, const Inode& root,
                                                   size_t max_entry_count) {
  std::vector<FileId> inode_ids{root.get_id()};
  for (size_t index = 0; index < inode_ids.size(); ++index) {
    const Inode& inode = state.inodes.at(inode_ids[index]);
    if (inode.entry_count == 0) continue;
    if (inode_ids.size() - 1 + inode.entry_count > max_entry_count) return std::nullopt;
    for (const auto& [name, file_id] :
         state.entries.list_entries(inode.get_id(), "", inode.entry_count)) {
      inode_ids.push_back(file_id);
    }
  }
  return inode_ids;
}

}  // namespace

absl::btree_set<FileId> find_files_in_tree(
    const State& state, const Inode& root,
    std::span<const absl::btree_set<FileId>* const> file_sets) {
  size_t member_count = 0;
  for (const auto* file_set : file_sets) member_count += file_set->size();
  absl::btree_set<FileId> file_ids;
  const auto inode_ids = list_small_tree(state, root, member_count);
  TreeMembership tree(state, root.get_id());
  for (const auto* file_set : file_sets) {
    const auto output = std::inserter(file_ids, file_ids.end());
    if (inode_ids) {
      std::ranges::copy_if(*inode_ids, output, [&](FileId id) { return file_set->contains(id); });
    } else {
      std::ranges::copy_if(*file_set, output,
                           [&](FileId id) { return tree.find_directory(id) != 0; });
    }
  }
  return file_ids;
}

std::string find_path_in_tree(const State& state, const Inode& root, FileId file_id) {
  const FileId directory_id = TreeMembership(state, root.get_id()).find_directory(file_id);
  const std::optional<std::string> directory_path =
      directory_id != 0 ? state.usage.get_path(directory_id) : std::nullopt;
  if (!directory_path) return {};
  for (const auto& entry : state.entries.list_entries(directory_id, "", SIZE_MAX)) {
    if (entry.file_id != file_id) continue;
    return fmt::format("{}/{}", directory_id == kRootId ? "" : *directory_path, entry.name);
  }
  return {};
}

}  // namespace leasefs::metadata
