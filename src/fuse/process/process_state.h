// What the kernel tells a mount about the processes that use it.
#pragma once

#include <sys/types.h>

#include <array>
#include <cstdint>
#include <optional>

#include "common/units.h"

namespace leasefs::fuse {

bool is_thread_of_process(pid_t thread_id, pid_t process_id);

// The number for a page fault, or for a thread that runs only in the kernel.
inline constexpr int64_t kNoSystemCall = -1;

struct SystemCall {
  int64_t number = 0;
  std::array<uint64_t, 6> arguments{};
  uint64_t stack_pointer = 0;
  uint64_t program_counter = 0;

  bool operator==(const SystemCall&) const = default;
};

// Returns the call in which the thread waits for the reply to a request, or nothing if the mount
// may not trace that thread. It takes a few microseconds. A thread that keeps running for `timeout`
// has no result either.
std::optional<SystemCall> read_system_call(pid_t thread_id, Duration timeout = 5s);

}  // namespace leasefs::fuse
