#include "etcd/member/database_check.h"

#include <spdlog/spdlog.h>

#include <map>
#include <thread>

namespace leasefs::etcd {
namespace {

constexpr Duration kCheckStatusTimeout = 1s;
constexpr Duration kHashTimeout = 60s;
// In a start of the whole cluster, the last member is serving by then.
constexpr Duration kVerdictTimeout = 20s;
constexpr Duration kCheckRetryDelay = 100ms;

template <typename M>
Task<Result<typename M::Reply>> call_member(EtcdClient& client, size_t index,
                                            typename M::Request request, Duration timeout) {
  co_return co_await client.call_member<M>(index, request, timeout);
}

// The leader comes last, because hashing delays the member's replies to the metadata servers.
std::vector<size_t> list_answering_members(EtcdClient& client) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < client.get_addresses().size(); ++index) {
    const auto status = client.get_runtime().run_task(
        call_member<api::GetStatus>(client, index, {}, kCheckStatusTimeout));
    if (!status) continue;
    const bool is_leader = status->leader_id() == status->header().member_id();
    indexes.insert(is_leader ? indexes.end() : indexes.begin(), index);
  }
  return indexes;
}

// The read is linearizable, so the member has applied every entry that preceded the call.
std::optional<int64_t> read_revision(EtcdClient& client, size_t index) {
  api::GetRange::Request request;
  request.set_key("revision");  // Any key serves.
  const auto reply = client.get_runtime().run_task(
      call_member<api::GetRange>(client, index, request, kCheckStatusTimeout));
  return reply ? std::optional(reply->header().revision()) : std::nullopt;
}

// A damaged value can fail the conditions of later transactions. The member then falls behind in
// revisions, and after a compaction the others cannot hash its revision.
bool has_diverged_revision(EtcdClient& own_client, EtcdClient& peers) {
  const size_t member_count = peers.get_addresses().size() + 1;
  size_t differing_count = 0;
  for (const size_t index : list_answering_members(peers)) {
    const auto before = read_revision(own_client, 0);
    const auto revision = read_revision(peers, index);
    const auto after = read_revision(own_client, 0);
    if (before && revision && after && (*revision < *before || *revision > *after)) {
      ++differing_count;
    }
  }
  return 2 * differing_count > member_count;
}

// Returns nullopt if there is no verdict yet.
std::optional<bool> compare_hashes(EtcdClient& own_client, EtcdClient& peers) {
  RealRuntime& runtime = own_client.get_runtime();
  const auto status =
      runtime.run_task(call_member<api::GetStatus>(own_client, 0, {}, kCheckStatusTimeout));
  if (!status) return std::nullopt;
  api::HashKeys::Request request;
  request.set_revision(status->header().revision());
  const auto own_hash =
      runtime.run_task(call_member<api::HashKeys>(own_client, 0, request, kHashTimeout));
  if (!own_hash) return std::nullopt;

  const size_t member_count = peers.get_addresses().size() + 1;
  std::map<uint32_t, size_t> peer_counts;  // By hash.
  for (const size_t index : list_answering_members(peers)) {
    const auto hash =
        runtime.run_task(call_member<api::HashKeys>(peers, index, request, kHashTimeout));
    if (!hash || hash->compact_revision() != own_hash->compact_revision()) continue;
    if (hash->hash() == own_hash->hash()) return false;
    if (2 * ++peer_counts[hash->hash()] > member_count) return true;
  }
  return std::nullopt;
}

}  // namespace

bool is_database_damaged(EtcdClient& own_client, EtcdClient& peers) {
  const Runtime& runtime = own_client.get_runtime();
  const LocalTime deadline = runtime.get_time() + kVerdictTimeout;
  while (runtime.get_time() < deadline) {
    if (const std::optional<bool> is_damaged = compare_hashes(own_client, peers)) {
      return *is_damaged;
    }
    if (has_diverged_revision(own_client, peers)) return true;
    std::this_thread::sleep_for(kCheckRetryDelay);
  }
  spdlog::warn("no other etcd member has confirmed the content of this member's database");
  return false;
}

}  // namespace leasefs::etcd
