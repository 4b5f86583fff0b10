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

}  // namespace

void commit_writes_of_lock_holder(const Request& request, FuseHandle& handle) {
  if (!has_lock_owners(handle)) return;
  const std::optional<SignalState> state = get_signal_state(request.get_thread_id());
  if (state == SignalState::kNone || state == SignalState::kTerminationRequest) return;
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  // The process may have inherited a descriptor, also from an ancestor that has exited.
  const std::vector<pid_t> ancestry = list_ancestry(request.get_thread_id());
  auto handles = file_system.open_files.list_all_handles();
  std::erase_if(handles, [&](const auto& other) {
    const pid_t opener_id = other->opening_process_id;
    return !other->is_writable || other.get() == &handle ||
           !(opener_id == 0 || std::ranges::count(ancestry, opener_id) > 0 ||
             has_process_exited(opener_id));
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
