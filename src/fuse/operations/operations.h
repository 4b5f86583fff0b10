// The groups of request handlers, and the steps that one group needs from another.
#pragma once

#include <absl/functional/function_ref.h>

#include "fuse/requests/request.h"
#include "fuse/size/size_update.h"

namespace leasefs::fuse {

void add_name_operations(fuse_lowlevel_ops& operations);
void add_attribute_operations(fuse_lowlevel_ops& operations);
void add_directory_operations(fuse_lowlevel_ops& operations);
void add_handle_operations(fuse_lowlevel_ops& operations);
void add_transfer_operations(fuse_lowlevel_ops& operations);
void add_seek_operations(fuse_lowlevel_ops& operations);
void add_lock_operations(fuse_lowlevel_ops& operations);

// See inode_barrier.h.
fuse_entry_param make_private_directory_entry();

// Returns current attributes, whose size includes the uncommitted writes of this mount.
Result<pb::Attributes> fetch_attributes(const Request& request, const pb::Location& location);
// Returns the size that `handle` knows, which includes them too. Sends no request.
uint64_t get_known_size(const Request& request, const FuseHandle& handle);

// Commits this mount's writes to the file, so that they cannot undo a
// later change of the size or times. A failure is reported by the handle that made the writes.
void commit_local_writes(const Request& request, FileId file_id);

// The steps of fsync() around `commit_handles`, which commits the writes of the file's other
// handles.
Status sync_descriptor(const Request& request, FuseHandle& handle, InodeLock lock,
                       absl::FunctionRef<Status()> commit_handles);

// Commits `handles` in parallel. A failure is reported by the handle that made the writes.
void flush_handles(const Request& request, const std::vector<std::shared_ptr<FuseHandle>>& handles,
                   client::CommitTiming timing = client::CommitTiming::kImmediate);
// Succeeds if `handle` has been closed meanwhile.
Task<Status> flush_if_open(FuseHandle& handle,
                           client::CommitTiming timing = client::CommitTiming::kImmediate);

using HandleList = std::vector<std::shared_ptr<FuseHandle>>;
// Returns the handles of the file that allow stores through a shared mapping.
HandleList list_mappable_handles(const Request& request, FileId file_id);
// Returns the count of bytes below the end of the file, and fills the rest of `pages` with zeros.
Task<Result<uint64_t>> read_padded(FuseHandle& handle, uint64_t offset, std::span<char> pages);
// Fills `pages` for the page cache. Returns the count of bytes below the end of the file.
Result<uint64_t> read_pages(const Request& request, FuseHandle& handle, uint64_t offset,
                            std::span<char> pages);
// Commits the stores into the file's cached pages, and makes their next access read the file again.
// Fails only if the mount stops meanwhile.
Status invalidate_pages(const Request& request, const FuseHandle& handle);
// The same for the file of `handle` and for each one into whose mapping the caller may store,
// because a lock on one file may guard any other.
Status invalidate_pages_for_lock(const Request& request, const FuseHandle& handle);
// The same for the page that holds `offset`. Blocks until the kernel has dropped it.
void invalidate_page(const FileSystem& file_system, FileId file_id, uint64_t offset);
// Commits the stores in `pages`. If that fails, so does every handle that could have made them.
// The result is the reply to the kernel, whose own report of an error would reach other handles.
Status write_back_pages(const Request& request, FuseHandle& handle, client::WritePiece pages);
// Fails if stores that may have come from `handle` were not saved.
Status check_stores(const FuseHandle& handle);
// For fsync() and close(). The same, but each handle that was open at a failed write-back first
// gets the error of that write-back once.
Status report_stores(const Request& request, FuseHandle& handle);

// A truncate, or with `grow_only` an fallocate().
struct Resize {
  uint64_t size = 0;
  bool grow_only = false;
  uint64_t allocation_offset =
      0;                         // With `grow_only`, which needs `handle`: the start of the range.
  FuseHandle* handle = nullptr;  // Null for a call by path.
  absl::FunctionRef<Status()> run;
};
// Sets the size with `resize.run`, or through the handle that has pinned it; see last_page.h.
Status resize_pages(const Request& request, FileId file_id, const Resize& resize);

// Commits and releases `handle`, with its locks. Errors are logged.
void close_handle(FileSystem& file_system, FuseHandle& handle);

// Does what the close of one descriptor means for locks. `owner_id` names the closing process.
Status release_descriptor_locks(const Request& request, FuseHandle& handle, uint64_t owner_id);
// Releases the locks that belong to the open file description.
Status release_handle_locks(FileSystem& file_system, FuseHandle& handle);
bool has_lock_owners(FuseHandle& handle);

}  // namespace leasefs::fuse
