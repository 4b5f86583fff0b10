// Makes the kernel's cached size current before a call returns; see kernel_size.h for the rule.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// Whether the caller of a request holds the kernel's lock of the inode.
enum class InodeLock { kHeld, kFree, kUnknown };

// Returns once the kernel's size of the open file is `size` or a newer one. `size` must have been
// fetched during the caller's system call. Sends no request if the kernel is known to have it.
Status update_kernel_size(const Request& request, FileId file_id, uint64_t size, InodeLock lock);
// Likewise, with the size that `handle` knows.
Status update_kernel_size(const Request& request, const FuseHandle& handle, InodeLock lock);
// For a caller that has obtained a lock, whose writes at an earlier size must not be ambiguous
// either; see write_flags.h. The lock is held, so a failure is only logged.
void update_size_for_lock(const Request& request, const FuseHandle& handle);

// For a request that is refused because its offset may be the kernel's size. Starts to make that
// size known, so that a repetition succeeds.
void start_size_barrier(const Request& request, FileId file_id);
// For a resize, during which the kernel accepts no other size. Returns its size, or nothing if
// the mount point is unreachable.
Result<std::optional<uint64_t>> find_cached_size(const Request& request, FileId file_id,
                                                 const KernelSize& kernel_size);
// For a page read that has found the file to have all bytes of `range`. Raises the kernel's size to
// its end while the pages are locked. Gives up beside a local call that extends the file, during
// which the kernel accepts no size.
void raise_size_for_page_read(const Request& request, const FuseHandle& handle, ByteRange range);

// Call it before fetching the attributes for a SETATTR or LINK reply.
Status begin_size_overwrite(const Request& request, FileId file_id, bool is_resize);
// Call these two directly before the reply that sets or extends the size. If the request has been
// abandoned they end it without a reply, and return false.
bool finish_size_overwrite(const Request& request, const pb::Attributes& attributes);
bool record_size_extension(const Request& request, const FuseHandle& handle, uint64_t end);

}  // namespace leasefs::fuse
