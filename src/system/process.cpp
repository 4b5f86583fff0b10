#include "system/process.h"

#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <spawn.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <fstream>

namespace leasefs::system {
namespace {

std::vector<char*> build_argument_vector(const std::vector<std::string>& command) {
  std::vector<char*> arguments;
  arguments.reserve(command.size() + 1);
  for (const std::string& argument : command) {
    arguments.push_back(const_cast<char*>(argument.c_str()));
  }
  arguments.push_back(nullptr);
  return arguments;
}

}  // namespace

// posix_spawn cannot set the parent-death signal. A failed exec is reported through a pipe.
Result<ChildProcess> ChildProcess::start(const std::vector<std::string>& command, int output) {
  std::vector<char*> arguments = build_argument_vector(command);
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  FileDescriptor read_end(ends[0]);
  pid_t parent_pid = getpid();
  pid_t pid = fork();
  int error_number = errno;
  if (pid == 0) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(output, STDOUT_FILENO);
    if (getppid() == parent_pid) execvp(arguments[0], arguments.data());
    std::ignore = write(ends[1], &errno, sizeof(errno));
    _exit(EXIT_FAILURE);
  }
  close(ends[1]);
  if (pid < 0) return make_system_error(error_number, "fork");
  ChildProcess child(pid);
  if (read(read_end.get_number(), &error_number, sizeof(error_number)) <= 0) return child;
  return make_system_error(error_number, "cannot run " + command[0]);
}

ChildProcess::~ChildProcess() {
  if (pid_ == 0) return;
  kill(pid_, SIGKILL);
  waitpid(pid_, nullptr, 0);
}

bool ChildProcess::has_exited() {
  if (pid_ != 0 && waitpid(pid_, &wait_status_, WNOHANG) != 0) pid_ = 0;
  return pid_ == 0;
}

void ChildProcess::send_signal(int signal_number) const {
  if (pid_ != 0) kill(pid_, signal_number);
}

Result<std::string> read_command_output(const std::vector<std::string>& command) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return make_system_error(errno, "pipe2");
  const FileDescriptor read_end(ends[0]);
  const Result<ChildProcess> child = ChildProcess::start(command, ends[1]);
  close(ends[1]);
  if (!child) return tl::unexpected(child.error());
  std::string output;
  for (std::array<char, 4096> chunk{};;) {
    const ssize_t size = TEMP_FAILURE_RETRY(read(ends[0], chunk.data(), chunk.size()));
    if (size < 0) return make_system_error(errno, "read the output of " + command[0]);
    if (size == 0) return output;
    output.append(chunk.data(), size);
  }
}

Result<pid_t> start_daemon(const std::vector<std::string>& command,
                           const std::filesystem::path& log_path) {
  ASSIGN_OR_RETURN(FileDescriptor log,
                   FileDescriptor::open_file(log_path, O_WRONLY | O_CREAT | O_APPEND));
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_adddup2(&actions, log.get_number(), STDOUT_FILENO);
  posix_spawn_file_actions_adddup2(&actions, log.get_number(), STDERR_FILENO);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  posix_spawnattr_setsigmask(&attributes, &no_signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> arguments = build_argument_vector(command);
  pid_t pid = 0;
  int error_number =
      posix_spawnp(&pid, arguments[0], &actions, &attributes, arguments.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number != 0) return make_system_error(error_number, "cannot run " + command[0]);
  return pid;
}

void raise_daemon_priority(pid_t pid) {
  constexpr int kNiceValue = -10;
  setpriority(PRIO_PROCESS, pid, kNiceValue);
  // If the kernel groups processes by session, only the group's value counts. See sched(7).
  std::ofstream(fmt::format("/proc/{}/autogroup", pid)) << kNiceValue;
}

Status replace_process(const std::vector<std::string>& command) {
  execvp(command[0].c_str(), build_argument_vector(command).data());
  return make_system_error(errno, "cannot run " + command[0]);
}

Result<std::string> get_process_identity(pid_t pid) {
  // Indexes into the fields of proc_pid_stat(5) that follow the command name.
  constexpr size_t kState = 0;
  constexpr size_t kThreadCount = 17;
  constexpr size_t kStartTime = 19;
  std::string line = read_file(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::vector<std::string> fields =
      absl::StrSplit(line.substr(line.rfind(')') + 1), ' ', absl::SkipEmpty());
  if (fields.size() <= kStartTime || (fields[kState] == "Z" && fields[kThreadCount] == "1")) {
    return make_error(ErrorCode::kNotFound, "process {} is not running", pid);
  }
  return fmt::format("{} {} {}", pid, fields[kStartTime],
                     read_file("/proc/sys/kernel/random/boot_id").value_or(""));
}

std::filesystem::path get_program_path() {
  return std::filesystem::read_symlink("/proc/self/exe");
}

}  // namespace leasefs::system
