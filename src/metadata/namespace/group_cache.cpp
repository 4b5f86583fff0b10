#include "metadata/namespace/group_cache.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/background.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kLookupTimeout = 1s;
constexpr Duration kLookupRetryDelay = 1s;

}  // namespace

Task<Status> GroupCache::assign_groups(pb::Credentials& credentials) {
  const uint32_t user_id = credentials.user_id();
  const LocalTime now = term_.runtime.get_time();
  Entry& entry = entries_.try_emplace(user_id, term_.runtime).first->second;
  if (!entry.lookup_deadline && (!entry.expiry || now >= *entry.expiry)) {
    entry.group_ids = make_error(ErrorCode::kTimeout, "no reply");
    entry.lookup_deadline = now + kLookupTimeout;
    scope_.spawn(refresh_entry(user_id, entry));
  }
  if (entry.lookup_deadline && now < *entry.lookup_deadline) {
    co_await entry.lookup_finished.wait(*entry.lookup_deadline - now);
  }
  if (!entry.group_ids) {
    co_return make_error(ErrorCode::kRetryLater, "{} cannot look up the groups of user {}: {}",
                         term_.options.name, user_id, entry.group_ids.error().message);
  }
  std::vector<uint32_t> group_ids = *entry.group_ids;
  if (!credentials.group_ids().empty()) {
    const auto primary = std::ranges::find(group_ids, credentials.group_ids(0));
    if (primary != group_ids.end()) std::iter_swap(group_ids.begin(), primary);
  }
  credentials.mutable_group_ids()->Assign(group_ids.begin(), group_ids.end());
  co_return {};
}

Task<> GroupCache::refresh_entry(uint32_t user_id, Entry& entry) {
  const auto permit = co_await lookup_mutex_.acquire();
  const auto result = std::make_shared<Result<std::vector<uint32_t>>>();
  co_await run_in_background(term_.runtime,
                             [result, user_id, look_up_groups = term_.options.look_up_groups] {
                               if (look_up_groups) *result = look_up_groups(user_id);
                             });
  if (!*result) {
    spdlog::warn("cannot look up the groups of user {}: {}", user_id, result->error().message);
  } else if (!std::exchange(entry.has_answer, true) && (*result)->empty()) {
    spdlog::warn("user {} is not in this machine's user database, and so is in no group", user_id);
  }
  entry.expiry = term_.runtime.get_time() + (*result ? kEntryLifetime : kLookupRetryDelay);
  entry.group_ids = std::move(*result);
  entry.lookup_deadline.reset();
  entry.lookup_finished.notify_all();
}

}  // namespace leasefs::metadata
