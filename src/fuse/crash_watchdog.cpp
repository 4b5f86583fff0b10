#include "fuse/crash_watchdog.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <utility>

#include "fuse/process_inspection.h"

namespace leasefs::fuse {
namespace {

constexpr pid_t kProcessIdLimit = 1 << 22;  // The kernel's PID_MAX_LIMIT.

}  // namespace

// The counts of writable handles. Only the pages in use take memory.
struct CrashWatchdog::SharedCounts {
  std::atomic<int32_t> total;
  std::array<std::atomic<int32_t>, kProcessIdLimit> by_process_id;
};

CrashWatchdog::~CrashWatchdog() {
  stop_process();
  if (counts_ != nullptr) munmap(counts_, sizeof(SharedCounts));
}

Status CrashWatchdog::start_process(int device) {
  void* memory = mmap(nullptr, sizeof(SharedCounts), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "map the memory of the watchdog");
  counts_ = static_cast<SharedCounts*>(memory);
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const system::FileDescriptor input(pipe_ends[0]);
  output_ = pipe_ends[1];
  watchdog_id_ = fork();
  if (watchdog_id_ < 0) return make_system_error(errno, "start the watchdog process");
  if (watchdog_id_ == 0) run_watchdog(device, input.get_number());
  return {};
}

void CrashWatchdog::stop_process() {
  if (output_ >= 0) close(std::exchange(output_, -1));
  if (watchdog_id_ > 0) TEMP_FAILURE_RETRY(waitpid(watchdog_id_, nullptr, 0));
  watchdog_id_ = 0;
}

void CrashWatchdog::change_handle_count(pid_t process_id, int32_t difference) {
  if (process_id <= 0 || process_id >= kProcessIdLimit) return;
  counts_->total += difference;
  counts_->by_process_id[process_id] += difference;
}

void CrashWatchdog::run_watchdog(int device, int input) const {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "leasefs-watch");
  // Open copies of the daemon's sockets would hide its exit from the servers.
  const auto [first_kept, last_kept] = std::minmax(device, input);
  for (int number = 0; number < last_kept; ++number) {
    if (number != first_kept) close(number);
  }
  closefrom(last_kept + 1);
  std::ignore = chdir("/");
  char byte = 0;
  std::ignore = TEMP_FAILURE_RETRY(read(input, &byte, 1));
  if (counts_->total == 0) _exit(0);
  for (pid_t process_id = 1; process_id < kProcessIdLimit; ++process_id) {
    if (counts_->by_process_id[process_id] > 0 && is_mpi_rank(process_id)) {
      kill(process_id, SIGKILL);
    }
  }
  _exit(0);
}

}  // namespace leasefs::fuse
