// Starting and identifying local processes. The first element of a command is looked up in PATH.
#pragma once

#include <sys/wait.h>
#include <unistd.h>

#include <vector>

#include "system/files.h"

namespace leasefs::system {

// Killed when this object is destroyed, or when the thread that started it exits.
class ChildProcess {
 public:
  // The descriptor `output` becomes its standard output.
  static Result<ChildProcess> start(const std::vector<std::string>& command,
                                    int output = STDOUT_FILENO);
  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ~ChildProcess();

  [[nodiscard]] pid_t get_pid() const { return pid_; }
  bool has_exited();
  // Valid once has_exited() has returned true.
  [[nodiscard]] bool was_killed() const { return WIFSIGNALED(wait_status_); }
  void send_signal(int signal_number) const;

 private:
  explicit ChildProcess(pid_t pid) : pid_(pid) {}

  pid_t pid_;  // 0 once reaped.
  int wait_status_ = 0;
};

// Runs `command` and returns its standard output.
Result<std::string> read_command_output(const std::vector<std::string>& command);

// Starts `command` in its own session, with its output appended to `log_path`.
Result<pid_t> start_daemon(const std::vector<std::string>& command,
                           const std::filesystem::path& log_path);

// Gives a daemon that has just been started about ten times the default share of a busy processor.
// Has no effect without the privilege to lower nice values.
void raise_daemon_priority(pid_t pid);

// Returns only on an error.
Status replace_process(const std::vector<std::string>& command);

// Returns text that no other process has, even with the same `pid` or after a reboot. Fails with
// kNotFound once all threads of the process have exited, even if it has not been reaped.
Result<std::string> get_process_identity(pid_t pid);

std::filesystem::path get_program_path();

}  // namespace leasefs::system
