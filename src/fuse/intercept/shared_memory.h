// Memory that the daemon shares with its callers, and its transfer to one of them.
#pragma once

#include <sys/types.h>

#include "common/buffer.h"

namespace leasefs::fuse {

// Returns zeroed memory that no process can shrink, or an empty Buffer. Thread-safe.
Buffer allocate_shared_memory(size_t size);

// Sends `tag` and the descriptor of `memory`, which is a result of allocate_shared_memory(), to
// the socket of leasefs_make_socket_address(). Fails unless that belongs to `user_id`. Never waits.
Status send_shared_memory(uint64_t socket_id, uid_t user_id, uint64_t tag, const Buffer& memory);

}  // namespace leasefs::fuse
