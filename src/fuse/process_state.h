// What the kernel tells a mount about the processes that use it.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <optional>

namespace leasefs::fuse {

bool is_thread_of_process(pid_t thread_id, pid_t process_id);

// Returns a value that is constant during one write call of the thread and changes when the call
// returns. Returns nothing if the thread has exited or /proc does not show its I/O counters.
std::optional<uint64_t> identify_write_call(pid_t thread_id);
// False before Linux 6.9, where consecutive aio or io_uring calls have the same such value.
bool can_identify_asynchronous_writes();

}  // namespace leasefs::fuse
