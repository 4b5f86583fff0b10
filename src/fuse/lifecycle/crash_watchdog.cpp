#include "fuse/lifecycle/crash_watchdog.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <poll.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/uio.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <csignal>
#include <cstring>
#include <ctime>
#include <optional>
#include <utility>
#include <vector>

#include "fuse/process/process_inspection.h"
#include "fuse/process/thread_status.h"

namespace leasefs::fuse {
namespace {

constexpr pid_t kProcessIdLimit = 1 << 22;  // The kernel's PID_MAX_LIMIT.
constexpr size_t kSlotCount = 1 << 16;      // For the threads that read requests.
constexpr int kDaemonCheckIntervalMs = 100;
constexpr int kSlotScanIntervalMs = 100;
constexpr unsigned kRankCheckTimeoutSeconds = 1;

struct RequestSlot {
  std::atomic<bool> is_used;
  fuse_in_header header;  // Of the thread's latest request.
};

// A crash waits for all threads before it dumps core, also if the dump is disabled.
bool is_daemon_ending(int daemon_status) {
  const ThreadStatus status = ThreadStatus::read_descriptor(daemon_status);
  return status.is_zombie() || status.get_number("CoreDumping") != 0;
}

// True for /dev/fuse after `umount -f`, and for a pipe without a writer. A blocking poll would wake
// the watchdog for each request.
bool is_disconnected(int descriptor) {
  pollfd connection{.fd = descriptor};
  return poll(&connection, 1, 0) == 1;
}

// Another thread may have held the lock of the logger or of the time zone during the fork.
void log_daemon_crash(int log_descriptor, pid_t daemon_id) {
  const std::string line = fmt::format(
      "error: the mount's daemon, process {}, crashed or was killed at Unix time {}; the kernel's "
      "log may have the cause\n",
      daemon_id, std::time(nullptr));
  std::ignore = write(log_descriptor, line.data(), line.size());
}

// Inspecting a process needs the lock of its address space, whose holder may be waiting for the
// dead mount, so a child evaluates `predicate`. Returns nothing after a timeout.
template <typename Predicate>
std::optional<bool> evaluate_with_timeout(Predicate predicate) {
  const pid_t child_id = fork();
  if (child_id == 0) {
    sigset_t signals;
    sigemptyset(&signals);
    std::ignore = signal(SIGALRM, SIG_DFL);
    pthread_sigmask(SIG_SETMASK, &signals, nullptr);
    alarm(kRankCheckTimeoutSeconds);
    _exit(predicate() ? 0 : 1);
  }
  int status = 0;
  if (child_id < 0 || waitpid(child_id, &status, 0) < 0 || !WIFEXITED(status)) return std::nullopt;
  return WEXITSTATUS(status) == 0;
}

// False if the id of a rank has been reused.
bool may_still_be_rank(pid_t process_id) {
  return evaluate_with_timeout([&] { return is_mpi_rank(process_id); }).value_or(true);
}

// A handle alone does not suffice: it may belong to a mapping, or its RELEASE may be outstanding.
bool is_reading_rank(pid_t process_id, dev_t mount_device) {
  const auto predicate = [&] {
    return is_mpi_rank(process_id) && has_descriptor_on_device(process_id, mount_device);
  };
  return evaluate_with_timeout(predicate).value_or(false);
}

struct HandleCounts {
  std::atomic<int32_t> total_count;
  std::array<std::atomic<int32_t>, kProcessIdLimit> by_process_id;
};

template <typename Predicate>
void kill_processes(const HandleCounts& counts, Predicate must_kill) {
  if (counts.total_count == 0) return;
  for (pid_t process_id = 1; process_id < kProcessIdLimit; ++process_id) {
    if (counts.by_process_id[process_id] > 0 && must_kill(process_id)) kill(process_id, SIGKILL);
  }
}

// The kernel ignores the reply if the request already has one, or needs none.
void fail_request(int device, const fuse_in_header& request) {
  const fuse_out_header reply{.len = sizeof(reply), .error = -ENOTCONN, .unique = request.unique};
  if (request.unique != 0) std::ignore = write(device, &reply, sizeof(reply));
}

}  // namespace

// Only the pages in use take memory.
struct CrashWatchdog::SharedState {
  pid_t daemon_id;
  std::atomic<bool> is_stop_requested;
  std::atomic<dev_t> mount_device;
  HandleCounts writable_handles;   // Of ranks.
  HandleCounts read_only_handles;  // Of all processes.
  std::array<RequestSlot, kSlotCount> slots;
};

class CrashWatchdog::SlotReference {
 public:
  explicit SlotReference(SharedState& state) {
    auto* slot = std::ranges::find_if(
        state.slots, [](RequestSlot& candidate) { return !candidate.is_used.exchange(true); });
    if (slot != state.slots.end()) slot_ = slot;
  }
  SlotReference(const SlotReference&) = delete;
  SlotReference& operator=(const SlotReference&) = delete;
  ~SlotReference() { slot_->is_used = false; }

  [[nodiscard]] fuse_in_header& get_header() const { return slot_->header; }

 private:
  RequestSlot private_slot_{};  // If all shared ones are in use.
  RequestSlot* slot_ = &private_slot_;
};

CrashWatchdog::~CrashWatchdog() {
  stop_process();
}

Status CrashWatchdog::start_process(int device, int log_descriptor) {
  void* memory = mmap(nullptr, sizeof(SharedState), PROT_READ | PROT_WRITE,
                      MAP_SHARED | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0);
  if (memory == MAP_FAILED) return make_system_error(errno, "map the memory of the watchdog");
  state_ = static_cast<SharedState*>(memory);
  state_->daemon_id = getpid();
  std::array<int, 2> pipe_ends{};
  if (pipe2(pipe_ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const system::FileDescriptor input(pipe_ends[0]);
  output_ = pipe_ends[1];
  const system::FileDescriptor status(open("/proc/self/status", O_RDONLY | O_CLOEXEC));
  watchdog_id_ = fork();
  if (watchdog_id_ < 0) return make_system_error(errno, "start the watchdog process");
  if (watchdog_id_ == 0)
    run_watchdog(device, input.get_number(), status.get_number(), log_descriptor);
  return {};
}

void CrashWatchdog::fail_requests() const {
  const char byte = 0;
  std::ignore = write(output_, &byte, 1);
}

void CrashWatchdog::stop_process() {
  if (state_ != nullptr) state_->is_stop_requested = true;
  if (output_ >= 0) close(std::exchange(output_, -1));
  if (watchdog_id_ > 0) TEMP_FAILURE_RETRY(waitpid(watchdog_id_, nullptr, 0));
  watchdog_id_ = 0;
}

ssize_t CrashWatchdog::read_request(int device, std::span<char> buffer, std::span<char> overflow) {
  thread_local const SlotReference slot(*state_);
  fuse_in_header& header = slot.get_header();
  const std::array parts = {iovec{&header, sizeof(header)},
                            iovec{buffer.data() + sizeof(header), buffer.size() - sizeof(header)},
                            iovec{overflow.data(), overflow.size()}};
  const ssize_t byte_count = readv(device, parts.data(), parts.size());
  if (byte_count > 0) std::memcpy(buffer.data(), &header, sizeof(header));
  return byte_count;
}

void CrashWatchdog::set_mount_device(dev_t mount_device) {
  state_->mount_device = mount_device;
}

void CrashWatchdog::change_handle_count(pid_t process_id, bool is_writable, int32_t difference) {
  if (process_id <= 0 || process_id >= kProcessIdLimit) return;
  HandleCounts& counts = is_writable ? state_->writable_handles : state_->read_only_handles;
  counts.total_count += difference;
  counts.by_process_id[process_id] += difference;
}

void CrashWatchdog::run_watchdog(int device, int input, int daemon_status,
                                 int log_descriptor) const {
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_SETMASK, &signals, nullptr);
  prctl(PR_SET_NAME, "leasefs-watch");
  // Open copies of the daemon's sockets would hide its exit from the servers.
  const std::array kept_descriptors = {device, input, daemon_status, log_descriptor};
  const int last_kept = std::ranges::max(kept_descriptors);
  for (int number = 0; number < last_kept; ++number) {
    if (std::ranges::count(kept_descriptors, number) == 0) close(number);
  }
  closefrom(last_kept + 1);
  std::ignore = chdir("/");
  pollfd event{.fd = input, .events = POLLIN};
  while (poll(&event, 1, kDaemonCheckIntervalMs) <= 0 && !is_daemon_ending(daemon_status) &&
         !is_disconnected(device)) {
  }
  kill_writing_ranks();
  kill_reading_ranks();
  fail_requests_until_exit(device, input);
  close(device);  // The write to the log may block.
  if ((is_disconnected(input) || is_daemon_ending(daemon_status)) && !state_->is_stop_requested) {
    log_daemon_crash(log_descriptor, state_->daemon_id);
  }
  _exit(0);
}

void CrashWatchdog::kill_writing_ranks() const {
  kill_processes(state_->writable_handles, may_still_be_rank);
}

void CrashWatchdog::kill_reading_ranks() const {
  kill_processes(state_->read_only_handles, [this](pid_t process_id) {
    return is_reading_rank(process_id, state_->mount_device);
  });
}

// `device` is non-blocking. `input` hangs up when the daemon's last thread has exited.
void CrashWatchdog::fail_requests_until_exit(int device, int input) const {
  std::array events = {pollfd{.fd = input}, pollfd{.fd = device, .events = POLLIN}};
  std::vector<char> buffer;
  while (poll(events.data(), events.size(), kSlotScanIntervalMs) < 0 || events[0].revents == 0) {
    for (const RequestSlot& slot : state_->slots) fail_request(device, slot.header);
    buffer.resize(kRequestBufferSize);
    fuse_in_header header{};
    if (read(device, buffer.data(), buffer.size()) > 0) {
      std::memcpy(&header, buffer.data(), sizeof(header));
      fail_request(device, header);
    } else if (errno == ENODEV) {
      return;  // The connection has ended.
    }
  }
}

}  // namespace leasefs::fuse
