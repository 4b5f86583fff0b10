#include "fuse/process/process_inspection.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <sys/sysmacros.h>
#include <sys/wait.h>

#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>
#include <string>

#include "fuse/process/process_state.h"
#include "fuse/process/thread_status.h"

namespace leasefs::fuse {
namespace {

template <int... signal_numbers>
constexpr uint64_t kSignalMask = ((uint64_t{1} << (signal_numbers - 1)) | ...);

constexpr uint64_t kNonTerminatingSignals =
    kSignalMask<SIGCHLD, SIGCONT, SIGSTOP, SIGTSTP, SIGTTIN, SIGTTOU, SIGURG, SIGWINCH>;
constexpr uint64_t kTerminationRequests = kSignalMask<SIGINT, SIGTERM, SIGHUP, SIGQUIT>;

uint64_t parse_number(const std::string& text) {
  return std::strtoull(text.c_str(), nullptr, 10);
}

// Returns the status for wait(), or 0 if it is hidden. For exiting threads only: the file waits for
// an exec(), which may itself wait for the mount.
int read_exit_status(pid_t thread_id) {
  constexpr int kExitCodeField = 52;
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/stat", thread_id));
  std::string text;
  std::getline(file, text, '\0');
  std::istringstream fields(text.substr(text.rfind(')') + 1));  // It ends the second field.
  std::string field;
  for (int number = 3; number <= kExitCodeField; ++number) fields >> field;
  return fields ? static_cast<int>(parse_number(field)) : 0;
}

// `directory` lists the descriptors of a process. Returns nothing if the caller may not read it.
template <typename Predicate>
std::optional<bool> has_matching_descriptor(const std::filesystem::path& directory,
                                            Predicate matches) {
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; entry != end;
       entry.increment(error)) {
    const Result<FileIdentity> identity = get_cached_identity(entry->path().c_str());
    if (identity && matches(*identity)) return true;
  }
  if (error == std::errc::permission_denied) return std::nullopt;
  return false;
}

std::optional<bool> has_descriptor(const std::filesystem::path& directory, FileIdentity file) {
  return has_matching_descriptor(directory, [&](FileIdentity other) { return other == file; });
}

}  // namespace

std::optional<SignalState> get_signal_state(pid_t thread_id) {
  const ThreadStatus thread = ThreadStatus::read_thread(thread_id);
  if (thread.is_empty()) return std::nullopt;
  const auto get_mask = [&](const char* name) { return thread.get_number(name, 16); };
  // A thread without memory is closing its files. It handles no more signals.
  if (thread.get_text("VmSize").empty()) {
    const int status = read_exit_status(thread_id);
    if (WIFSIGNALED(status) || (get_mask("ShdPnd") & kSignalMask<SIGKILL>) != 0)
      return SignalState::kKilled;
    return status != 0 ? SignalState::kFailing : SignalState::kSucceeding;
  }
  const uint64_t pending =
      (get_mask("SigPnd") | get_mask("ShdPnd")) & ~get_mask("SigBlk") & ~get_mask("SigIgn");
  if ((pending & ~get_mask("SigCgt") & ~kNonTerminatingSignals) != 0) return SignalState::kKilled;
  return (pending & kTerminationRequests) != 0 ? SignalState::kTerminationRequest
                                               : SignalState::kNone;
}

std::optional<std::string> read_environment_variable(pid_t thread_id, std::string_view name) {
  const std::string prefix = fmt::format("{}=", name);
  std::ifstream file(fmt::format("/proc/{}/environ", thread_id));
  for (std::string variable; std::getline(file, variable, '\0');) {
    if (variable.starts_with(prefix)) return variable.substr(prefix.size());
  }
  return std::nullopt;
}

bool can_inspect_process(pid_t thread_id) {
  return std::ifstream(fmt::format("/proc/{}/environ", thread_id)).is_open();
}

bool is_mpi_rank(pid_t thread_id) {
  return read_environment_variable(thread_id, "PMIX_RANK") ||
         read_environment_variable(thread_id, "PMI_RANK");
}

bool is_call_on_leased_file(pid_t thread_id) {
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call || call->number == kNoSystemCall) return false;
  std::ifstream file(fmt::format("/proc/{0}/task/{0}/fdinfo/{1}", thread_id,
                                 static_cast<int>(call->arguments[0])));
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with("lock:") && line.find(" LEASE ") != std::string::npos) return true;
  }
  return false;
}

pid_t get_process_id(pid_t thread_id) {
  if (is_thread_of_process(thread_id, thread_id)) return thread_id;
  return static_cast<pid_t>(ThreadStatus::read_thread(thread_id).get_number("Tgid"));
}

bool has_process_exited(pid_t process_id) {
  const ThreadStatus status = ThreadStatus::read_thread(process_id);
  return status.is_empty() || status.is_zombie();
}

bool has_descriptor_on_device(pid_t process_id, dev_t device) {
  return has_matching_descriptor(fmt::format("/proc/{}/fd", process_id),
                                 [&](FileIdentity file) { return file.device == device; })
      .value_or(false);
}

std::vector<pid_t> list_ancestry(pid_t thread_id) {
  std::vector<pid_t> process_ids;
  for (ThreadStatus status = ThreadStatus::read_thread(thread_id); !status.is_empty();
       status = ThreadStatus::read_thread(static_cast<pid_t>(status.get_number("PPid")))) {
    process_ids.push_back(static_cast<pid_t>(status.get_number("Tgid")));
  }
  return process_ids;
}

Result<FileIdentity> get_cached_identity(const char* path) {
  struct statx status{};
  if (statx(AT_FDCWD, path, AT_STATX_DONT_SYNC, STATX_INO, &status) != 0)
    return make_system_error(errno, path);
  return FileIdentity{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

ProcessReference::ProcessReference(pid_t process_id)
    : directory_(open(fmt::format("/proc/{}", process_id).c_str(), O_PATH | O_CLOEXEC)) {}

bool ProcessReference::may_have_open(dev_t device, uint64_t inode_number) const {
  return has_descriptor(fmt::format("/proc/self/fd/{}/fd", directory_.get_number()),
                        {device, inode_number})
      .value_or(true);
}

std::vector<pid_t> list_processes_with_open_file(dev_t device, uint64_t inode_number) {
  std::vector<pid_t> process_ids;
  std::error_code error;
  for (std::filesystem::directory_iterator entry("/proc", error), end; entry != end;
       entry.increment(error)) {
    const auto process_id = static_cast<pid_t>(parse_number(entry->path().filename()));
    if (process_id > 0 &&
        has_descriptor(entry->path() / "fd", {device, inode_number}).value_or(false)) {
      process_ids.push_back(process_id);
    }
  }
  return process_ids;
}

}  // namespace leasefs::fuse
