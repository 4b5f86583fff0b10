// Keeps the lost bytes of an incomplete file from programs that would take them for data. Open
// MPI's MPI_File_read succeeds after EIO or a short count, and netCDF pads a short count with
// zeros. See journal/incomplete-mark.md.
#pragma once

#include "fuse/request.h"

namespace leasefs::fuse {

// Fails if an MPI rank or a netCDF program opens an incomplete file for reading. An MPI rank may
// open it with O_RDWR, which parallel HDF5 does before it truncates the file.
Status check_reading_open(const Request& request, const pb::Open::Request& message,
                          const pb::Attributes& attributes);

// Call it for a read that has failed with kDataLost or is short. If the file is incomplete, it
// sends SIGBUS to such a program, as a mapping would, and fails.
Status check_partial_read(const Request& request, const FuseHandle& handle);

}  // namespace leasefs::fuse
