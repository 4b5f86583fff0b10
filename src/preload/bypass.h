// Decides which calls bypass FUSE. Any call may go to the mount instead, which keeps it coherent
// with the delegations. These functions preserve errno unless they report an error through it.
#pragma once

#include "preload/delegated_file.h"

namespace leasefs::preload {

// Returns the result of the system call, or nothing if the caller must make that call.
std::optional<ssize_t> try_transfer(Transfer transfer);

// Commits ahead of an fsync(), during which the kernel locks the inode against other processes.
void prepare_sync(int descriptor);

// Ends the delegations of a file before it is mapped. The mount would recall them at the first page
// fault, but that fault could come from within the library, which the recall would wait for.
void prepare_mapping(int descriptor);

// Commits, ends all delegations for good and closes the private descriptors. Returns false, with
// errno set, if writes were lost.
bool stop_bypass();

}  // namespace leasefs::preload
