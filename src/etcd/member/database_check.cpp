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
constexpr Duration kLeaderMoveTimeout = 10s;

template <typename M>
Task<Result<typename M::Reply>> call_member(EtcdClient& client, size_t index,
                                            typename M::Request request, Duration timeout) {
  co_return co_await client.call_member<M>(index, request, timeout);
}

Result<api::GetStatus::Reply> read_member_status(EtcdClient& client, size_t index) {
  return client.get_runtime().run_task(
      call_member<api::GetStatus>(client, index, {}, kCheckStatusTimeout));
}

bool is_leader(const api::GetStatus::Reply& status) {
  return status.leader_id() == status.header().member_id();
}

// The leader comes last, because hashing delays the member's replies to the metadata servers.
std::vector<size_t> list_answering_members(EtcdClient& client) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < client.get_addresses().size(); ++index) {
    const auto status = read_member_status(client, index);
    if (status) indexes.insert(is_leader(*status) ? indexes.end() : indexes.begin(), index);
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
  const auto status = read_member_status(own_client, 0);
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

// Returns true if a majority of the cluster agrees on other keys or values than this member has.
// Returns false as soon as one of `peers` has the same, and if too few answer for a verdict.
bool is_outvoted(EtcdClient& own_client, EtcdClient& peers) {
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

Status move_leadership(EtcdClient& peers, size_t leader_index, size_t target_index) {
  spdlog::warn(
      "etcd's leadership moves to {}, which has a better journal; restart the member at {}",
      peers.get_addresses()[target_index], peers.get_addresses()[leader_index]);
  ASSIGN_OR_RETURN(const auto target, read_member_status(peers, target_index));
  api::MoveLeader::Request request;
  request.set_target_id(target.header().member_id());
  RETURN_IF_ERROR(peers.get_runtime().run_task(
      call_member<api::MoveLeader>(peers, leader_index, request, kLeaderMoveTimeout)));
  return {};
}

}  // namespace

DatabaseVerdict check_database(EtcdClient& own_client, EtcdClient& peers, bool have_peers_quorum) {
  const bool is_in_minority = is_outvoted(own_client, peers);
  // A journal that cannot be read counts as damaged.
  const JournalCondition own = verify_journal(own_client, 0).value_or(JournalCondition());
  if (own.is_intact && !is_in_minority) return DatabaseVerdict::kIntact;
  if (is_in_minority || have_peers_quorum) {
    for (const size_t index : list_answering_members(peers)) {
      const Result<JournalCondition> peer = verify_journal(peers, index);
      if (peer && peer->is_intact && !peer->is_worse_than(own))
        return DatabaseVerdict::kReplaceable;
    }
  }
  return DatabaseVerdict::kIrreplaceable;
}

// A damaged key without a checksum can fail the conditions of all appends, so that the leader's
// journal is intact and short. The others' last indexes show that.
Result<LearnerSource> prepare_learner_source(EtcdClient& peers) {
  std::vector<size_t> indexes = list_answering_members(peers);
  const auto make_retry_error = [](std::string_view cause) {
    return make_error(ErrorCode::kDisconnected, "{}", cause);
  };
  if (indexes.empty()) return make_retry_error("no other member answers");
  const size_t leader_index = indexes.back();
  indexes.pop_back();
  std::map<size_t, uint64_t> last_indexes;
  for (const size_t index : indexes) {
    if (const auto last_index = read_last_index(peers, index)) last_indexes[index] = *last_index;
  }
  ASSIGN_OR_RETURN(const JournalCondition journal, verify_journal(peers, leader_index));
  ASSIGN_OR_RETURN(const auto status, read_member_status(peers, leader_index));
  if (!is_leader(status)) return make_retry_error("etcd's leader does not answer");
  for (const auto& [index, last_index] : last_indexes) {
    if (!journal.is_worse_than({.is_intact = true, .last_index = last_index})) continue;
    ASSIGN_OR_RETURN(const JournalCondition follower, verify_journal(peers, index));
    if (!follower.is_intact) continue;
    RETURN_IF_ERROR(move_leadership(peers, leader_index, index));
    return make_retry_error("the journal of etcd's leader is damaged");
  }
  if (!journal.is_intact && last_indexes.size() + 1 < peers.get_addresses().size()) {
    return make_retry_error("only a member that does not answer may have an intact journal");
  }
  return LearnerSource{journal, status.applied_index()};
}

std::optional<JournalCondition> verify_copy(EtcdClient& own_client, const LearnerSource& source) {
  const auto status = read_member_status(own_client, 0);
  if (!status || status->applied_index() < source.applied_index) return std::nullopt;
  const Result<JournalCondition> journal = verify_journal(own_client, 0, /*is_learner=*/true);
  return journal ? std::optional(*journal) : std::nullopt;
}

}  // namespace leasefs::etcd
