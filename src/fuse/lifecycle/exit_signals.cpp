#include "fuse/lifecycle/exit_signals.h"

#include <fmt/format.h>

#include <array>
#include <atomic>
#include <csignal>
#include <cstring>

namespace leasefs::fuse {
namespace {

constexpr std::array kExitSignals = {SIGHUP, SIGINT, SIGTERM};

std::atomic<fuse_session*> signaled_session;
std::atomic<int> exit_signal_number;
std::atomic<pid_t> exit_signal_sender_id;  // 0 for the kernel or another PID namespace.

void handle_exit_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  exit_signal_sender_id = info->si_pid;
  exit_signal_number = signal_number;
  fuse_session_exit(signaled_session);
}

void set_action_unless_ignored(const struct sigaction& action) {
  for (const int signal_number : kExitSignals) {
    struct sigaction previous{};
    sigaction(signal_number, nullptr, &previous);
    if (previous.sa_handler != SIG_IGN) sigaction(signal_number, &action, nullptr);
  }
}

}  // namespace

void install_exit_signal_handlers(fuse_session* session) {
  signaled_session = session;
  struct sigaction action{};
  action.sa_sigaction = handle_exit_signal;
  action.sa_flags = SA_SIGINFO;
  set_action_unless_ignored(action);
}

void remove_exit_signal_handlers() {
  struct sigaction action{};
  action.sa_handler = SIG_DFL;
  set_action_unless_ignored(action);
}

std::string describe_exit_cause() {
  if (exit_signal_number == 0) return "it was unmounted, or its FUSE connection was aborted";
  const pid_t sender_id = exit_signal_sender_id;
  return fmt::format("it received SIG{} from {}", sigabbrev_np(exit_signal_number),
                     sender_id != 0 ? fmt::format("process {}", sender_id)
                                    : "the kernel or another PID namespace");
}

}  // namespace leasefs::fuse
