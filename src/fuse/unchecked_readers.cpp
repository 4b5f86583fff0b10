#include "fuse/unchecked_readers.h"

#include <csignal>

#include "fuse/process_inspection.h"

namespace leasefs::fuse {

Status check_reading_open(const Request& request, const pb::Open::Request& message,
                          const pb::Attributes& attributes) {
  if (!attributes.is_incomplete() || !message.read()) return {};
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  if (is_mpi_rank(thread_id) ? message.write() : !has_netcdf_library(thread_id)) return {};
  return make_error(
      ErrorCode::kDataLost,
      "file {} is incomplete, so no MPI rank or netCDF program may open it for reading",
      attributes.file_id());
}

Status check_partial_read(const Request& request, const FuseHandle& handle) {
  bool is_incomplete = false;
  request.get_file_system().context.get_runtime().run_locked(
      [&] { is_incomplete = handle.file->get_attributes().is_incomplete(); });
  if (!is_incomplete) return {};
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  if (!is_mpi_rank(thread_id) && !has_netcdf_library(thread_id)) return {};
  // The thread of an abandoned request may have exited, and its id may have been reused.
  if (!ActiveRequest::get_current().is_abandoned()) {
    tgkill(get_process_id(thread_id), thread_id, SIGBUS);
  }
  return make_error(ErrorCode::kDataLost,
                    "file {} is incomplete; an MPI rank or netCDF program would ignore the failure "
                    "of this read, and gets SIGBUS",
                    handle.file_id);
}

}  // namespace leasefs::fuse
