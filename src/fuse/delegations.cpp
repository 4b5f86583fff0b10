#include "fuse/delegations.h"

#include <poll.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "fuse/open_files.h"
#include "system/files.h"

namespace leasefs::fuse {
namespace {

using Clock = std::chrono::steady_clock;

// Longer than the default operation_timeout, after which a running process replies by itself.
constexpr Duration kCommitTimeout = 150s;
// A stopped process must not block `ls -l` for long.
constexpr Duration kQueryTimeout = 1s;
constexpr size_t kMaxDelegationCount = 4096;  // For one file.

constexpr std::chrono::milliseconds kExitCheckInterval = 10ms;

// A killed process waits for the replies to its FLUSH requests before the kernel releases its
// sockets, so they still accept connections. Its threads have given up their memory by then.
bool is_running(const Delegation& delegation) {
  std::ifstream statistics(
      fmt::format("/proc/{}/task/{}/statm", delegation.process_id, delegation.id.server_thread_id));
  uint64_t page_count = 0;
  statistics >> page_count;
  return page_count > 0;
}

// Fails with kNotFound if the process has closed its socket, which it does after its last commit.
Result<system::FileDescriptor> send_command(const Delegation& delegation, DelegationAction action) {
  system::FileDescriptor connection(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (connection.get_number() < 0) return make_system_error(errno, "socket");
  const int number = connection.get_number();
  const sockaddr_un address = make_delegation_address(delegation.id.socket_token);
  const bool is_connected =
      connect(number, reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
  if (!is_connected && errno != ECONNREFUSED) return make_system_error(errno, "connect");
  const DelegationCommand command{delegation.id.sequence, action};
  if (!is_connected ||
      get_peer_credentials(number).value_or(ucred{}).pid != delegation.process_id ||
      send(number, &command, sizeof(command), MSG_NOSIGNAL) < 0) {
    return make_error(ErrorCode::kNotFound, "process {} has exited", delegation.process_id);
  }
  return connection;
}

Result<DelegationReply> receive_reply(const Delegation& delegation,
                                      const system::FileDescriptor& connection,
                                      Clock::time_point deadline) {
  pollfd event{.fd = connection.get_number(), .events = POLLIN};
  while (poll(&event, 1, kExitCheckInterval.count()) <= 0) {
    // A process that exits normally closes its socket first.
    if (!is_running(delegation) && poll(&event, 1, 0) <= 0) {
      return make_error(ErrorCode::kDataLost, "it was killed");
    }
    if (Clock::now() >= deadline) return make_error(ErrorCode::kTimeout, "it does not answer");
  }
  DelegationReply reply;
  if (recv(event.fd, &reply, sizeof(reply), 0) != sizeof(reply)) {
    return make_error(ErrorCode::kNotFound, "a preloaded process has exited");
  }
  return reply;
}

std::vector<Result<DelegationReply>> run_command(const std::vector<Delegation>& delegations,
                                                 DelegationAction action, Duration timeout) {
  std::vector<Result<system::FileDescriptor>> connections;
  connections.reserve(delegations.size());
  for (const Delegation& delegation : delegations) {
    connections.push_back(send_command(delegation, action));
  }
  const Clock::time_point deadline = Clock::now() + timeout;
  std::vector<Result<DelegationReply>> replies;
  replies.reserve(delegations.size());
  for (size_t index = 0; index < delegations.size(); ++index) {
    const Result<system::FileDescriptor>& connection = connections[index];
    replies.push_back(connection ? receive_reply(delegations[index], *connection, deadline)
                                 : tl::unexpected(connection.error()));
  }
  return replies;
}

Status commit_delegations(const std::vector<Delegation>& delegations, DelegationAction action) {
  const auto replies = run_command(delegations, action, kCommitTimeout);
  Status status;
  for (size_t index = 0; index < replies.size(); ++index) {
    const Result<DelegationReply>& reply = replies[index];
    if (!delegations[index].is_writable) continue;
    if (reply ? reply->has_lost_writes == 0 : has_error(reply, ErrorCode::kNotFound)) continue;
    delegations[index].handle->has_lost_writes = true;
    status = make_error(ErrorCode::kDataLost, "process {} did not commit its writes: {}",
                        delegations[index].process_id,
                        reply ? "the commit failed" : reply.error().message);
  }
  return status;
}

}  // namespace

bool Delegation::is_held_by(pid_t thread_id) const {
  return tgkill(process_id, thread_id, 0) == 0 || errno == EPERM;
}

Status Delegations::grant(Delegation delegation) {
  if (!is_running(delegation)) {
    return make_error(ErrorCode::kNotPermitted, "/proc does not show process {}",
                      delegation.process_id);
  }
  const std::scoped_lock lock(mutex_);
  if (is_disabled_ || (!delegation.is_writable && writer_count_ > 0) ||
      delegations_.size() >= kMaxDelegationCount) {
    return make_error(ErrorCode::kWouldBlock, "the file cannot be delegated now");
  }
  delegations_.push_back(std::move(delegation));
  return {};
}

void Delegations::disable() {
  {
    const std::scoped_lock lock(mutex_);
    is_disabled_ = true;
  }
  std::ignore = recall(select_all);
}

Status Delegations::sync(const Filter& filter) {
  return commit_delegations(select(filter), DelegationAction::kSync);
}

Status Delegations::recall(const Filter& filter) {
  const std::vector<Delegation> recalled = select(filter);
  const Status status = commit_delegations(recalled, DelegationAction::kRecall);
  const std::scoped_lock lock(mutex_);
  for (const Delegation& delegation : recalled) {
    if (delegation.is_writable) ++generation_;
    std::erase_if(delegations_, [&](const Delegation& other) { return other.id == delegation.id; });
  }
  return status;
}

std::optional<uint64_t> Delegations::get_uncommitted_end() {
  if (get_writer_generation() == 0) return std::nullopt;
  uint64_t end = 0;
  for (const auto& reply :
       run_command(select(select_writable), DelegationAction::kGetUncommittedEnd, kQueryTimeout)) {
    if (reply) end = std::max(end, std::min(reply->uncommitted_end, kMaxFileSize));
  }
  return end;
}

uint64_t Delegations::get_writer_generation() {
  const std::scoped_lock lock(mutex_);
  if (std::ranges::any_of(delegations_, select_writable)) ++generation_;
  return generation_;
}

std::vector<Delegation> Delegations::select(const Filter& filter) {
  const std::scoped_lock lock(mutex_);
  std::vector<Delegation> selected;
  std::ranges::copy_if(delegations_, std::back_inserter(selected), filter);
  return selected;
}

}  // namespace leasefs::fuse
