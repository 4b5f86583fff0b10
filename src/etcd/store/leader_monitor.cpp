#include "etcd/store/leader_monitor.h"

#include <spdlog/spdlog.h>

#include "common/background.h"

namespace leasefs::etcd {
namespace {

constexpr Duration kLeaderPollInterval = 500ms;
constexpr Duration kSlowAppendDuration = 100ms;
constexpr double kSlowSyncSeconds = 0.05;
constexpr double kSlowSyncFactor = 8;
constexpr Duration kMoveTimeout = 5s;
// A move drops the proposals in flight, which delays an append until its repetition.
constexpr Duration kMinMoveInterval = 10s;

}  // namespace

LeaderMonitor::LeaderMonitor(EtcdClient& client)
    : client_(client), members_(client.get_addresses().size()) {}

Task<Result<bool>> LeaderMonitor::measure_append(Task<Result<bool>> append) {
  const LocalTime start_time = client_.get_runtime().get_time();
  append_start_time_ = start_time;
  Result<bool> result = co_await std::move(append);
  if (append_start_time_ == start_time) append_start_time_.reset();
  longest_append_ = std::max(longest_append_, client_.get_runtime().get_time() - start_time);
  co_return result;
}

Task<> LeaderMonitor::run() {
  Runtime& runtime = client_.get_runtime();
  while (true) {
    co_await sleep_for(runtime, kLeaderPollInterval);
    const LocalTime now = runtime.get_time();
    const Duration append_duration =
        std::max(std::exchange(longest_append_, {}), now - append_start_time_.value_or(now));
    if (append_duration < kSlowAppendDuration) continue;
    for (size_t index = 0; index < members_.size(); ++index) co_await poll_member(index);
    if (co_await replace_slow_leader()) co_await sleep_for(runtime, kMinMoveInterval);
  }
}

Task<> LeaderMonitor::poll_member(size_t member_index) {
  Member& member = members_[member_index];
  member.status.reset();
  auto status = co_await client_.call_member<api::GetStatus>(member_index, {}, kLeaderPollInterval);
  if (!status || status->is_learner()) co_return;
  const auto totals = std::make_shared<Result<SyncTotals>>();
  co_await run_in_background(client_.get_runtime(),
                             [totals, address = client_.get_addresses()[member_index],
                              credentials = client_.get_credentials()] {
                               *totals = query_sync_totals(address, credentials);
                             });
  if (!*totals) co_return;
  member.status = std::move(*status);
  SyncTotals previous = std::exchange(member.totals, **totals);
  // A restart of the member resets both totals.
  if (member.totals.count < previous.count || member.totals.seconds < previous.seconds) {
    previous = {};
  }
  if (member.totals.count == previous.count) co_return;
  member.sync_seconds =
      (member.totals.seconds - previous.seconds) / (member.totals.count - previous.count);
}

Task<bool> LeaderMonitor::replace_slow_leader() {
  std::optional<size_t> leader_index;
  std::optional<size_t> fastest_index;
  for (size_t index = 0; index < members_.size(); ++index) {
    const Member& member = members_[index];
    if (!member.status || !member.sync_seconds) continue;
    if (member.status->leader_id() == member.status->header().member_id()) leader_index = index;
    if (!fastest_index || member.sync_seconds < members_[*fastest_index].sync_seconds) {
      fastest_index = index;
    }
  }
  if (!leader_index) co_return false;
  const double leader_seconds = *members_[*leader_index].sync_seconds;
  const Member& fastest = members_[*fastest_index];
  if (leader_seconds < std::max(kSlowSyncSeconds, kSlowSyncFactor * *fastest.sync_seconds)) {
    co_return false;
  }
  spdlog::warn(
      "the disk of etcd's leader at {} takes {:.3f} s per sync; moving the leadership to {}",
      client_.get_addresses()[*leader_index], leader_seconds,
      client_.get_addresses()[*fastest_index]);
  api::MoveLeader::Request request;
  request.set_target_id(fastest.status->header().member_id());
  const auto reply =
      co_await client_.call_member<api::MoveLeader>(*leader_index, request, kMoveTimeout);
  if (!reply) spdlog::warn("etcd's leadership has not moved: {}", reply.error().message);
  co_return reply.has_value();
}

}  // namespace leasefs::etcd
