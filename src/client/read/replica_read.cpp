#include "client/read/replica_read.h"

#include "client/session/retry.h"

namespace leasefs::client {
namespace {

constexpr Duration kReadPlacementPollInterval = 100ms;
// A read fails once it has found every replica corrupt this many times.
constexpr int kMaxCorruptPassCount = 3;
constexpr size_t kFailuresPerRefresh = 4;
// This many pending READs count as one unit of a server's load.
constexpr size_t kLoadStep = 2;
// The same for the replica that prefetches a scattered stripe.
constexpr size_t kScatteredLoadStep = 32;

// The best candidate compares lowest.
struct ReplicaCandidate {
  pb::ReplicaState state;
  bool is_suspect;
  size_t load;
  size_t preference;
  ServerId server_id;
  uint32_t shard_index;

  auto operator<=>(const ReplicaCandidate&) const = default;
};
using Candidates = absl::InlinedVector<ReplicaCandidate, 4>;

// The concurrent attempts of one READ under one placement.
struct HedgedRead {
  Layout& layout;
  StripeRead& read;
  std::set<ServerId>& corrupt_servers;
  Condition changed;
  std::optional<Result<ReplicaReply>> outcome;
  size_t failure_count = 0;
  std::set<ServerId> failed_server_ids;
  TaskScope attempts;
};

// A rank may start all its READs before the first reply, so large ones are presumed scattered.
bool is_presumed_scattered(const HedgedRead& hedged_read) {
  return hedged_read.layout.get_view().is_scattered().value_or(hedged_read.read.byte_count >=
                                                               kMinScatteredReadSize);
}

Candidates rank_replicas(const HedgedRead& hedged_read) {
  const auto placement = hedged_read.layout.get_placement();
  const auto& replicas = placement->stripes[hedged_read.read.request.stripe()].replicas;
  // Among equals, all clients prefer the same replica for a stripe unit, which caches it once.
  // Scattered units share disk blocks, so then they prefer the same replica for the whole stripe.
  const bool is_scattered = is_presumed_scattered(hedged_read);
  const uint64_t row = is_scattered ? 0
                                    : hedged_read.read.range.offset / placement->stripe_unit /
                                          placement->stripes.size();
  Candidates candidates;
  for (size_t index = 0; index < replicas.size(); ++index) {
    const ReplicaPlacement& replica = replicas[(row + index) % replicas.size()];
    if (hedged_read.corrupt_servers.contains(replica.server_id)) continue;
    const DataServerLink& link = hedged_read.layout.get_pool().get_link(replica.server_id);
    const size_t load_step = is_scattered && index == 0 ? kScatteredLoadStep : kLoadStep;
    candidates.push_back({replica.state, is_suspect(link),
                          link.get_pending_read_count() / load_step, index, replica.server_id,
                          replica.shard_index});
  }
  std::ranges::sort(candidates);
  return candidates;
}

bool is_first_replica(const Layout& layout, uint32_t stripe, ServerId server_id) {
  const auto& replicas = layout.get_placement()->stripes[stripe].replicas;
  return !replicas.empty() && replicas.front().server_id == server_id;
}

Task<Result<ReplicaReply>> ask_replica(HedgedRead& hedged_read, ReplicaPlacement replica) {
  Layout& layout = hedged_read.layout;
  pb::Read::Request request = hedged_read.read.request;
  request.set_may_prefetch(is_first_replica(layout, request.stripe(), replica.server_id));
  const auto count_failure = [&hedged_read, server_id = replica.server_id] {
    ++hedged_read.failure_count;
    hedged_read.failed_server_ids.insert(server_id);
    hedged_read.changed.notify_all();
  };
  CO_ASSIGN_OR_RETURN(auto response, co_await read_from_server(layout, replica, hedged_read.read,
                                                               request, count_failure));
  if (response.reply.is_scattered() || hedged_read.read.byte_count >= kMinScatteredReadSize) {
    layout.get_view().record_large_read(response.reply.is_scattered());
  }
  co_return ReplicaReply{replica.server_id, std::move(response)};
}

Task<> run_attempt(HedgedRead& hedged_read, ReplicaPlacement replica) {
  auto reply = co_await ask_replica(hedged_read, replica);
  while (has_error(reply, ErrorCode::kCorrupt)) {
    hedged_read.corrupt_servers.insert(replica.server_id);
    co_await sleep_for(hedged_read.layout.get_runtime(), kReadRepairDelay);
    reply = co_await ask_replica(hedged_read, replica);
  }
  if (!hedged_read.outcome) hedged_read.outcome = std::move(reply);
  hedged_read.changed.notify_all();
}

bool are_all_corrupt(const HedgedRead& hedged_read, const Candidates& candidates) {
  return std::ranges::all_of(candidates, [&](const ReplicaCandidate& candidate) {
    return hedged_read.corrupt_servers.contains(candidate.server_id);
  });
}

// Returns at once when an attempt succeeds or fails.
Task<> wait_before_hedge(HedgedRead& hedged_read, ServerId server_id) {
  DataServerPool& pool = hedged_read.layout.get_pool();
  Duration waited{};
  while (true) {
    const bool is_scattered = is_presumed_scattered(hedged_read);
    const Duration interval =
        is_scattered ? kReadProbeInterval
                     : std::min(pool.get_hedge_delay(hedged_read.read.byte_count), kLateHedgeDelay);
    if (co_await hedged_read.changed.wait(interval) || hedged_read.outcome) break;
    waited += interval;
    // Under overload the delay grows meanwhile, and hedging every READ would double the load.
    if (waited < pool.get_hedge_delay(hedged_read.read.byte_count)) continue;
    if (waited >= kLateHedgeDelay) break;
    if (is_scattered) {
      // A READ that waits for a prefetch takes far longer than the mean of cached ones.
      DataServerLink& link = pool.get_link(server_id);
      link.probe_read_channel(kReadProbeInterval);
      if (!link.has_missed_probe()) continue;
    }
    if (pool.claim_early_hedge()) break;
  }
}

}  // namespace

bool is_suspect(const DataServerLink& link) {
  return link.is_failing() || !link.is_up() || link.has_missed_probe();
}

Task<Status> CorruptionHistory::start_next_pass(Runtime& runtime, std::string_view problem) {
  if (++pass_count == kMaxCorruptPassCount)
    co_return make_error(ErrorCode::kCorrupt, "{}", problem);
  server_ids.clear();
  co_await sleep_for(runtime, kReadRepairDelay);
  co_return Status();
}

Task<Result<rpc::Response<pb::Read>>> read_from_server(Layout& layout, ReplicaPlacement replica,
                                                       const StripeRead& read,
                                                       pb::Read::Request& request,
                                                       absl::FunctionRef<void()> on_failure) {
  request.set_shard_index(replica.shard_index);
  *request.mutable_share() = layout.get_share();
  Backoff backoff = layout.create_backoff();
  for (size_t failure_count = 1;; ++failure_count) {
    if (!layout.permits(read.range, pb::IOMODE_READ)) {
      if (read.on_wait) read.on_wait();
      CO_RETURN_IF_ERROR(co_await layout.acquire_segment(read.range, kWholeFile, pb::IOMODE_READ));
    }
    std::string ticket = layout.get_ticket();
    request.set_ticket(ticket);
    const LocalTime start_time = layout.get_runtime().get_time();
    auto response = co_await layout.get_pool().get_link(replica.server_id).read(request);
    if (response) {
      layout.get_pool().record_read_latency(read.byte_count,
                                            layout.get_runtime().get_time() - start_time);
      co_return response;
    }
    on_failure();
    if (response.error().code == ErrorCode::kCorrupt) co_return response;
    // The replicas may have moved, and this client may have missed the callback.
    if (failure_count % kFailuresPerRefresh == 0) layout.request_refresh();
    CO_RETURN_IF_ERROR(co_await prepare_retry(
        layout, replica.server_id, std::move(response.error()), std::move(ticket), backoff));
  }
}

Task<Result<ReplicaReply>> read_from_replicas(Layout& layout, StripeRead& read,
                                              CorruptionHistory& corruption) {
  while (layout.get_status()) {
    const uint64_t epoch = layout.get_epoch();
    HedgedRead hedged_read{layout, read, corruption.server_ids, Condition(layout.get_runtime())};
    const Candidates candidates = rank_replicas(hedged_read);
    if (candidates.empty()) {
      CO_RETURN_IF_ERROR(co_await corruption.start_next_pass(
          layout.get_runtime(), "every replica is corrupt or lacks committed data"));
      continue;
    }
    for (const ReplicaCandidate& candidate : candidates) {
      const size_t failure_count = hedged_read.failure_count;
      hedged_read.attempts.spawn(
          run_attempt(hedged_read, {candidate.server_id, candidate.state, candidate.shard_index}));
      if (!hedged_read.outcome && hedged_read.failure_count == failure_count &&
          &candidate != &candidates.back()) {
        co_await wait_before_hedge(hedged_read, candidate.server_id);
      }
      if (hedged_read.outcome) break;
    }
    while (!hedged_read.outcome && !are_all_corrupt(hedged_read, candidates) &&
           layout.get_status() && layout.get_epoch() == epoch) {
      if (read.on_wait && hedged_read.failed_server_ids.size() == candidates.size()) read.on_wait();
      co_await hedged_read.changed.wait(kReadPlacementPollInterval);
    }
    if (hedged_read.outcome) co_return std::move(*hedged_read.outcome);
  }
  co_return tl::unexpected(layout.get_status().error());
}

}  // namespace leasefs::client
