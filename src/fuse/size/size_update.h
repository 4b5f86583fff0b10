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
// its end while the pages are locked. Gives up after a timeout, because a local call that extends
// the file may wait for those pages, and the kernel accepts no size during it.
void raise_size_for_page_read(const Request& request, const FuseHandle& handle, ByteRange range);

// In a file that may get stores, only a probe's LOOKUP or GETATTR reply may change the kernel's
// size; see size_replies.h. The next four add nothing for other files.
//
// Returns the attributes for the LOOKUP of a probe. A recall of the pin waits for that probe.
Result<pb::Attributes> fetch_probe_attributes(const Request& request, FileId file_id);
// Call it before any other reply that may change the size all the same.
void record_size_reply(const Request& request, const pb::Attributes& attributes);
// For a reply whose size no program sees. Returns a size that changes nothing, if one is known.
std::optional<uint64_t> find_unchanged_size(const Request& request, FileId file_id);
// Makes the kernel discard the attributes of the reply, unless it has their size. The caller of
// stat() still gets them. Returns true if it has done so.
bool keep_kernel_size(const Request& request, const pb::Attributes& attributes);

// Call it before fetching the attributes for a SETATTR or LINK reply.
void begin_size_overwrite(const Request& request, FileId file_id);
// Call these two directly before the reply that sets or extends the size. If the request has been
// abandoned they end it without a reply, and return false. The first may update `attributes`.
bool finish_size_overwrite(const Request& request, pb::Attributes& attributes, bool is_resize);
bool record_size_extension(const Request& request, const FuseHandle& handle, uint64_t end);

}  // namespace leasefs::fuse
