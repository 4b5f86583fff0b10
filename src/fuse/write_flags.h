// Decides whether a write request belongs to an append. The kernel places an append at its cached
// size, and a request carries O_APPEND but not the RWF_* flags of its call, which override it. See
// journal/fuse-appends.md.
#pragma once

#include "fuse/direct_write.h"

namespace leasefs::fuse {

enum class WriteKind {
  kPositional,
  kAppend,
  // The request is at the kernel's cached size, and may belong there or at the end of the file: the
  // flags of its call are hidden, or the mount cannot tell whether it starts an append.
  kAmbiguous,
};

Result<WriteKind> classify_write(const Request& request, FuseHandle& handle,
                                 const DirectWrite& write, bool is_at_kernel_size);

}  // namespace leasefs::fuse
