#include "fuse/guards/unchecked_writers.h"

#include <spdlog/spdlog.h>

#include "fuse/guards/unchecked_readers.h"
#include "fuse/operations/operations.h"
#include "fuse/process/ompio_inspection.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {
namespace {

// Beyond it, the shortest ranges are dropped, so that a repetition of every write leaves none.
constexpr size_t kMaxFailedRangeCount = 1024;

// Returns kOther if the write needs no mark.
CallOrigin find_write_origin(const Request& request, const DirectWrite& write) {
  if ((write.flags & O_APPEND) != 0) return CallOrigin::kOther;  // ompio never uses it.
  // The thread of an abandoned request has left its call, and may have repeated the write.
  const ActiveRequest& active_request = ActiveRequest::get_current();
  if (request.must_restart() || active_request.is_abandoned()) return CallOrigin::kOther;
  announce_blocking();
  const CallOrigin origin = find_call_origin(request.get_thread_id());
  return active_request.is_abandoned() ? CallOrigin::kOther : origin;
}

// Returns false if no metadata server has confirmed the mark yet.
Task<bool> mark_failed_write(client::File& file, ByteRange range, CallOrigin origin) {
  RangeSet ranges;
  ranges.add_range(range);
  // Any other caller may handle the error, and rely on the older bytes.
  const bool hides_older_bytes = origin == CallOrigin::kOmpio;
  const Status status = co_await file.report_lost_ranges(std::move(ranges), hides_older_bytes);
  co_return status&& file.get_attributes().is_incomplete();
}

}  // namespace

void record_write_result(const Request& request, FuseHandle& handle, const DirectWrite& write,
                         const Status& status) {
  const ByteRange range{write.piece.offset, write.piece.offset + write.piece.bytes.size()};
  if (status) {
    if (!handle.has_failed_writes) return;
    const MutexLock lock(handle.failed_write_mutex);
    handle.failed_write_ranges.remove_range(range);
    return;
  }
  // A handle that has lost writes or a lock gets no new layout, which a mark of `range` would need.
  // An earlier mark does not suffice, because another writer can clear it.
  if (has_error(status, ErrorCode::kDataLost)) {
    const bool may_be_ompio = (write.flags & O_APPEND) == 0;
    if (may_be_ompio && !request.must_restart()) {
      signal_ignored_write_error(request.get_thread_id());
    }
    return;
  }
  const CallOrigin origin = find_write_origin(request, write);
  if (origin == CallOrigin::kOther) return;
  // The kernel sends no further request of the call, and ompio does not repeat a short write.
  const ByteRange call_range = extend_to_call_end(request.get_thread_id(), range);
  const ByteRange lost_range = ActiveRequest::get_current().is_abandoned() ? range : call_range;
  {
    const MutexLock lock(handle.failed_write_mutex);
    handle.failed_write_ranges.add_range(lost_range);
    handle.failed_write_ranges.remove_shortest_ranges(kMaxFailedRangeCount);
    handle.has_failed_writes = true;
  }
  if (!request.get_file_system().context.run_task(
          mark_failed_write(*handle.file, lost_range, origin))) {
    handle.has_unconfirmed_mark = true;
  }
}

void signal_ignored_write_error(pid_t thread_id) {
  announce_blocking();
  const CallOrigin origin = find_call_origin(thread_id);
  if (origin == CallOrigin::kOther) return;
  spdlog::warn("Open MPI would ignore the refused write of thread {}, so its process gets SIGBUS",
               thread_id);
  // The threads of POSIX aio block the signal, so the main thread gets it.
  send_bus_error(origin == CallOrigin::kOmpio ? thread_id : get_process_id(thread_id));
}

Status report_failed_writes(const Request& request, FuseHandle& handle) {
  if (!handle.has_failed_writes) return {};
  RangeSet ranges;
  {
    const MutexLock lock(handle.failed_write_mutex);
    ranges = std::exchange(handle.failed_write_ranges, {});
    handle.has_failed_writes = false;
  }
  const bool is_mark_confirmed = !handle.has_unconfirmed_mark.exchange(false);
  if (ranges.is_empty()) return {};
  if (is_mark_confirmed) {  // A truncate or another rank's write may have cleared it.
    ASSIGN_OR_RETURN(const auto attributes,
                     fetch_attributes(request, make_location(handle.file_id)));
    if (!attributes.is_incomplete()) return {};
  }
  return make_error(ErrorCode::kDataLost,
                    "Open MPI has ignored the failure of writes to bytes {} of file {}",
                    ranges.format_ranges(), handle.file_id);
}

}  // namespace leasefs::fuse
