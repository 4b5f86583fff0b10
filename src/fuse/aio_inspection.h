// The flags of native asynchronous writes, which their FUSE requests do not carry.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "fuse/process_state.h"

namespace leasefs::fuse {

// `call` is the io_submit() in which the thread waits. Returns the RWF_* flags of each of its
// writes to the inode, or nothing if the mount cannot read them.
std::optional<std::vector<uint64_t>> list_aio_write_flags(pid_t thread_id, const SystemCall& call,
                                                          uint64_t inode_number);

// False if /proc shows that the thread is no worker of io_uring and has no context for native aio.
// It needs no permission to trace the thread. May block.
bool may_write_asynchronously(pid_t thread_id);

}  // namespace leasefs::fuse
