// Decides what a request at the kernel's cached size means. The kernel places an append there, and
// a request carries O_APPEND but not the RWF_* flags of its call, which override it. After a failed
// asynchronous write it truncates the file to that size, with the request of an ftruncate(). See
// journal/fuse-appends.md.
#pragma once

#include "fuse/operations/direct_write.h"

namespace leasefs::fuse {

enum class WriteKind {
  kPositional,
  kAppend,
  // The request is at the kernel's cached size, and may belong there or at the end of the file: the
  // flags of its call are hidden.
  kAmbiguous,
};

Result<WriteKind> classify_write(const Request& request, FuseHandle& handle,
                                 const DirectWrite& write, bool is_at_kernel_size);

enum class TruncateKind { kExplicit, kRollback, kAmbiguous };

TruncateKind classify_truncate(const Request& request, const FuseHandle& handle, uint64_t size);

}  // namespace leasefs::fuse
