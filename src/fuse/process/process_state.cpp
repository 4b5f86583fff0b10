#include "fuse/process/process_state.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <csignal>
#include <cstdlib>
#include <string>
#include <thread>
#include <utility>

#include "system/files.h"

namespace leasefs::fuse {

bool is_thread_of_process(pid_t thread_id, pid_t process_id) {
  return tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

std::optional<SystemCall> read_system_call(pid_t thread_id, Duration timeout) {
  if (thread_id == 0) return std::nullopt;
  // Opening the file costs more than reading it.
  thread_local pid_t cached_thread_id = 0;
  thread_local std::optional<system::FileDescriptor> file;
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  while (std::chrono::steady_clock::now() < deadline) {
    const bool is_cached = std::exchange(cached_thread_id, thread_id) == thread_id;
    if (!is_cached) {
      file.emplace(
          open(fmt::format("/proc/{0}/task/{0}/syscall", thread_id).c_str(), O_RDONLY | O_CLOEXEC));
    }
    std::array<char, 256> text{};
    if (pread(file->get_number(), text.data(), text.size() - 1, 0) <= 0) {
      cached_thread_id = 0;
      if (is_cached) continue;  // The id may belong to a new thread.
      return std::nullopt;
    }
    // The thread has sent its request and is about to sleep.
    if (std::string_view(text.data()).starts_with("running")) {
      std::this_thread::yield();
      continue;
    }
    SystemCall call;
    char* position = text.data();
    call.number = std::strtol(position, &position, 10);
    for (uint64_t& argument : call.arguments) argument = std::strtoull(position, &position, 16);
    call.stack_pointer = std::strtoull(position, &position, 16);
    call.program_counter = std::strtoull(position, &position, 16);
    // A worker of io_uring has no program counter, and shows the call of the thread that made it.
    if (call.program_counter == 0) return SystemCall{.number = kNoSystemCall};
    return call;
  }
  return std::nullopt;
}

}  // namespace leasefs::fuse
