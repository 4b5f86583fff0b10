#include "system/forked_computation.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>

namespace leasefs::system {
namespace {

constexpr unsigned kChildTimeoutSeconds = 600;
// Lets the caller append a trailer without a copy.
constexpr size_t kSpareCapacity = 4 * kKiB;

bool write_bytes(int descriptor, std::string_view bytes) {
  while (!bytes.empty()) {
    const ssize_t size = write(descriptor, bytes.data(), bytes.size());
    if (size < 0) return false;
    bytes.remove_prefix(size);
  }
  return true;
}

bool read_bytes(int descriptor, char* destination, size_t byte_count) {
  while (byte_count > 0) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(descriptor, destination, byte_count));
    if (size <= 0) return false;
    destination += size;
    byte_count -= size;
  }
  return true;
}

// Writes the size of the result, then its bytes. Exits early if the parent has.
[[noreturn]] void run_child(int output, const std::function<std::string()>& compute) {
  // Open copies of the parent's sockets would hide its exit from its peers.
  dup2(output, STDOUT_FILENO);
  closefrom(STDERR_FILENO + 1);
  sigset_t signals;
  sigemptyset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  alarm(kChildTimeoutSeconds);
  // Under memory pressure, the kernel kills the child instead of the parent.
  write_bytes(open("/proc/self/oom_score_adj", O_WRONLY | O_CLOEXEC), "1000");
  const std::string bytes = compute();
  const size_t size = bytes.size();
  const bool is_written =
      write_bytes(STDOUT_FILENO, {reinterpret_cast<const char*>(&size), sizeof(size)}) &&
      write_bytes(STDOUT_FILENO, bytes);
  _exit(is_written ? 0 : 1);
}

Result<std::string> collect_result(pid_t pid, int input) {
  std::string bytes;
  size_t size = 0;
  bool is_complete = read_bytes(input, reinterpret_cast<char*>(&size), sizeof(size));
  if (is_complete) {
    bytes.reserve(size + kSpareCapacity);
    bytes.resize(size);
    is_complete = read_bytes(input, bytes.data(), size);
  }
  close(input);
  int wait_status = 0;
  TEMP_FAILURE_RETRY(waitpid(pid, &wait_status, 0));
  if (is_complete) return bytes;
  return make_error(ErrorCode::kIo, "child process {} ended without a result (wait status {:#x})",
                    pid, wait_status);
}

}  // namespace

Future<Result<std::string>> compute_in_child_process(Runtime& runtime,
                                                     const std::function<std::string()>& compute) {
  const Promise<Result<std::string>> promise(runtime);
  std::array<int, 2> pipe_ends = {-1, -1};
  const pid_t pid = pipe2(pipe_ends.data(), O_CLOEXEC) == 0 ? fork() : -1;
  if (pid == 0) run_child(pipe_ends[1], compute);
  const int error_number = errno;
  close(pipe_ends[1]);
  if (pid < 0) {
    close(pipe_ends[0]);
    spdlog::warn("{}; this process pauses instead",
                 make_system_error(error_number, "cannot start a child process").value().message);
    promise.set_value(compute());
    return promise.get_future();
  }
  const auto result = std::make_shared<Result<std::string>>();
  runtime.post_background(
      [result, pid, input = pipe_ends[0]] { *result = collect_result(pid, input); },
      [result, promise] { promise.set_value(std::move(*result)); });
  return promise.get_future();
}

}  // namespace leasefs::system
