// A write through a region reaches neither the kernel nor a request handler. So whatever would have
// to act on such a write *ends* the region: that drains it, and its process must ask for a new one.
// See journal/interception.md.
#pragma once

#include "fuse/requests/request.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {

void add_intercept_operations(fuse_lowlevel_ops& operations);

// Call it first for FLUSH, FSYNC and the close. If a process has overwritten its region, the handle
// then fails as after lost stores, and the file may be incomplete.
void end_handle_regions(FileSystem& file_system, FuseHandle& handle);
// Call it for FLUSH and FSYNC. Afterwards the kernel's cached size includes the handle's staged
// writes, also for calls that the library does not see. The writes are saved, so a failure is only
// logged.
void update_size_after_commit(const Request& request, const FuseHandle& handle, InodeLock lock);
// Call it first for SEEK_END, whose inode lock stops no staged write. No region extends the file
// until a WRITE has shown that this lock is free.
void suspend_extensions(FileSystem& file_system, OpenInode& inode);
// Call it for each page read, after setting OpenInode::has_cached_pages.
void end_file_regions(FileSystem& file_system, OpenInode& inode);
// Call it for a new handle, once its opener and flags are recorded.
Status end_regions_for_open(const Request& request, FuseHandle& handle);

}  // namespace leasefs::fuse
