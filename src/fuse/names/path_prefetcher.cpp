#include "fuse/names/path_prefetcher.h"

#include <absl/hash/hash.h>
#include <absl/strings/str_join.h>

#include <algorithm>

#include "fuse/process/process_inspection.h"
#include "fuse/requests/request.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kMaxParentCheckDelay = 50ms;

// Returns the components of `path`, without those for which the kernel stays in its directory.
std::vector<std::string> split_path(std::string_view path) {
  std::vector<std::string> names;
  for (const std::filesystem::path& name : std::filesystem::path(path).relative_path()) {
    if (!name.empty() && name != ".") names.push_back(name);
  }
  return names;
}

const pb::Attributes* find_step(const PrefetchedPath& path, size_t index) {
  return std::cmp_less(index, path.reply.steps_size()) ? &path.reply.steps(static_cast<int>(index))
                                                       : nullptr;
}

bool is_step(const PrefetchedPath& path, size_t index, FileId file_id) {
  const pb::Attributes* step = find_step(path, index);
  return step != nullptr && step->file_id() == file_id;
}

// The kernel checks the permissions of a parent a second time before it changes an entry. A
// repetition of the system call looks the same if the parent is where it starts, unless the kernel
// has granted the search permission. The server checks both again.
bool is_second_parent_check(const PrefetchedPath& path, pid_t thread_id, FileId directory_id) {
  const size_t parent_index = path.names.size() - 1;
  return path.call.changes_entry && !path.has_repeated_parent &&
         std::chrono::steady_clock::now() - path.step_time < kMaxParentCheckDelay &&
         path.lookup_count >= std::max<size_t>(parent_index, 1) &&
         is_step(path, parent_index, directory_id) && read_system_call(thread_id) == path.call.call;
}

bool is_next_lookup(const PrefetchedPath& path, FileId directory_id, std::string_view name) {
  return path.lookup_count < path.names.size() && path.names[path.lookup_count] == name &&
         is_step(path, path.lookup_count, directory_id);
}

}  // namespace

bool PrefetchedPath::is_at_inner_directory(FileId directory_id) const {
  return is_whole_path && lookup_count < names.size() &&
         is_step(*this, lookup_count, directory_id) && !is_step(*this, 0, directory_id);
}

void PathPrefetcher::keep_path(const Request& request) {
  if (request.get_prefetched_path()) store_path(request, request.get_prefetched_path());
}

void PathPrefetcher::keep_path_during_call(const Request& request) {
  const std::shared_ptr<PrefetchedPath>& path = request.get_prefetched_path();
  if (path && path->reply.has_layout() && path->lookup_count == path->names.size() &&
      read_system_call(request.get_thread_id()) == path->call.call)
    store_path(request, path);
}

std::optional<pb::Attributes> PathPrefetcher::get_directory(const Request& request,
                                                            FileId directory_id) {
  std::shared_ptr<PrefetchedPath> path = request.get_prefetched_path();
  if (path && is_second_parent_check(*path, request.get_thread_id(), directory_id)) {
    path->has_repeated_parent = true;
    store_path(request, path);
    return *find_step(*path, path->names.size() - 1);
  }
  std::optional<PathCall> call = read_path_call(request.get_thread_id());
  if (!call) return std::nullopt;
  if (auto remaining_names = find_remaining_names(request, *call)) {
    path = fetch_path(request, directory_id, std::move(*call), std::move(*remaining_names), true);
    if (!path) return std::nullopt;
    store_path(request, path);
    return path->reply.steps(0);
  }
  std::string_view relative_path = call->path;
  if (relative_path.starts_with('/')) {
    if (directory_id != mounted_directory_id || !relative_path.starts_with(mount_prefix_))
      return std::nullopt;
    relative_path.remove_prefix(mount_prefix_.size());
  }
  std::vector<std::string> names = split_path(relative_path);
  const bool is_whole_path =
      !names.empty() && is_start_of_path(*call, request.get_thread_id(), directory_id);
  path = fetch_path(request, directory_id, std::move(*call), std::move(names), is_whole_path);
  if (!path) return std::nullopt;
  store_path(request, path);
  return path->reply.steps(0);
}

std::optional<Result<pb::Attributes>> PathPrefetcher::look_up_name(const Request& request,
                                                                   FileId directory_id,
                                                                   std::string_view name) {
  std::shared_ptr<PrefetchedPath> path = request.get_prefetched_path();
  const bool is_next = path && is_next_lookup(*path, directory_id, name);
  if (path) path->is_at_last_name = is_next && path->lookup_count + 1 == path->names.size();
  if (!is_next) {
    // The path has entered the mount in another way, or has passed a symbolic link or "..".
    std::optional<PathCall> call = read_path_call(request.get_thread_id());
    if (!call) return std::nullopt;
    std::vector<std::string> names =
        find_remaining_names(request, *call).value_or(std::vector<std::string>());
    // LockedLookups shares the lookups of a name that is being created.
    const bool is_whole_path =
        !names.empty() && names.front() == name && (names.size() > 1 || !call->changes_entry);
    if (!is_whole_path) {
      names = split_path(call->path);
      // From the last occurrence, so that the prefetch does not go on after the call's end.
      const auto position = std::find(names.rbegin(), names.rend(), name);
      if (position == names.rbegin() || position == names.rend()) return std::nullopt;
      names.erase(names.begin(), std::prev(position.base()));
    }
    path = fetch_path(request, directory_id, std::move(*call), std::move(names), is_whole_path);
    if (!path) return std::nullopt;
  }
  const pb::Attributes* step = find_step(*path, ++path->lookup_count);
  store_path(request, path);
  if (has_entry_changed(directory_id, name, path->change_count)) return std::nullopt;
  if (step == nullptr) {
    if (!path->reply.is_missing()) return std::nullopt;
    return make_error(ErrorCode::kNotFound, "no such file or directory: \"{}\"", name);
  }
  OpenFiles& open_files = request.get_file_system().open_files;
  if (!open_files.may_reuse_attributes(*step, path->fetch_time)) return std::nullopt;
  return *step;
}

void PathPrefetcher::record_change(FileId directory_id, std::string_view name) {
  std::atomic<uint64_t>& last_change = get_last_change(directory_id, name);
  const uint64_t count = ++change_count_;
  for (uint64_t previous = last_change;
       previous < count && !last_change.compare_exchange_weak(previous, count);) {
  }
}

// False if the kernel may have reached the directory in another way, such as by a symbolic link.
bool PathPrefetcher::is_start_of_path(const PathCall& call, pid_t thread_id,
                                      FileId directory_id) const {
  if (call.path.starts_with('/')) return true;
  return find_start_directory(call, thread_id) == directory_id;
}

// For a relative path. Returns 0 if it starts outside the mount.
FileId PathPrefetcher::find_start_directory(const PathCall& call, pid_t thread_id) const {
  const std::string link =
      call.directory_descriptor == AT_FDCWD
          ? fmt::format("/proc/{}/cwd", thread_id)
          : fmt::format("/proc/{}/fd/{}", thread_id, call.directory_descriptor);
  const Result<FileIdentity> identity = get_cached_identity(link.c_str());
  return identity && identity->device == device_ ? identity->inode_number : 0;
}

// Leased directories need no path, so the first request that does can be for any step.
// Returns the names after the request's directory, if the caller's path leads there by plain names.
std::optional<std::vector<std::string>> PathPrefetcher::find_remaining_names(
    const Request& request, const PathCall& call) const {
  FileSystem& file_system = request.get_file_system();
  if (!file_system.leased_inodes.is_active()) return std::nullopt;
  std::string_view path = call.path;
  FileId base_id = mounted_directory_id;
  if (path.starts_with(mount_prefix_)) {
    path.remove_prefix(mount_prefix_.size());
  } else {
    base_id = path.starts_with('/') ? 0 : find_start_directory(call, request.get_thread_id());
  }
  if (base_id == 0) return std::nullopt;
  std::vector<std::string> names = split_path(path);
  const std::optional<size_t> count =
      file_system.nodes.count_names_to(ActiveRequest::get_current().node_id, base_id, names);
  if (!count) return std::nullopt;
  names.erase(names.begin(), names.begin() + static_cast<ptrdiff_t>(*count));
  return names;
}

// Returns null after any error, which the STAT of the kernel's own request then reports.
std::shared_ptr<PrefetchedPath> PathPrefetcher::fetch_path(const Request& request,
                                                           FileId directory_id, PathCall call,
                                                           std::vector<std::string> names,
                                                           bool is_whole_path) {
  const auto parent_name = std::ranges::find(names, "..");
  const bool has_parent_name = parent_name != names.end();
  names.erase(parent_name, names.end());
  if (names.empty()) return nullptr;
  const uint64_t change_count = change_count_;
  const LocalTime fetch_time = std::chrono::steady_clock::now();
  const pb::Location location = make_location(directory_id, absl::StrJoin(names, "/"));
  const bool is_exact_path = is_whole_path && !has_parent_name;
  Result<pb::StatPath::Reply> reply;
  if (call.writing_open_flags && is_exact_path && !is_read_only_) {
    pb::OpenPath::Request message;
    *message.mutable_location() = location;
    message.set_read((*call.writing_open_flags & O_ACCMODE) == O_RDWR);
    message.set_append((*call.writing_open_flags & O_APPEND) != 0);
    reply = request.call(std::move(message));
  } else {
    pb::StatPath::Request message;
    *message.mutable_location() = location;
    message.set_opens_last_step(call.opens_for_reading && !has_parent_name);
    // The cache lacks the times of directories, so none of them may be the result of the call.
    message.set_needs_leases(is_exact_path && !call.changes_entry);
    reply = request.call(std::move(message));
  }
  if (!reply || reply->steps().empty()) return nullptr;
  return std::make_shared<PrefetchedPath>(PrefetchedPath{.call = std::move(call),
                                                         .names = std::move(names),
                                                         .reply = std::move(*reply),
                                                         .change_count = change_count,
                                                         .fetch_time = fetch_time,
                                                         .is_whole_path = is_whole_path});
}

void PathPrefetcher::store_path(const Request& request, std::shared_ptr<PrefetchedPath> path) {
  // The thread of an abandoned request has gone on to another system call.
  if (ActiveRequest::get_current().is_abandoned()) return;
  path->step_time = std::chrono::steady_clock::now();
  paths_.store_value(request.get_thread_id(), std::move(path));
}

std::atomic<uint64_t>& PathPrefetcher::get_last_change(FileId directory_id, std::string_view name) {
  return last_changes_.at(absl::HashOf(directory_id, name) % last_changes_.size());
}

}  // namespace leasefs::fuse
