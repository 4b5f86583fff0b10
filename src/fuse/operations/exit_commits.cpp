#include "fuse/operations/exit_commits.h"

#include <thread>

#include "fuse/operations/operations.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kClosePollInterval = 5ms;

// Returns false if the handle's close has begun, which commits by itself.
Task<bool> try_flush_handle(FuseHandle& handle) {
  const std::shared_ptr<client::File> file = handle.file;
  if (!file) co_return true;
  const Status status = co_await file->flush();
  co_return !has_error(status, ErrorCode::kBadHandle);
}

// A close releases the record locks that its process has set through any handle of the file.
bool may_release_locks(const Request& request, FuseHandle& handle) {
  if (has_lock_owners(handle)) return true;
  const auto is_caller = [&](const auto& entry) {
    const auto& [owner, state] = entry;
    return !owner.is_flock && (state.process_id == 0 ||
                               is_thread_of_process(request.get_thread_id(), state.process_id));
  };
  const auto handles = request.get_file_system().open_files.list_handles(handle.file_id);
  return std::ranges::any_of(handles, [&](const auto& other) {
    if (!has_lock_owners(*other)) return false;
    const MutexLock guard(other->lock_mutex);
    return std::ranges::any_of(other->lock_owners, is_caller);
  });
}

}  // namespace

void commit_writes_of_lock_holder(const Request& request, FuseHandle& handle) {
  if (handle.is_writable)
    handle.descriptor_holders.add_closer(request.get_thread_id(), handle.is_unfinished);
  if (!may_release_locks(request, handle)) return;
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  const std::vector<pid_t> ancestry = list_ancestry(request.get_thread_id());
  absl::flat_hash_map<pid_t, bool> has_opener_exited = {{0, true}};
  auto handles = file_system.open_files.list_all_handles();
  std::erase_if(handles, [&](const auto& other) {
    if (!other->is_writable || other.get() == &handle) return true;
    // The process may have inherited a descriptor, also from an ancestor that has exited.
    const pid_t opener_id = other->opening_process_id;
    if (std::ranges::count(ancestry, opener_id) > 0) return false;
    // The last commit of an unrelated process may wait for an unavailable data server.
    if (other->is_released && !ancestry.empty())
      return !other->descriptor_holders.has_closer(ancestry.front());
    const auto [entry, is_new] = has_opener_exited.try_emplace(opener_id);
    if (is_new) entry->second = has_process_exited(opener_id);
    return !entry->second;
  });
  flush_handles(request, handles);
  for (const auto& other : handles) {
    if (request.run_task(try_flush_handle(*other))) continue;
    while (std::ranges::count(file_system.open_files.list_handles(other->file_id), other) > 0) {
      std::this_thread::sleep_for(kClosePollInterval);
    }
  }
}

}  // namespace leasefs::fuse
