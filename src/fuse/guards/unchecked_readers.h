// Keeps the lost bytes of an incomplete file from programs that would take them for data. Open
// MPI's MPI_File_read succeeds after EIO or a short count, and netCDF pads a short count with
// zeros. See journal/two-loss-states.md.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// Fails if an MPI rank or a process that the mount cannot inspect opens an incomplete file for
// reading. An MPI rank may open it with O_RDWR, which parallel HDF5 does before it truncates the
// file.
Status check_reading_open(const Request& request, const pb::Open::Request& message,
                          const pb::Attributes& attributes);

// Call it with the `result` of each direct read of `size` bytes. In an incomplete file it sends
// SIGBUS to an MPI rank whose read is short or has failed, as a mapping would. In one with a
// classic netCDF format it fails each read whose call could return a short count.
Status check_direct_read(const Request& request, const FuseHandle& handle, size_t size,
                         const Result<uint64_t>& result);

// Call it before the reply to each failed direct read, of any file. It sends SIGBUS to an MPI rank,
// which would take the unchanged buffer for data.
void signal_ignored_read_error(const Request& request);

// Fails if a copy up to `end_offset` reaches the end of a file whose tail was lost. The kernel
// answers the next copy_file_range() or sendfile() itself, with the end of the file.
Status check_copy_end(const Request& request, const FuseHandle& source, uint64_t end_offset);

}  // namespace leasefs::fuse
