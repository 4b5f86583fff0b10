#include "fuse/names/locked_lookups.h"

#include <absl/hash/hash.h>

#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

// The kernel's size must not return to an older state; see kernel_size.h. Returns false unless the
// open file's view is at least as new as `attributes` and as every reply since `fetch_time`.
// Together with the uncommitted writes, it then has the size that a STAT may return now.
bool apply_known_size(FileSystem& file_system, pb::Attributes& attributes, LocalTime fetch_time) {
  const auto handles = file_system.open_files.list_handles(attributes.file_id());
  if (handles.empty() || handles.front()->inode->open_time >= fetch_time) return false;
  const FuseHandle& handle = *handles.front();
  const uint64_t min_change_count =
      std::max(attributes.change_count(), handle.inode->max_reported_change_count.load());
  std::optional<pb::Attributes> known;
  file_system.context.get_runtime().run_locked([&] {
    if (handle.file) known = handle.file->get_attributes();
  });
  if (!known || known->change_count() < min_change_count) return false;
  attributes.set_size(known->size());
  attributes.set_change_count(known->change_count());
  attributes.clear_hole_bytes();
  return true;
}

}  // namespace

Result<pb::Attributes> LockedLookups::look_up_name(const Request& request, FileId directory_id,
                                                   std::string_view name) {
  FileSystem& file_system = request.get_file_system();
  const PrefetchedPath* path = request.get_prefetched_path().get();
  const pb::Location location = make_location(directory_id, name);
  if (path == nullptr || !path->call.writing_open_flags || !path->call.changes_entry ||
      !path->is_at_last_name) {
    return fetch_attributes(request, location);
  }
  const size_t index = absl::HashOf(directory_id, name) % std::tuple_size_v<decltype(lookups_)>;
  Lookup lookup;
  {
    const MutexLock lock(mutex_);
    lookup = lookups_[index];
  }
  const uint32_t user_id = fuse_req_ctx(request.get_raw())->uid;
  PathPrefetcher& prefetcher = file_system.path_prefetcher;
  if (lookup.directory_id == directory_id && lookup.name == name && lookup.user_id == user_id &&
      lookup.fetch_time > path->fetch_time &&
      !prefetcher.has_entry_changed(directory_id, name, lookup.change_count) &&
      (file_system.open_files.may_reuse_attributes(lookup.attributes, lookup.fetch_time) ||
       apply_known_size(file_system, lookup.attributes, lookup.fetch_time))) {
    return std::move(lookup.attributes);
  }
  lookup = {.directory_id = directory_id,
            .name = std::string(name),
            .user_id = user_id,
            .fetch_time = std::chrono::steady_clock::now(),
            .change_count = prefetcher.get_change_count()};
  ASSIGN_OR_RETURN(lookup.attributes, fetch_attributes(request, location));
  const MutexLock lock(mutex_);
  lookups_[index] = lookup;
  return std::move(lookup.attributes);
}

}  // namespace leasefs::fuse
