#include "client/write/commit.h"

#include "client/session/retry.h"
#include "common/task_group.h"
#include "protocol/packed_counts.h"

namespace leasefs::client {
namespace {

constexpr Duration kPlacementPollInterval = 50ms;
constexpr Duration kSpaceRetryDelay = 200ms;
// The metadata server refuses a commit to a lost stripe every 2 s. A longer call has seen progress,
// or an outage.
constexpr Duration kMaxLossRefusalDuration = 5s;

struct StripeReplica {
  uint32_t stripe;
  ServerId server_id;
  uint32_t shard_index;
};

void discard_acknowledgements(Transaction& transaction, ServerId server_id) {
  for (auto& [stripe, writes] : transaction.stripes) writes.acknowledgements.erase(server_id);
}

// The proof that a LAYOUTCOMMIT lists, and the replicas for which it is missing.
struct DurabilityProof {
  absl::btree_map<ServerId, uint64_t> incarnations;
  std::vector<StripeReplica> unconfirmed;
};

DurabilityProof collect_proof(const Placement& placement, Transaction& transaction) {
  DurabilityProof proof;
  for (auto& [stripe, writes] : transaction.stripes) {
    for (const ReplicaPlacement& replica : placement.stripes[stripe].replicas) {
      if (!replica.is_writable()) continue;
      const Acknowledgements acknowledged = writes.acknowledgements[replica.server_id];
      if (acknowledged.batch_count != writes.sealed_count ||
          acknowledged.epoch < placement.stripes[stripe].changed_epoch) {
        proof.unconfirmed.push_back({stripe, replica.server_id, replica.shard_index});
        continue;
      }
      const auto entry =
          proof.incarnations.try_emplace(replica.server_id, acknowledged.incarnation);
      if (entry.first->second != acknowledged.incarnation) {
        discard_acknowledgements(transaction, replica.server_id);
        return collect_proof(placement, transaction);
      }
    }
  }
  return proof;
}

Task<Status> confirm_replica(Layout& layout, Transaction& transaction, StripeReplica replica,
                             Backoff& backoff) {
  StripeWrites& writes = transaction.stripes.at(replica.stripe);
  pb::Confirm::Request request;
  request.set_stripe(replica.stripe);
  request.set_shard_index(replica.shard_index);
  request.set_transaction(transaction.number);
  request.set_batch_count(writes.sealed_count);
  while (true) {
    request.set_ticket(layout.get_ticket());
    const uint64_t epoch = layout.get_epoch();
    auto reply = co_await layout.get_pool().get_link(replica.server_id).confirm(request);
    if (reply) {
      writes.acknowledgements[replica.server_id] = {reply->incarnation(), epoch,
                                                    writes.sealed_count};
      backoff = layout.create_backoff();
      co_return Status();
    }
    if (reply.error().code == ErrorCode::kDataLost) co_return tl::unexpected(reply.error());
    CO_RETURN_IF_ERROR(co_await prepare_write_retry(
        layout, replica.server_id, std::move(reply.error()), request.ticket(), backoff));
  }
}

// Returns early, and abandons its calls, if the placement changes. The calls start with
// `initial_backoff`, which then gets the timeout of a failing one, so that a move does not restart
// operation_timeout.
Task<Status> confirm_replicas(Layout& layout, Transaction& transaction,
                              std::vector<StripeReplica> replicas, Backoff& initial_backoff) {
  const uint64_t epoch = layout.get_epoch();
  std::vector<Backoff> backoffs(replicas.size(), initial_backoff);
  TaskGroup group(layout.get_runtime());
  for (size_t index = 0; index < replicas.size(); ++index)
    group.spawn_task(confirm_replica(layout, transaction, replicas[index], backoffs[index]));
  while (layout.get_status() && layout.get_epoch() == epoch) {
    if (!group.is_running() || group.has_failed()) co_return group.get_status();
    co_await group.wait_for_task(kPlacementPollInterval);
  }
  const auto failing = std::ranges::find_if(backoffs, &Backoff::has_started);
  initial_backoff = failing == backoffs.end() ? layout.create_backoff() : *failing;
  initial_backoff.reset_delay();
  co_return layout.get_status();
}

pb::LayoutCommit::Request build_request(const Transaction& transaction,
                                        const DurabilityProof& proof, uint64_t epoch, bool close) {
  pb::LayoutCommit::Request request;
  request.set_transaction(transaction.number);
  request.set_end_offset(transaction.written_range.end);
  request.set_last_stamp(transaction.last_stamp);
  request.set_known_epoch(epoch);
  request.set_close(close);
  request.set_written_bytes(transaction.written_bytes);
  request.set_compressed_bytes(transaction.compressed_bytes);
  request.set_quota_bytes(transaction.quota_bytes);
  request.set_report_id(transaction.report_id);
  std::vector<IndexedCount> batch_counts;
  batch_counts.reserve(transaction.stripes.size());
  for (const auto& [stripe, writes] : transaction.stripes) {
    batch_counts.push_back({stripe, writes.sealed_count});
  }
  *request.mutable_batch_counts() = pack_counts(batch_counts);
  for (const auto& [server_id, incarnation] : proof.incarnations) {
    request.add_server_ids(server_id);
    request.add_incarnations(incarnation);
  }
  return request;
}

}  // namespace

Task<Status> commit_transaction(Layout& layout, Transaction& transaction, bool close,
                                std::function<bool()> may_wait_for_space) {
  Backoff backoff = layout.create_backoff();
  Backoff confirm_backoff = layout.create_backoff();
  std::optional<LocalTime> space_wait_start_time;
  Backoff loss_backoff = layout.create_backoff();
  // The calls have their own timeouts, which progress extends, so only the delays count here.
  for (Duration total_delay = 0s;
       total_delay < layout.get_operation_timeout() || layout.waits_through_outages();) {
    DurabilityProof proof = collect_proof(*layout.get_placement(), transaction);
    if (!proof.unconfirmed.empty()) {
      CO_RETURN_IF_ERROR(co_await confirm_replicas(layout, transaction,
                                                   std::move(proof.unconfirmed), confirm_backoff));
      continue;
    }
    confirm_backoff = layout.create_backoff();
    const uint64_t epoch = layout.get_epoch();
    const LocalTime call_time = layout.get_runtime().get_time();
    auto result =
        co_await layout.call<pb::LayoutCommit>(build_request(transaction, proof, epoch, close));
    const bool may_be_lost = has_error(result, ErrorCode::kCorrupt);
    if (!may_be_lost || layout.get_runtime().get_time() - call_time > kMaxLossRefusalDuration) {
      loss_backoff = layout.create_backoff();
    }
    // This is no outage, so the timeout also applies to a mount.
    if (may_be_lost && !loss_backoff.has_timed_out()) {
      layout.get_lease()->get_wait_log().record_wait(loss_backoff.get_elapsed_time(), "a repair",
                                                     result.error().message);
      co_await sleep_for(layout.get_runtime(), loss_backoff.get_next_delay());
      continue;
    }
    // The space may still be freed. A commit that no call awaits keeps waiting.
    if (has_error(result, ErrorCode::kNoSpace) &&
        (layout.get_fault_reporter().extend_space_wait() || may_wait_for_space())) {
      const LocalTime now = layout.get_runtime().get_time();
      if (!space_wait_start_time) space_wait_start_time = now;
      layout.get_lease()->get_wait_log().record_wait(now - *space_wait_start_time, "space",
                                                     result.error().message);
      // A refusal for too few failure domains has no delay on the server.
      co_await sleep_for(layout.get_runtime(), kSpaceRetryDelay);
      continue;
    }
    CO_ASSIGN_OR_RETURN(const auto reply, std::move(result));
    if (reply.is_applied() && space_wait_start_time) layout.get_fault_reporter().end_space_wait();
    if (reply.is_applied()) {
      if (!reply.has_layout()) layout.get_view().add_unseen_commit(transaction.written_range.end);
      co_return Status();
    }
    for (const ServerId server_id : reply.stale_server_ids()) {
      discard_acknowledgements(transaction, server_id);
    }
    const Duration delay = backoff.get_next_delay();
    total_delay += delay;
    if (layout.get_epoch() == epoch) co_await sleep_for(layout.get_runtime(), delay);
  }
  co_return make_error(ErrorCode::kTimeout,
                       "the placement or a data server's incarnation kept changing during commit");
}

}  // namespace leasefs::client
