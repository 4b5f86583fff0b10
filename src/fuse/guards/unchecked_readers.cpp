#include "fuse/guards/unchecked_readers.h"

#include <spdlog/spdlog.h>

#include <array>
#include <csignal>

#include "fuse/operations/operations.h"
#include "fuse/process/mpi_ranks.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {
namespace {

// The signature is "CDF" and a version byte. netCDF-4 files are read by HDF5, which repeats a short
// read and reports the error.
Result<bool> has_classic_netcdf_format(const Request& request, const FuseHandle& handle) {
  std::array<char, 4> signature{};
  const client::ReadPiece piece{.destination = signature};
  const Result<uint64_t> byte_count = request.run_task(handle.file->read({&piece, 1}));
  if (has_error(byte_count, ErrorCode::kDataLost)) return false;
  RETURN_IF_ERROR(byte_count);
  return std::string_view(signature.data(), 3) == "CDF" &&
         (signature[3] == 1 || signature[3] == 2 || signature[3] == 5);
}

pb::Attributes get_known_attributes(const Request& request, const FuseHandle& handle) {
  pb::Attributes attributes;
  request.get_file_system().context.get_runtime().run_locked(
      [&] { attributes = handle.file->get_attributes(); });
  return attributes;
}

void send_bus_error(pid_t thread_id) {
  // The thread of an abandoned request may have exited, and its id may have been reused.
  if (!ActiveRequest::get_current().is_abandoned()) {
    tgkill(get_process_id(thread_id), thread_id, SIGBUS);
  }
}

}  // namespace

Status check_reading_open(const Request& request, const pb::Open::Request& message,
                          const pb::Attributes& attributes) {
  if (!attributes.is_incomplete() || !message.read()) return {};
  // sendfile() and copy_file_range() would succeed without a request.
  if (attributes.size() == 0 && !message.write()) {
    return make_error(ErrorCode::kDataLost, "all writes to file {} were lost",
                      attributes.file_id());
  }
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  // A process that the mount cannot inspect may not be able to get SIGBUS either.
  if (can_inspect_process(thread_id) && (message.write() || !is_mpi_rank(thread_id))) return {};
  return make_error(
      ErrorCode::kDataLost,
      "file {} is incomplete, so no MPI rank or process that the mount cannot inspect "
      "may open it for reading",
      attributes.file_id());
}

Status check_direct_read(const Request& request, const FuseHandle& handle, size_t size,
                         const Result<uint64_t>& result) {
  const bool is_partial = result ? *result < size : result.error().code == ErrorCode::kDataLost;
  // The least that a request holds if the kernel has split a call with a single buffer.
  const size_t full_request_size =
      (request.get_file_system().kernel_limits.request_page_count - 1) * get_page_size() + 1;
  // If a later request of the call fails, the kernel returns the count of the earlier ones.
  if (!is_partial && size < full_request_size) return {};
  if (!get_known_attributes(request, handle).is_incomplete()) return {};
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  if (is_partial && may_be_mpi_rank(thread_id)) {
    send_bus_error(thread_id);
    return make_error(ErrorCode::kDataLost,
                      "file {} is incomplete; an MPI rank would ignore the failure of this read, "
                      "and gets SIGBUS",
                      handle.file_id);
  }
  ASSIGN_OR_RETURN(const bool is_netcdf, has_classic_netcdf_format(request, handle));
  if (!is_netcdf) return {};
  return make_error(ErrorCode::kDataLost,
                    "netCDF file {} is incomplete, and netCDF would pad a short read of {} bytes "
                    "with zeros; its saved bytes can be read in calls below {} bytes",
                    handle.file_id, size, full_request_size);
}

void signal_ignored_read_error(const Request& request) {
  if (request.must_restart() || ActiveRequest::get_current().is_abandoned()) return;
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  if (!may_be_mpi_rank(thread_id)) return;
  spdlog::warn("an MPI rank would ignore the failure of a read, so thread {} gets SIGBUS",
               thread_id);
  send_bus_error(thread_id);
}

Status check_copy_end(const Request& request, const FuseHandle& source, uint64_t end_offset) {
  const pb::Attributes attributes = get_known_attributes(request, source);
  if (!attributes.is_incomplete() || end_offset < attributes.size()) return {};
  char byte = 0;
  const client::ReadPiece piece{attributes.size(), {&byte, 1}};
  RETURN_IF_ERROR(request.run_task(source.file->read({&piece, 1})));
  return {};
}

}  // namespace leasefs::fuse
