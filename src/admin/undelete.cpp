#include "admin/undelete.h"

#include <sys/stat.h>

#include <set>

#include "admin/local_destination.h"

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

// The entries below a removed directory are older than its own, and newer than that of the previous
// entry with its path. Returns the exclusive bounds of their ids.
std::pair<uint64_t, uint64_t> find_id_bounds(const pb::ListTrash::Reply& listing,
                                             uint64_t entry_id) {
  if (entry_id == 0) return {0, UINT64_MAX};
  uint64_t previous_id = 0;
  for (const pb::TrashEntry& entry : listing.entries()) {
    if (entry.path() == listing.canonical_path() && entry.entry_id() < entry_id) {
      previous_id = std::max(previous_id, entry.entry_id());
    }
  }
  return {previous_id, entry_id};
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
  const auto [lower_id, upper_id] = find_id_bounds(listing, options.entry_id);
  for (const pb::TrashEntry& entry : listing.entries()) {
    const bool is_root = entry.path() == root_path;
    if (is_root && entry.entry_id() == options.entry_id) entries[root_path] = entry;
    if (entry.entry_id() <= lower_id || entry.entry_id() >= upper_id ||
        (!is_root && is_temporary_name(get_last_component(entry.path())))) {
      continue;
    }
    if (options.max_age == 0s || now - Duration(entry.delete_time_ns()) <= options.max_age) {
      entries[entry.path()] = entry;
    }
  }
  std::erase_if(entries, [&](const auto& entry) { return is_superseded(entries, entry.second); });
  const auto root = entries.find(root_path);
  if (root != entries.end() && !is_directory(root->second)) return EntriesByPath{*root};
  if (options.entry_id != 0 && root == entries.end()) {
    return make_error(ErrorCode::kNotFound, "{}: the trash has no entry with this path and id {}",
                      root_path, options.entry_id);
  }
  if (!entries.empty()) return entries;
  return make_error(ErrorCode::kNotFound, "{}: the trash has no entry that this user may restore{}",
                    root_path, options.max_age > 0s ? " and that is recent enough" : "");
}

// True if someone can read or search the `existing` directory who could not the `deleted` one.
bool is_less_private(const pb::Attributes& existing, const pb::Attributes& deleted) {
  if (!S_ISDIR(existing.mode())) return false;
  if (existing.user_id() != deleted.user_id() && existing.user_id() != 0) return true;
  const uint32_t other_rights = deleted.mode() & S_IRWXO;
  const uint32_t group_rights =
      existing.group_id() == deleted.group_id() ? deleted.mode() & S_IRWXG : other_rights << 3;
  return (existing.mode() & ~(group_rights | other_rights) &
          (S_IRGRP | S_IXGRP | S_IROTH | S_IXOTH)) != 0;
}

// Sends the entries in batches, each directory before its entries.
class TreeRestorer {
 public:
  TreeRestorer(TrashConnection& trash, std::string target_path, bool is_target_chosen)
      : trash_(trash), target_path_(std::move(target_path)), is_target_chosen_(is_target_chosen) {}

  Status restore_entry(const pb::TrashEntry& entry, const std::string& path) {
    if (find_exposing_directory(entry, path) == nullptr) {
      RETURN_IF_ERROR(provide_directory(get_parent_path(path)));  // It may find such a directory.
    }
    if (const std::string* directory = find_exposing_directory(entry, path)) {
      report_.errors.push_back(fmt::format(
          "{}: {} has another owner or a wider mode than the deleted directory; use --to", path,
          *directory));
      return {};
    }
    pb::Undelete::Item& item = *request_.add_items();
    item.set_entry_id(entry.entry_id());
    item.set_file_id(entry.attributes().file_id());
    item.set_is_directory(is_directory(entry));
    item.set_target_path(path);
    if (is_directory(entry)) {
      known_paths_.insert(path);
      if (!restored_paths_.contains(get_parent_path(path))) return send_directory(entry, path);
      restored_paths_.insert(path);
    }
    return request_.items_size() < kItemsPerRequest ? Status() : send_items();
  }

  Result<UndeleteReport> finish_restoration() {
    RETURN_IF_ERROR(send_items());
    return std::move(report_);
  }

 private:
  // The directory may exist, which must be known before its entries are sent.
  Status send_directory(const pb::TrashEntry& entry, const std::string& path) {
    RETURN_IF_ERROR(send_items());
    if (report_.skipped_paths.empty() || report_.skipped_paths.back() != path) {
      restored_paths_.insert(path);
    } else if (!is_target_chosen_ || path != target_path_) {
      ASSIGN_OR_RETURN(const auto existing, trash_.get_attributes(path));
      record_replacement(existing, entry, path);
    }
    return {};
  }

  // For an existing directory above the selected path.
  Status check_ancestor(const pb::Attributes& existing, const std::string& path) {
    pb::TrashSelection selection;
    selection.set_path(path);
    selection.set_excludes_descendants(true);
    ASSIGN_OR_RETURN(const auto page, trash_.list_page(selection));  // Its own entries come first.
    for (const pb::TrashEntry& entry : page.entries()) {
      if (entry.path() == path && is_directory(entry)) record_replacement(existing, entry, path);
    }
    return {};
  }

  void record_replacement(const pb::Attributes& existing, const pb::TrashEntry& entry,
                          const std::string& path) {
    if (is_less_private(existing, entry.attributes())) exposing_paths_[path] = entry.entry_id();
  }

  // Returns a directory above `path` that has replaced a more private one, which held `entry`.
  [[nodiscard]] const std::string* find_exposing_directory(const pb::TrashEntry& entry,
                                                           std::string path) const {
    while (!exposing_paths_.empty() && path != "/") {
      path = get_parent_path(path);
      const auto found = exposing_paths_.find(path);
      if (found != exposing_paths_.end() && entry.entry_id() < found->second) return &found->first;
    }
    return nullptr;
  }

  // Any error but a missing name is left to the entries below `path`.
  Status provide_directory(const std::string& path) {
    if (!known_paths_.insert(path).second) return {};
    RETURN_IF_ERROR(provide_directory(get_parent_path(path)));
    RETURN_IF_ERROR(send_items());
    const auto existing = trash_.get_attributes(path);
    if (existing && !is_target_chosen_ && path.size() < target_path_.size()) {
      return check_ancestor(*existing, path);
    }
    if (!has_error(existing, ErrorCode::kNotFound)) return {};
    if (path.size() >= target_path_.size()) {
      // Its former mode is unknown, and may have protected the entries.
      RETURN_IF_ERROR(trash_.make_directory(path, S_IRWXU));
      report_.created_paths.push_back(path);
      return {};
    }
    ASSIGN_OR_RETURN(const auto versions, trash_.list_entries(path, /*excludes_descendants=*/true));
    const auto entry =
        std::find_if(versions.entries().rbegin(), versions.entries().rend(), is_directory);
    if (entry != versions.entries().rend()) return restore_entry(*entry, path);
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
  bool is_target_chosen_;                           // By --to.
  std::set<std::string> known_paths_{"/"};          // Directories that need no further action.
  std::set<std::string> restored_paths_;            // Directories that did not exist.
  std::map<std::string, uint64_t> exposing_paths_;  // With the entry id of the deleted directory.
  pb::Undelete::Request request_;
  UndeleteReport report_;
};

}  // namespace

Result<UndeleteReport> undelete_tree(TrashConnection& trash, const UndeleteOptions& options) {
  ASSIGN_OR_RETURN(const auto listing,
                   trash.list_entries(options.path, /*excludes_descendants=*/false));
  ASSIGN_OR_RETURN(const EntriesByPath entries, select_entries(listing, options));
  const std::string& root_path = listing.canonical_path();
  std::string target_path = root_path;
  if (!options.target_path.empty()) {
    ASSIGN_OR_RETURN(const auto target,
                     trash.list_entries(options.target_path, /*excludes_descendants=*/true));
    target_path = target.canonical_path();
  }
  TreeRestorer restorer(trash, target_path, !options.target_path.empty());
  const size_t prefix_length = join_path(root_path, "").size();
  for (const auto& [path, entry] : entries) {
    RETURN_IF_ERROR(restorer.restore_entry(
        entry,
        path == root_path ? target_path : join_path(target_path, path.substr(prefix_length))));
  }
  return restorer.finish_restoration();
}

}  // namespace leasefs::admin
