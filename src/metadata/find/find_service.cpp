#include "metadata/find/find_service.h"

#include <absl/strings/str_split.h>
#include <fnmatch.h>

#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/permissions.h"
#include "metadata/trash/trash_records.h"
#include "protocol/file_filter.h"

namespace leasefs::metadata {
namespace {

// The unit of cost is the examination of one entry. A request takes about a millisecond.
constexpr size_t kMaxWalkStepCost = 1024;
constexpr size_t kNameRemovalCost = 16;
constexpr size_t kPathBytesPerCost = 128;
constexpr size_t kPatternComparisonsPerCost = 512;
constexpr size_t kWalkListingSize = 64;

// A directory on the path from the root of a walk to its cursor.
struct WalkLevel {
  const Inode* directory = nullptr;
  size_t prefix_length = 0;  // Of its relative path, with the final slash.
  std::string last_name;
};

size_t estimate_match_cost(const pb::FileFilter& filter, const std::string& name) {
  return 1 + filter.name_pattern().size() * name.size() / kPatternComparisonsPerCost;
}

template <typename Request>
Result<const Inode*> resolve_walk_root(const State& state, const Caller& caller,
                                       const Request& request) {
  ASSIGN_OR_RETURN(const Inode* root, resolve_inode(state, caller.credentials, request.location()));
  if (request.root_id() != 0 && root->get_id() != request.root_id()) {
    return make_error(ErrorCode::kNotFound, "directory {} has been moved or replaced",
                      request.root_id());
  }
  if (!root->is_directory()) return make_error(ErrorCode::kNotDirectory, "not a directory");
  RETURN_IF_ERROR(check_access(caller.credentials, *root, R_OK | X_OK));
  return root;
}

Status check_descent(const Caller& caller, const Inode& directory, size_t path_length) {
  if (path_length > FindService::kMaxDirectoryPathLength) {
    return make_error(ErrorCode::kNameTooLong, "the path is longer than {} bytes",
                      FindService::kMaxDirectoryPathLength);
  }
  return check_access(caller.credentials, directory, R_OK | X_OK);
}

// Follows `names`, except for the last one, as far as they lead to readable directories. Appends
// those that it has followed to `prefix`.
template <typename Names>
std::vector<WalkLevel> resolve_walk_levels(const State& state, const Caller& caller,
                                           const Inode& root, const Names& names,
                                           std::string& prefix) {
  std::vector<WalkLevel> levels{{.directory = &root}};
  for (const std::string& name : names) {
    levels.back().last_name = name;
    if (std::cmp_equal(levels.size(), names.size())) break;
    const Inode* inode =
        state.find_inode(state.entries.find_entry(levels.back().directory->get_id(), name));
    if (inode == nullptr || !inode->is_directory() ||
        !check_descent(caller, *inode, prefix.size() + name.size())) {
      break;
    }
    prefix.append(name).push_back('/');
    levels.push_back({.directory = inode, .prefix_length = prefix.size()});
  }
  return levels;
}

// Returns nothing unless the path of `item` leads to its regular file without a symbolic link.
std::optional<ResolvedPath> resolve_purge_item(const State& state, const Caller& caller,
                                               const Inode& root,
                                               const pb::PurgeFiles::Item& item) {
  if (item.path().size() > 2 * FindService::kMaxDirectoryPathLength) return std::nullopt;
  const std::vector<std::string> names = absl::StrSplit(item.path(), '/');
  std::string prefix;
  const std::vector<WalkLevel> levels = resolve_walk_levels(state, caller, root, names, prefix);
  if (levels.size() != names.size()) return std::nullopt;
  const Inode* directory = levels.back().directory;
  const Inode* inode =
      state.find_inode(state.entries.find_entry(directory->get_id(), names.back()));
  if (inode == nullptr || inode->get_id() != item.file_id() || !inode->is_regular()) {
    return std::nullopt;
  }
  return ResolvedPath{.directory = directory, .name = names.back(), .inode = inode};
}

}  // namespace

FindService::Match FindService::match_entry(const pb::FileFilter& filter, const std::string& name,
                                            const Inode& inode) const {
  const stored::Attributes& attributes = inode.attributes;
  if ((filter.type() != 0 && filter.type() != (attributes.mode() & S_IFMT)) ||
      (filter.has_user_id() && filter.user_id() != attributes.user_id()) ||
      (filter.has_group_id() && filter.group_id() != attributes.group_id()) ||
      (filter.has_name_pattern() &&
       ::fnmatch(filter.name_pattern().c_str(), name.c_str(), 0) != 0)) {
    return Match::kNo;
  }
  const int64_t now_ns = term_.runtime.get_wall_time_ns();
  const int64_t cutoff_ns = std::min(filter.used_before_ns(), now_ns - filter.min_age_ns());
  const LastUse use = access_times_.get_last_use(inode);
  if (filter.min_age_ns() > 0 && use.known_time_ns >= cutoff_ns) return Match::kNo;

  // This lookup comes last, because it misses the cache.
  const File* file = term_.state.find_file(inode.get_id());
  if ((filter.has_larger_than() && (file == nullptr || file->size <= filter.larger_than())) ||
      (filter.has_smaller_than() && (file == nullptr || file->size >= filter.smaller_than()))) {
    return Match::kNo;
  }
  const auto is_open = [&] { return file != nullptr && access_times_.is_open(*file); };
  if (filter.has_max_age_ns() && use.known_time_ns < now_ns - filter.max_age_ns() && !is_open()) {
    return Match::kNo;
  }
  if (filter.min_age_ns() == 0) return Match::kYes;
  if (is_open()) return Match::kOpen;
  return use.latest_possible_time_ns >= cutoff_ns ? Match::kUncertain : Match::kYes;
}

void FindService::examine_entry(const pb::FileFilter& filter, const std::string& prefix,
                                const std::string& name, const Inode& inode,
                                pb::FindEntries::Reply& reply) const {
  reply.set_examined_count(reply.examined_count() + 1);
  const Match match = match_entry(filter, name, inode);
  if (match == Match::kOpen) reply.set_open_count(reply.open_count() + 1);
  if (match == Match::kUncertain) reply.set_uncertain_count(reply.uncertain_count() + 1);
  if (match != Match::kYes) return;
  pb::FindEntries::Entry& entry = *reply.add_entries();
  entry.set_path(prefix + name);
  entry.set_file_id(inode.get_id());
  entry.set_mode(inode.attributes.mode());
  entry.set_user_id(inode.attributes.user_id());
  entry.set_group_id(inode.attributes.group_id());
  const File* file = term_.state.find_file(inode.get_id());
  entry.set_size(file != nullptr ? file->size : inode.attributes.symlink_target().size());
  entry.set_last_use_time_ns(access_times_.get_last_use(inode).known_time_ns);
}

Result<pb::FindEntries::Reply> FindService::find_entries(const Caller& caller,
                                                         const pb::FindEntries::Request& request) {
  const State& state = term_.state;
  RETURN_IF_ERROR(check_file_filter(request.filter()));
  ASSIGN_OR_RETURN(const Inode* root, resolve_walk_root(state, caller, request));
  pb::FindEntries::Reply reply;
  reply.set_root_id(root->get_id());
  reply.set_total_count(
      state.usage.get_usage({pb::QUOTA_KIND_DIRECTORY, root->get_id()}).file_count);

  std::string prefix;
  std::vector<WalkLevel> levels =
      resolve_walk_levels(state, caller, *root, request.cursor(), prefix);
  for (size_t cost = 0; !levels.empty() && cost < kMaxWalkStepCost; ++cost) {
    prefix.resize(levels.back().prefix_length);
    std::vector<NamedInode> entries = state.entries.list_entries(
        levels.back().directory->get_id(), levels.back().last_name, kWalkListingSize);
    if (entries.empty()) levels.pop_back();
    for (NamedInode& entry : entries) {
      const Inode& inode = state.inodes.at(entry.file_id);
      const size_t path_length = prefix.size() + entry.name.size();
      cost += estimate_match_cost(request.filter(), entry.name) + path_length / kPathBytesPerCost;
      examine_entry(request.filter(), prefix, entry.name, inode, reply);
      const std::string& name = levels.back().last_name = std::move(entry.name);
      if (inode.is_directory()) {
        if (const Status status = check_descent(caller, inode, path_length); !status) {
          pb::FindEntries::SkippedDirectory& skipped = *reply.add_skipped_directories();
          skipped.set_path(prefix + name);
          skipped.set_reason(status.error().message);
        } else if (inode.entry_count > 0) {
          prefix.append(name).push_back('/');
          levels.push_back({.directory = &inode, .prefix_length = prefix.size()});
          cost += entries.size() / 8;  // The rest of `entries` is listed again.
          break;
        }
      }
      if (cost >= kMaxWalkStepCost) break;
    }
  }
  for (WalkLevel& level : levels) reply.add_cursor(std::move(level.last_name));
  return reply;
}

pb::PurgeFiles::Outcome FindService::check_purge(const Caller& caller, const pb::FileFilter& filter,
                                                 const ResolvedPath& path, bool is_dry_run) {
  const Match match = match_entry(filter, path.name, *path.inode);
  if (match == Match::kNo) return pb::PurgeFiles::CHANGED;
  if (access_times_.is_open(term_.state.files.at(path.inode->get_id()))) {
    return pb::PurgeFiles::OPEN;
  }
  if (match != Match::kYes) return pb::PurgeFiles::UNCERTAIN;
  if (!check_entry_removal(caller.credentials, *path.directory, *path.inode)) {
    return pb::PurgeFiles::DENIED;
  }
  // The revocation gives each deferred open of the file a layout, which the next attempt finds.
  if (!is_dry_run && !directory_leases_.check_changes({path.inode}, {path.directory})) {
    return pb::PurgeFiles::RETRY;
  }
  return grace_.has_unknown_readers() ? pb::PurgeFiles::AWAITS_CLIENTS : pb::PurgeFiles::REMOVED;
}

Result<pb::PurgeFiles::Reply> FindService::purge_files(const Caller& caller,
                                                       const pb::PurgeFiles::Request& request) {
  const State& state = term_.state;
  RETURN_IF_ERROR(check_purge_filter(request.filter()));
  if (request.items_size() > kMaxPurgeItemCount) {
    return make_error(ErrorCode::kLimitExceeded, "the request has {} items; the limit is {}",
                      request.items_size(), kMaxPurgeItemCount);
  }
  ASSIGN_OR_RETURN(const Inode* root, resolve_walk_root(state, caller, request));
  pb::PurgeFiles::Reply reply;
  reply.mutable_outcomes()->Resize(request.items_size(), pb::PurgeFiles::RETRY);
  size_t cost = 0;
  for (int index = 0; index < request.items_size() && cost < kMaxWalkStepCost; ++index) {
    const pb::PurgeFiles::Item& item = request.items(index);
    cost += 1 + std::ranges::count(item.path(), '/');
    const std::optional<ResolvedPath> path = resolve_purge_item(state, caller, *root, item);
    if (!path) {
      reply.set_outcomes(index, pb::PurgeFiles::ABSENT);
      continue;
    }
    cost += estimate_match_cost(request.filter(), path->name);
    reply.set_outcomes(index, check_purge(caller, request.filter(), *path, request.is_dry_run()));
    if (reply.outcomes(index) != pb::PurgeFiles::REMOVED || request.is_dry_run()) continue;
    cost += kNameRemovalCost + state.files.at(item.file_id()).stripes.get_entries().size();
    stored::Record record;
    if (const Status status = add_trash_entry(record, term_, caller.credentials, *path); !status) {
      // The earlier outcomes must reach the caller. Its repetition of this item then fails.
      if (std::ranges::count(reply.outcomes(), pb::PurgeFiles::REMOVED) == 1) {
        return tl::unexpected(status.error());
      }
      reply.set_outcomes(index, pb::PurgeFiles::RETRY);
      break;
    }
    remove_entry(record, *path);
    term_.write_record(std::move(record));
  }
  return reply;
}

}  // namespace leasefs::metadata
