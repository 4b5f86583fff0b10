// For a read(), the kernel pins the caller's pages until the reply. If they map a file of this
// mount, any open(), mmap() or stat() of that file may remove them from the page cache meanwhile,
// and the reply then fills pages that belong to no file. See journal/bugs/read-into-mapping.md.
#pragma once

#include "fuse/requests/request.h"

namespace leasefs::fuse {

// Call it before the reply to a direct READ of `file_id` at `offset`. Stores those of `buffers`
// whose destination is such a mapping through the caller's page tables. Does nothing if the mount
// may not trace the caller.
Status store_into_mapped_buffers(const Request& request, FileId file_id, uint64_t offset,
                                 const BufferList& buffers);

}  // namespace leasefs::fuse
