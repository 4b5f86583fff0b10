#include "etcd/store/quota_monitor.h"

#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include "common/background.h"
#include "etcd/store/http_queries.h"
#include "etcd/store/keys.h"
#include "etcd/store/spare_keys.h"
#include "etcd/store/transaction.h"
#include "etcd/store/trimming.h"

namespace leasefs::etcd {
namespace {

constexpr Duration kQuotaPollInterval = 1s;
constexpr Duration kStatusTimeout = 1s;
constexpr Duration kQuotaLifetime = 1min;
constexpr Duration kCleanupInterval = 10s;
constexpr Duration kDefragmentTimeout = 10min;
constexpr Duration kForcedDefragmentDelay = 5s;
constexpr int kDefragmentPauseFactor = 10;
constexpr Duration kLogInterval = 10s;
// The alarm is cleared once this fraction of the quota is free.
constexpr uint64_t kMinFreeDivisor = 16;

}  // namespace

QuotaMonitor::QuotaMonitor(EtcdClient& client)
    : client_(client), members_(client.get_addresses().size()) {}

Task<> QuotaMonitor::run() {
  Runtime& runtime = client_.get_runtime();
  LocalTime next_cleanup_time;
  LocalTime next_log_time;
  bool has_spare_keys = false;
  while (true) {
    co_await poll_members();
    Status status;
    has_spare_keys = !has_space_alarm() && (has_spare_keys || co_await create_spare_keys(client_));
    if (has_space_alarm()) {
      const bool should_log = runtime.get_time() >= next_log_time;
      if (should_log) {
        next_log_time = runtime.get_time() + kLogInterval;
        spdlog::error("etcd has reached its quota of {} (alarm NOSPACE); freeing space",
                      format_size(usage_.get_max_bytes()));
      }
      status = co_await recover_from_alarm();
      if (!status && should_log) spdlog::error("etcd is still full: {}", status.error().message);
    } else if (usage_.used_bytes > usage_.capacity_bytes / 2 &&
               runtime.get_time() >= next_cleanup_time) {
      status = co_await erase_unneeded_keys();
      if (!status) spdlog::warn("cannot free space in etcd: {}", status.error().message);
      next_cleanup_time = runtime.get_time() + kCleanupInterval;
    }
    co_await sleep_for(runtime, kQuotaPollInterval);
  }
}

Task<> QuotaMonitor::poll_members() {
  std::vector<Future<Result<api::GetStatus::Reply>>> replies;
  replies.reserve(members_.size());
  for (size_t index = 0; index < members_.size(); ++index) {
    replies.push_back(client_.call_member<api::GetStatus>(index, {}, kStatusTimeout));
  }
  std::optional<uint64_t> used_bytes;
  std::optional<uint64_t> quota_bytes;
  for (size_t index = 0; index < members_.size(); ++index) {
    Member& member = members_[index];
    Result<api::GetStatus::Reply> reply = co_await replies[index];
    member.status.reset();
    if (!reply) {
      member.next_query_time = {};  // It may return with another quota.
      continue;
    }
    used_bytes = std::max<uint64_t>(used_bytes.value_or(0), reply->used_database_size());
    member.status = std::move(*reply);
    if (has_space_alarm() || client_.get_runtime().get_time() >= member.next_query_time) {
      co_await refresh_quota(index);
    }
    if (member.quota_bytes && (!quota_bytes || member.quota_bytes < quota_bytes)) {
      quota_bytes = member.quota_bytes;
    }
  }
  if (!has_space_alarm()) {
    for (Member& member : members_) member.forced_defragment_time.reset();
  }
  usage_ = {quota_bytes.value_or(usage_.get_max_bytes()) / journal::kStoreReserveFactor,
            used_bytes.value_or(usage_.used_bytes)};
  // etcd reports what the recovery from an alarm has freed only after later writes.
  if (has_space_alarm()) used_byte_samples_.fill(0);
  used_byte_samples_.at(poll_count_++ % used_byte_samples_.size()) = usage_.used_bytes;
  usage_.recent_bytes = usage_.used_bytes - std::ranges::min(used_byte_samples_);
}

Task<> QuotaMonitor::refresh_quota(size_t member_index) {
  const auto quota = std::make_shared<Result<uint64_t>>();
  co_await run_in_background(
      client_.get_runtime(),
      [quota, address = client_.get_addresses()[member_index],
       credentials = client_.get_credentials()] { *quota = query_quota(address, credentials); });
  Member& member = members_[member_index];
  member.next_query_time =
      client_.get_runtime().get_time() + (*quota ? kQuotaLifetime : kCleanupInterval);
  if (*quota) {
    member.quota_bytes = **quota;
  } else {
    spdlog::warn("cannot learn etcd's quota: {}", quota->error().message);
  }
}

bool QuotaMonitor::has_space_alarm() const {
  return std::ranges::any_of(members_, [](const Member& member) {
    return member.status && std::ranges::any_of(member.status->errors(), [](const auto& error) {
             return absl::StrContains(error, "NOSPACE");
           });
  });
}

// Deletes every entry that the snapshot includes, so a standby that lags behind it must load it.
// Under the alarm no upload can finish, so its chunks are deleted too. Each step is tried, because
// an earlier one may need the space that a later one frees.
Task<Status> QuotaMonitor::erase_unneeded_keys() {
  api::GetRange::Request request;
  request.set_key(kManifestKey);
  CO_ASSIGN_OR_RETURN(const auto reply, co_await client_.call<api::GetRange>(request));
  const api::KeyValue pair = reply.pairs().empty() ? api::KeyValue() : reply.pairs(0);
  CO_ASSIGN_OR_RETURN(const Manifest manifest, parse_manifest(pair));
  const api::Comparison is_current = has_revision(kManifestKey, pair.mod_revision());
  Status status = co_await trim_entries(client_, manifest.index());
  if (status) status = co_await erase_chunks(client_, 0, manifest.index(), is_current);
  if (status && has_space_alarm()) {
    TransactionRequest erase{
        .conditions = {is_current},
        .on_success = {make_erase(kUploadKey), make_erase(get_chunk_key(manifest.index() + 1, 0),
                                                          get_chunk_key(UINT64_MAX, 0))}};
    status = (co_await run_transaction(client_, erase)).map([](const auto& /*outcome*/) {});
  }
  if (status && has_space_alarm()) status = co_await erase_spare_key(client_);
  // It fails if there is no new revision.
  std::ignore = co_await compact_revisions(client_);
  co_return status;
}

// One round. Compaction proceeds in the background, so the recovery may take several.
Task<Status> QuotaMonitor::recover_from_alarm() {
  const Status erase_status = co_await erase_unneeded_keys();
  CO_RETURN_IF_ERROR(co_await defragment_members());
  co_await poll_members();
  if (!has_space_alarm()) co_return {};
  for (const Member& member : members_) {
    if (!is_full(member)) continue;
    co_return make_error(
        ErrorCode::kNoSpace,
        "its database has {} of {}; if this persists, restart each member with a higher `quota`",
        format_size(member.status->database_size()), format_size(get_quota(member)));
  }
  CO_RETURN_IF_ERROR(erase_status);
  co_return co_await clear_space_alarms();
}

bool QuotaMonitor::is_full(const Member& member) const {
  const uint64_t quota_bytes = get_quota(member);
  return member.status && std::cmp_greater(member.status->database_size(),
                                           quota_bytes - quota_bytes / kMinFreeDivisor);
}

// The quota applies to the size of the file, which only a defragmentation lowers. etcd reports the
// pages of a compaction as free only after later writes, and under the alarm there may be none.
Task<Status> QuotaMonitor::defragment_members() {
  for (size_t index = 0; index < members_.size(); ++index) {
    co_await poll_members();
    Member& member = members_[index];
    const auto& status = member.status;
    if (!has_space_alarm() || !status) continue;
    const uint64_t free_bytes = status->database_size() - status->used_database_size();
    const LocalTime start_time = client_.get_runtime().get_time();
    if (!member.forced_defragment_time)
      member.forced_defragment_time = start_time + kForcedDefragmentDelay;
    const bool is_forced = is_full(member) && start_time >= *member.forced_defragment_time;
    if (!is_forced && free_bytes < usage_.capacity_bytes / kMinFreeDivisor / 2) continue;
    // Before 3.4.38, 3.5.23 and 3.6.5, a snapshot from the leader corrupts a database that is being
    // defragmented. A member that answers a linearizable read has caught up, and needs none.
    api::GetRange::Request read;
    read.set_key(kHeadKey);
    if (!co_await client_.call_member<api::GetRange>(index, read, kStatusTimeout)) continue;
    CO_RETURN_IF_ERROR(
        co_await client_.call_member<api::Defragment>(index, {}, kDefragmentTimeout));
    // A member serves nothing meanwhile, and an operator may need it to delete keys.
    const LocalTime end_time = client_.get_runtime().get_time();
    member.forced_defragment_time =
        end_time + kForcedDefragmentDelay + kDefragmentPauseFactor * (end_time - start_time);
  }
  co_return {};
}

Task<Status> QuotaMonitor::clear_space_alarms() {
  CO_ASSIGN_OR_RETURN(const auto reply, co_await client_.call<api::Alarm>({}));
  for (const api::Alarm::Entry& alarm : reply.alarms()) {
    if (alarm.type() != api::Alarm::NO_SPACE) continue;
    api::Alarm::Request request;
    request.set_action(api::Alarm::CLEAR);
    request.set_member_id(alarm.member_id());
    request.set_type(alarm.type());
    CO_RETURN_IF_ERROR(co_await client_.call<api::Alarm>(request));
  }
  spdlog::warn("cleared etcd's alarm NOSPACE; {} of {} are in use", format_size(usage_.used_bytes),
               format_size(usage_.get_max_bytes()));
  co_return {};
}

}  // namespace leasefs::etcd
