#include "fuse/delegations.h"

#include <linux/sockios.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>

#include "common/combining_lock.h"
#include "fuse/open_files.h"
#include "fuse/process_state.h"
#include "system/files.h"

namespace leasefs::fuse {

using Clock = std::chrono::steady_clock;
using Connection = std::shared_ptr<const system::FileDescriptor>;

// Measures for how long a process has received no command. Thread-safe.
class StallDetector {
 public:
  void observe_command(Connection connection) {
    const std::scoped_lock lock(mutex_);
    if (is_command_unread()) return;
    connection_ = std::move(connection);
    send_time_ = Clock::now();
  }
  bool is_stalled_for(Duration duration) {
    const std::scoped_lock lock(mutex_);
    if (!is_command_unread()) connection_.reset();
    return connection_ && Clock::now() - send_time_ >= duration;
  }

 private:
  [[nodiscard]] bool is_command_unread() const {
    int unread_size = 0;
    return connection_ && ioctl(connection_->get_number(), SIOCOUTQ, &unread_size) == 0 &&
           unread_size > 0;
  }

  std::mutex mutex_;
  Connection connection_;  // Of the oldest command that may be unread.
  Clock::time_point send_time_;
};

namespace {

// Longer than the default operation_timeout, after which a running process replies by itself.
constexpr Duration kReplyTimeout = 150s;
// A stopped process must not block `ls -l` for long.
constexpr Duration kQueryStallTimeout = 1s;
constexpr size_t kMaxDelegationCount = 4096;  // For one file.
// Each conflict costs up to two commits, so a handle that keeps having them stays on FUSE.
constexpr size_t kMaxConflictCount = 3;

constexpr std::chrono::milliseconds kExitCheckInterval = 10ms;
constexpr Duration kProbeInterval = 1s;

bool is_running(const Delegation& delegation) {
  return is_thread_alive(delegation.process_id, delegation.id.server_thread_id);
}

// After a lease without a renewal, the process has no writes left to commit.
Status check_progress(const Delegation& delegation, DelegationAction action) {
  StallDetector& detector = *delegation.stall_detector;
  if (detector.is_stalled_for(delegation.lease_duration) ||
      (action == DelegationAction::kGetUncommittedEnd &&
       detector.is_stalled_for(kQueryStallTimeout) &&
       is_thread_stopped(delegation.process_id, delegation.id.server_thread_id))) {
    return make_error(ErrorCode::kTimeout, "it is stopped");
  }
  return {};
}

// Fails with kNotFound if the process has closed its socket, which it does after its last commit.
Result<Connection> send_command(const Delegation& delegation, DelegationAction action) {
  // A stopped process must find its recall when it continues. Other commands would only pile up.
  if (action != DelegationAction::kRecall) RETURN_IF_ERROR(check_progress(delegation, action));
  auto connection = std::make_shared<const system::FileDescriptor>(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  if (connection->get_number() < 0) return make_system_error(errno, "socket");
  const int number = connection->get_number();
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
  delegation.stall_detector->observe_command(connection);
  return connection;
}

// Returns nothing if no reply arrives within `timeout` but one may still follow.
std::optional<Result<DelegationReply>> receive_reply(const Delegation& delegation,
                                                     DelegationAction action,
                                                     const Result<Connection>& connection,
                                                     std::chrono::milliseconds timeout) {
  if (!connection) return tl::unexpected(connection.error());
  pollfd event{.fd = (*connection)->get_number(), .events = POLLIN};
  if (poll(&event, 1, static_cast<int>(timeout.count())) > 0) {
    DelegationReply reply;
    if (recv(event.fd, &reply, sizeof(reply), 0) == sizeof(reply)) return reply;
    return make_error(ErrorCode::kNotFound, "a preloaded process has exited");
  }
  // A process that exits normally closes its socket first.
  if (!is_running(delegation) && poll(&event, 1, 0) <= 0) {
    return make_error(ErrorCode::kDataLost, "it was killed");
  }
  const Status progress = check_progress(delegation, action);
  if (!progress) return tl::unexpected(progress.error());
  return std::nullopt;
}

std::vector<Result<DelegationReply>> run_command(const std::vector<Delegation>& delegations,
                                                 DelegationAction action) {
  if (delegations.empty()) return {};
  announce_blocking();
  std::map<size_t, Result<Connection>> pending;  // By index of the delegation.
  for (size_t index = 0; index < delegations.size(); ++index) {
    pending.emplace(index, send_command(delegations[index], action));
  }
  std::vector<Result<DelegationReply>> replies(delegations.size());
  const Clock::time_point deadline = Clock::now() + kReplyTimeout;
  Clock::time_point probe_time = Clock::now() + kProbeInterval;
  while (!pending.empty() && Clock::now() < deadline) {
    const bool must_probe = Clock::now() >= probe_time;
    if (must_probe) probe_time = Clock::now() + kProbeInterval;
    std::erase_if(pending, [&](const auto& entry) {
      const auto& [index, connection] = entry;
      // Detects a process that stops after it has received the command.
      if (must_probe)
        std::ignore = send_command(delegations[index], DelegationAction::kGetUncommittedEnd);
      const auto timeout = index == pending.begin()->first ? kExitCheckInterval : 0ms;
      auto reply = receive_reply(delegations[index], action, connection, timeout);
      if (reply) replies[index] = std::move(*reply);
      return reply.has_value();
    });
  }
  for (const auto& [index, connection] : pending) {
    replies[index] = make_error(ErrorCode::kTimeout, "it does not answer");
  }
  return replies;
}

Status commit_delegations(const std::vector<Delegation>& delegations, DelegationAction action) {
  const auto replies = run_command(delegations, action);
  Status status;
  for (size_t index = 0; index < replies.size(); ++index) {
    const Result<DelegationReply>& reply = replies[index];
    if (!delegations[index].is_writable) continue;
    if (reply ? reply->has_lost_writes == 0 : has_error(reply, ErrorCode::kNotFound)) continue;
    // The process repeats a loss in its reply to every later command, until it is recalled.
    if (action == DelegationAction::kRecall || !has_error(reply, ErrorCode::kTimeout)) {
      delegations[index].handle->has_lost_writes = true;
    }
    status = make_error(ErrorCode::kDataLost, "process {} did not commit its writes: {}",
                        delegations[index].process_id,
                        reply ? "the commit failed" : reply.error().message);
  }
  return status;
}

}  // namespace

bool Delegation::is_held_by(pid_t thread_id) const {
  return is_thread_of_process(thread_id, process_id);
}

Status Delegations::check_eligibility(const Handle& handle) const {
  if (is_disabled_ || handle.has_lost_writes || (!handle.is_writable && writer_count_ > 0) ||
      handle.delegation_conflict_count >= kMaxConflictCount) {
    return make_error(ErrorCode::kWouldBlock, "file {} cannot be delegated now", handle.file_id);
  }
  return {};
}

Status Delegations::grant(Delegation delegation, uint64_t committed_write_count) {
  if (!is_running(delegation)) {
    return make_error(ErrorCode::kNotPermitted, "/proc does not show process {}",
                      delegation.process_id);
  }
  const std::scoped_lock lock(mutex_);
  Handle& handle = *delegation.handle;
  RETURN_IF_ERROR(check_eligibility(handle));
  if (delegations_.size() >= kMaxDelegationCount) {
    return make_error(ErrorCode::kWouldBlock, "file {} has {} delegations", handle.file_id,
                      kMaxDelegationCount);
  }
  if (handle.is_writable && (handle.started_write_count != committed_write_count ||
                             std::ranges::any_of(delegations_, select_handle(handle)))) {
    ++handle.delegation_conflict_count;
    return make_error(ErrorCode::kWouldBlock, "the handle of file {} has another writer",
                      handle.file_id);
  }
  delegation.stall_detector = std::make_shared<StallDetector>();
  delegations_.push_back(std::move(delegation));
  return {};
}

void Delegations::recall_on_conflict(Handle& handle) {
  const Filter filter = select_handle(handle);
  if (select(filter).empty()) return;
  ++handle.delegation_conflict_count;
  std::ignore = recall(filter);  // A loss is recorded in `handle`.
}

void Delegations::disable() {
  is_disabled_ = true;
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
  if (advance_writer_generation() == 0) return std::nullopt;
  uint64_t end = 0;
  for (const auto& reply :
       run_command(select(select_writable), DelegationAction::kGetUncommittedEnd)) {
    if (reply) end = std::max(end, std::min(reply->uncommitted_end, kMaxFileSize));
  }
  return end;
}

uint64_t Delegations::advance_writer_generation() {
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
