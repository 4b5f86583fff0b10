#include "admin/undelete.h"

#include <sys/stat.h>

#include <set>

#include "admin/local_destination.h"
#include "protocol/trash.h"

namespace leasefs::admin {
namespace {

constexpr int kItemsPerRequest = 256;

using EntriesByPath = std::map<std::string, pb::TrashEntry>;

bool is_directory(const pb::TrashEntry& entry) {
  return S_ISDIR(entry.attributes().mode());
}

// `path` is canonical and not the root.
std::string get_parent_path(const std::string& path) {
  return path.substr(0, std::max<size_t>(path.rfind('/'), 1));
}

// True if the removed `directory` was above `entry`, under its last path. For an entry without
// ancestor ids, true if the directory existed at that time, because all ids are from one counter.
bool was_deleted_from(const pb::TrashEntry& entry, const pb::TrashEntry& directory) {
  const std::string prefix = join_path(directory.path(), "");
  if (!entry.path().starts_with(prefix)) return false;
  const auto index = static_cast<int>(std::ranges::count(entry.path().substr(prefix.size()), '/'));
  if (index < entry.ancestor_ids_size())
    return entry.ancestor_ids(index) == directory.original_id();
  return directory.original_id() < entry.entry_id() && entry.entry_id() < directory.entry_id();
}

// Leaves the entry `entry_id` of the listed path, and those that were deleted from it.
Status select_version(pb::ListTrash::Reply& listing, uint64_t entry_id) {
  std::optional<pb::TrashEntry> root;
  uint64_t previous_id = 0;  // Of that path.
  for (const pb::TrashEntry& entry : listing.entries()) {
    if (entry.path() != listing.canonical_path()) continue;
    if (entry.entry_id() == entry_id) root = entry;
    if (entry.entry_id() < entry_id) previous_id = entry.entry_id();
  }
  if (!root) {
    return make_error(ErrorCode::kNotFound, "{}: the trash has no entry with this path and id {}",
                      listing.canonical_path(), entry_id);
  }
  const auto is_excluded = [&](const pb::TrashEntry& entry) {
    return entry.entry_id() != entry_id &&
           (!is_directory(*root) || !was_deleted_from(entry, *root) ||
            (entry.ancestor_ids().empty() && entry.entry_id() < previous_id));
  };
  auto& entries = *listing.mutable_entries();
  entries.erase(std::remove_if(entries.begin(), entries.end(), is_excluded), entries.end());
  return {};
}

// A later entry below its path shows that a directory has replaced the file or link.
bool is_superseded(const EntriesByPath& entries, const pb::TrashEntry& entry) {
  const std::string prefix = join_path(entry.path(), "");
  for (auto below = entries.lower_bound(prefix);
       !is_directory(entry) && below != entries.end() && below->first.starts_with(prefix);
       ++below) {
    if (below->second.entry_id() > entry.entry_id()) return true;
  }
  return false;
}

Result<EntriesByPath> select_entries(const pb::ListTrash::Reply& listing,
                                     const UndeleteOptions& options) {
  const std::string& root_path = listing.canonical_path();
  const Duration now = std::chrono::system_clock::now().time_since_epoch();
  EntriesByPath entries;
  for (const pb::TrashEntry& entry : listing.entries()) {
    if (entry.path() != root_path && is_temporary_name(get_last_component(entry.path()))) continue;
    if (entry.entry_id() == options.entry_id || options.max_age == 0s ||
        now - Duration(entry.delete_time_ns()) <= options.max_age) {
      entries[entry.path()] = entry;
    }
  }
  std::erase_if(entries, [&](const auto& entry) { return is_superseded(entries, entry.second); });
  const auto root = entries.find(root_path);
  if (root != entries.end() && !is_directory(root->second)) return EntriesByPath{*root};
  if (!entries.empty()) return entries;
  return make_error(ErrorCode::kNotFound, "{}: the trash has no entry that this user may restore{}",
                    root_path, options.max_age > 0s ? " and that is recent enough" : "");
}

// Sends the entries in batches, each directory before its entries.
class TreeRestorer {
 public:
  TreeRestorer(TrashConnection& trash, std::string target_path, bool is_target_chosen)
      : trash_(trash), target_path_(std::move(target_path)), is_target_chosen_(is_target_chosen) {}

  Status restore_entry(const pb::TrashEntry& entry, const std::string& path) {
    // A mount would return only the error number of the server's refusal.
    if (entry.ancestor_ids().empty() && !is_target_chosen_) {
      report_.errors.push_back(fmt::format("{}: {}", path, kOldEntryMessage));
      return {};
    }
    RETURN_IF_ERROR(provide_directory(get_parent_path(path), entry));
    pb::Undelete::Item& item = *request_.add_items();
    item.set_entry_id(entry.entry_id());
    item.set_file_id(entry.attributes().file_id());
    item.set_is_directory(is_directory(entry));
    item.set_target_path(path);
    if (is_target_chosen_) {
      item.set_chosen_prefix_length(static_cast<uint32_t>(target_path_.size()));
    }
    if (is_directory(entry)) known_paths_.insert(path);
    return request_.items_size() < kItemsPerRequest ? Status() : send_items();
  }

  Result<UndeleteReport> finish_restoration() {
    RETURN_IF_ERROR(send_items());
    return std::move(report_);
  }

 private:
  // Any error but a missing name is left to the entries below `path`, of which `entry` is the
  // first.
  Status provide_directory(const std::string& path, const pb::TrashEntry& entry) {
    if (!known_paths_.insert(path).second) return {};
    RETURN_IF_ERROR(provide_directory(get_parent_path(path), entry));
    RETURN_IF_ERROR(send_items());
    if (!has_error(trash_.get_attributes(path), ErrorCode::kNotFound)) return {};
    if (path.size() >= target_path_.size()) {
      // Its former mode is unknown, and may have protected the entries.
      RETURN_IF_ERROR(trash_.make_directory(path, S_IRWXU));
      report_.created_paths.push_back(path);
      return {};
    }
    ASSIGN_OR_RETURN(const auto versions, trash_.list_entries(path, /*excludes_descendants=*/true));
    const pb::TrashEntry* selected = nullptr;  // The one that held `entry`, or else the latest.
    for (const pb::TrashEntry& version : versions.entries()) {
      if (!is_directory(version) || version.entry_id() == entry.entry_id()) continue;
      selected = &version;
      if (was_deleted_from(entry, version)) break;
    }
    if (selected != nullptr) return restore_entry(*selected, path);
    return make_error(ErrorCode::kNotFound,
                      "{}: the directory neither exists nor is in the trash; create it, or choose "
                      "another with --to",
                      path);
  }

  Status send_items() {
    if (request_.items().empty()) return {};
    ASSIGN_OR_RETURN(const auto reply, trash_.restore_entries(request_));
    for (int index = 0; index < std::min(reply.results_size(), request_.items_size()); ++index) {
      const pb::Undelete::Item& item = request_.items(index);
      const pb::ErrorReply& result = reply.results(index);
      if (result.code() == 0) {
        ++report_.restored_count;
      } else if (static_cast<ErrorCode>(result.code()) != ErrorCode::kExists) {
        report_.errors.push_back(fmt::format("{}: {}", item.target_path(), result.message()));
      } else {
        report_.skipped_paths.push_back(item.target_path());
      }
    }
    request_.clear_items();
    return {};
  }

  TrashConnection& trash_;
  std::string target_path_;
  bool is_target_chosen_;
  std::set<std::string> known_paths_{"/"};  // Directories that need no further action.
  pb::Undelete::Request request_;
  UndeleteReport report_;
};

}  // namespace

Result<UndeleteReport> undelete_tree(TrashConnection& trash, const UndeleteOptions& options) {
  ASSIGN_OR_RETURN(auto listing, trash.list_entries(options.path, /*excludes_descendants=*/false));
  if (options.entry_id != 0) RETURN_IF_ERROR(select_version(listing, options.entry_id));
  ASSIGN_OR_RETURN(const EntriesByPath entries, select_entries(listing, options));
  const std::string& root_path = listing.canonical_path();
  std::string target_path = root_path;
  if (!options.target_path.empty()) {
    ASSIGN_OR_RETURN(const auto target,
                     trash.list_entries(options.target_path, /*excludes_descendants=*/true));
    target_path = target.canonical_path();
  }
  TreeRestorer restorer(trash, target_path, /*is_target_chosen=*/!options.target_path.empty());
  const size_t prefix_length = join_path(root_path, "").size();
  for (const auto& [path, entry] : entries) {
    RETURN_IF_ERROR(restorer.restore_entry(
        entry,
        path == root_path ? target_path : join_path(target_path, path.substr(prefix_length))));
  }
  return restorer.finish_restoration();
}

}  // namespace leasefs::admin
