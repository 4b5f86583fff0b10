#include "client/read/replica_read.h"

#include "client/session/retry.h"

namespace leasefs::client {
namespace {

constexpr Duration kReadPlacementPollInterval = 100ms;
// A replica that reports corruption repairs itself from its peers, so it is asked again.
constexpr Duration kRepairDelay = 500ms;
// A read fails once it has found every replica corrupt this many times.
constexpr int kMaxCorruptPassCount = 3;
// Earlier hedges are limited to a share of all READs.
constexpr Duration kLateHedgeDelay = 1s;
// How often a waiting scattered READ checks that its server still responds.
constexpr Duration kProbeInterval = 100ms;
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
    candidates.push_back({replica.state,
                          link.is_failing() || !link.is_up() || link.has_missed_probe(),
                          link.get_pending_read_count() / load_step, index, replica.server_id});
  }
  std::ranges::sort(candidates);
  return candidates;
}

bool is_first_replica(const Layout& layout, uint32_t stripe, ServerId server_id) {
  const auto& replicas = layout.get_placement()->stripes[stripe].replicas;
  return !replicas.empty() && replicas.front().server_id == server_id;
}

// Repeats the READ on one replica until it succeeds or cannot succeed.
Task<Result<ReplicaReply>> ask_replica(HedgedRead& hedged_read, ServerId server_id) {
  Layout& layout = hedged_read.layout;
  pb::Read::Request& request = hedged_read.read.request;
  Backoff backoff = layout.create_backoff();
  while (true) {
    if (!layout.permits(hedged_read.read.range, pb::IOMODE_READ)) {
      CO_RETURN_IF_ERROR(
          co_await layout.acquire_segment(hedged_read.read.range, kWholeFile, pb::IOMODE_READ));
    }
    std::string ticket = layout.get_ticket();
    request.set_ticket(ticket);
    request.set_may_prefetch(is_first_replica(layout, request.stripe(), server_id));
    const LocalTime start_time = layout.get_runtime().get_time();
    auto response = co_await layout.get_pool().get_link(server_id).read(request);
    if (response) {
      if (response->reply.is_scattered() || hedged_read.read.byte_count >= kMinScatteredReadSize) {
        layout.get_view().record_large_read(response->reply.is_scattered());
      }
      layout.get_pool().record_read_latency(hedged_read.read.byte_count,
                                            layout.get_runtime().get_time() - start_time);
      co_return ReplicaReply{server_id, std::move(*response)};
    }
    ++hedged_read.failure_count;
    hedged_read.changed.notify_all();
    if (response.error().code == ErrorCode::kCorrupt) co_return tl::unexpected(response.error());
    // The replicas may have moved, and this client may have missed the callback.
    if (hedged_read.failure_count % 8 == 0) layout.request_refresh();
    CO_RETURN_IF_ERROR(co_await prepare_retry(layout, server_id, std::move(response.error()),
                                              std::move(ticket), backoff));
  }
}

Task<> run_attempt(HedgedRead& hedged_read, ServerId server_id) {
  auto reply = co_await ask_replica(hedged_read, server_id);
  while (has_error(reply, ErrorCode::kCorrupt)) {
    hedged_read.corrupt_servers.insert(server_id);
    co_await sleep_for(hedged_read.layout.get_runtime(), kRepairDelay);
    reply = co_await ask_replica(hedged_read, server_id);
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
        is_scattered ? kProbeInterval
                     : std::min(pool.get_hedge_delay(hedged_read.read.byte_count), kLateHedgeDelay);
    if (co_await hedged_read.changed.wait(interval) || hedged_read.outcome) break;
    waited += interval;
    // Under overload the delay grows meanwhile, and hedging every READ would double the load.
    if (waited < pool.get_hedge_delay(hedged_read.read.byte_count)) continue;
    if (waited >= kLateHedgeDelay) break;
    if (is_scattered) {
      // A READ that waits for a prefetch takes far longer than the mean of cached ones.
      DataServerLink& link = pool.get_link(server_id);
      link.probe_read_channel(kProbeInterval);
      if (!link.has_missed_probe()) continue;
    }
    if (pool.claim_early_hedge()) break;
  }
}

}  // namespace

Task<Result<ReplicaReply>> read_from_replicas(Layout& layout, StripeRead& read,
                                              CorruptionHistory& corruption) {
  while (layout.get_status()) {
    const uint64_t epoch = layout.get_epoch();
    HedgedRead hedged_read{layout, read, corruption.server_ids, Condition(layout.get_runtime())};
    const Candidates candidates = rank_replicas(hedged_read);
    if (candidates.empty()) {
      if (++corruption.pass_count == kMaxCorruptPassCount) {
        co_return make_error(ErrorCode::kCorrupt,
                             "every replica is corrupt or lacks committed data");
      }
      corruption.server_ids.clear();
      co_await sleep_for(layout.get_runtime(), kRepairDelay);
      continue;
    }
    for (const ReplicaCandidate& candidate : candidates) {
      const size_t failure_count = hedged_read.failure_count;
      hedged_read.attempts.spawn(run_attempt(hedged_read, candidate.server_id));
      if (!hedged_read.outcome && hedged_read.failure_count == failure_count &&
          &candidate != &candidates.back()) {
        co_await wait_before_hedge(hedged_read, candidate.server_id);
      }
      if (hedged_read.outcome) break;
    }
    while (!hedged_read.outcome && !are_all_corrupt(hedged_read, candidates) &&
           layout.get_status() && layout.get_epoch() == epoch) {
      co_await hedged_read.changed.wait(kReadPlacementPollInterval);
    }
    if (hedged_read.outcome) co_return std::move(*hedged_read.outcome);
  }
  co_return tl::unexpected(layout.get_status().error());
}

}  // namespace leasefs::client
