// The flags of asynchronous writes, which their FUSE requests do not carry.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "fuse/process/process_state.h"

namespace leasefs::fuse {

// `call` is the io_submit() in which the thread waits. Returns the RWF_* flags of each of its
// writes to the inode, or nothing if the mount cannot read them.
std::optional<std::vector<uint64_t>> list_aio_write_flags(pid_t thread_id, const SystemCall& call,
                                                          uint64_t inode_number);

// For a write whose flags are hidden. True if the thread's io_submit(), or a submission queue of
// its process, has a write to the inode with the RWF_* `flag`. That need not be the write in
// question, and a program may have reused its entry. It reads all entries, so it is slow.
bool has_submitted_flag(pid_t thread_id, uint64_t inode_number, uint64_t flag);

// False if /proc shows that the thread is no worker of io_uring and has no context for native aio.
// It needs no permission to trace the thread. May block.
bool may_write_asynchronously(pid_t thread_id);

}  // namespace leasefs::fuse
