#include "client/write/batch_sender.h"

#include "client/session/retry.h"
#include "protocol/erasure/batch_split.h"

namespace leasefs::client {

// One batch on its way to one server. Destroying it abandons the call.
struct BatchSender::Delivery {
  Delivery(const ReplicaPlacement& replica, const Backoff& backoff)
      : server_id(replica.server_id), shard_index(replica.shard_index), backoff(backoff) {}

  ServerId server_id;
  uint32_t shard_index;
  Backoff backoff;
  std::string ticket;                   // Of the latest transmission.
  uint64_t epoch = 0;                   // Of that ticket.
  std::optional<uint64_t> incarnation;  // Set once acknowledged.
  TaskScope scope;
};

struct BatchSender::BatchReplication {
  PendingBatch& batch;
  uint32_t stripe = 0;
  Semaphore::Permit permit;             // Until the batch is stalled.
  std::vector<EncodedBatch> fragments;  // By shard index; the whole batch for mirrors.
  std::list<Delivery> deliveries;
};

namespace {

constexpr int kTicketRenewalsPerLease = 8;
// A batch that fails after this time is stalled, even if its server counts as up.
constexpr Duration kBatchStallDelay = 2s;
// With this many batches of a layout, or bytes of a pool, a commit waits for throughput and not for
// the latency of one WRITE.
constexpr size_t kMinBulkBatchCount = 4;
constexpr size_t kMinBulkBatchCountInCommit = 16;
constexpr uint64_t kMinBulkBacklogBytes = 2 * kMiB;

void add_acknowledgement(Acknowledgements& acknowledged, uint64_t incarnation, uint64_t epoch) {
  if (acknowledged.batch_count == 0 || acknowledged.incarnation != incarnation) {
    acknowledged = {incarnation, epoch, 0};
  }
  acknowledged.epoch = std::min(acknowledged.epoch, epoch);
  ++acknowledged.batch_count;
}

// The small batches of one stripe leave together, whichever handles they belong to, so that they
// share system calls and a disk sync. See journal/small-batches.md.
uint64_t select_send_group(FileId file_id, uint32_t stripe, const PendingBatch& batch) {
  constexpr size_t kMaxGroupedBatchSize = 128 * kKiB;
  return batch.builder.get_size() <= kMaxGroupedBatchSize ? file_id * kMaxStripeCount + stripe : 0;
}

Task<std::vector<EncodedBatch>> create_fragments(Runtime& runtime, EncodedBatch batch,
                                                 RedundancyScheme scheme) {
  if (!scheme.is_erasure_coded() || get_total_size(batch.payload) < kMinParallelBytes) {
    co_return split_batch(std::move(batch), scheme);
  }
  const auto fragments = std::make_shared<std::vector<EncodedBatch>>();
  co_await run_in_parallel(runtime, [fragments, batch = std::move(batch), scheme]() mutable {
    *fragments = split_batch(std::move(batch), scheme);
  });
  co_return std::move(*fragments);
}

}  // namespace

void BatchSender::send_partial_batch(const std::shared_ptr<Transaction>& transaction,
                                     uint32_t stripe) {
  StripeWrites& writes = transaction->stripes.at(stripe);
  if (!writes.partial_batch) return;
  writes.partial_batch->builder.mark_sealed();
  ++transaction->unacknowledged_count;
  if (!std::exchange(is_reporting_, true)) scope_.spawn(report_suspected_servers());
  scope_.spawn(
      replicate_batch(transaction, stripe, writes.sealed_count++, std::move(writes.partial_batch)));
}

Task<Status> BatchSender::wait_until_drained(const Transaction& transaction) {
  ++drain_count_;
  const absl::Cleanup on_exit = [this] { --drain_count_; };
  while (layout_.get_status() && transaction.unacknowledged_count > 0) co_await drained_.wait();
  co_return layout_.get_status();
}

void BatchSender::set_urgent(bool is_urgent) {
  if (std::exchange(is_urgent_, is_urgent) == is_urgent) return;
  if (!is_urgent) return layout_.get_progress_reporter().stop_reports();
  layout_.get_progress_reporter().start_reports();
  if (!batches_.empty()) layout_.get_pool().expedite_writes(layout_.get_id());
}

void BatchSender::handle_layout_change() {
  for (PendingBatch* batch : batches_) batch->changed.notify_all();
  drained_.notify_all();
}

Task<> BatchSender::report_suspected_servers() {
  LinkMonitor& monitor = layout_.get_pool().get_link_monitor();
  while (layout_.get_status()) {
    co_await monitor.wait_for_suspicion();
    if (batches_.empty()) continue;
    for (const ServerId server_id : monitor.claim_suspicions(layout_.get_file_id())) {
      layout_.get_fault_reporter().report_failed_server(server_id, ServerFault::kSuspected);
    }
  }
}

Task<> BatchSender::replicate_batch(std::shared_ptr<Transaction> transaction, uint32_t stripe,
                                    uint32_t sequence, std::shared_ptr<PendingBatch> batch) {
  const auto position = batches_.insert(batches_.end(), batch.get());
  const absl::Cleanup on_exit = [&] { batches_.erase(position); };
  while (batch->running_copy_count > 0) co_await batch->changed.wait();
  const uint64_t group = select_send_group(layout_.get_file_id(), stripe, *batch);
  auto permit = co_await layout_.get_pool().get_replication_permits().acquire(1, group);
  if (!layout_.get_status()) co_return;

  EncodedBatch encoded;
  const BatchId id{layout_.get_id(), transaction->number, sequence};
  if (batch->lost_writes) {
    encoded.descriptor = encode_loss_batch(id, *batch->lost_writes);
    encoded.payload = {Buffer::copy_from(kLossBatchPayload)};
  } else {
    encoded.descriptor = co_await batch->builder.encode_descriptor(layout_.get_runtime(), id);
    encoded.payload = batch->builder.take_payload();
  }
  BatchCompressor& compressor = layout_.get_pool().get_compressor();
  if (!batch->lost_writes &&
      compressor.should_compress(encoded.payload, layout_.get_placement()->compression)) {
    co_await compressor.compress_batch(encoded.descriptor, encoded.payload,
                                       layout_.get_placement()->stripe_unit,
                                       layout_.get_placement()->compression);
  }
  const size_t stored_size = get_total_size(encoded.payload);
  BatchReplication replication{.batch = *batch, .stripe = stripe, .permit = std::move(permit)};
  replication.fragments = co_await create_fragments(layout_.get_runtime(), std::move(encoded),
                                                    layout_.get_placement()->scheme);
  const LocalTime start_time = layout_.get_runtime().get_time();
  while (layout_.get_status() && !update_deliveries(replication) && layout_.get_status()) {
    co_await batch->changed.wait();
  }
  if (!layout_.get_status()) co_return;

  if (!batch->lost_writes)
    compressor.record_delivery(batch->builder.get_size(), stored_size,
                               layout_.get_runtime().get_time() - start_time);
  StripeWrites& writes = transaction->stripes.at(stripe);
  for (const Delivery& delivery : replication.deliveries) {
    add_acknowledgement(writes.acknowledgements[delivery.server_id], *delivery.incarnation,
                        delivery.epoch);
  }
  transaction->written_bytes += batch->builder.get_size();
  if (!batch->lost_writes) transaction->compressed_bytes += stored_size;
  if (--transaction->unacknowledged_count == 0) drained_.notify_all();
}

// Makes the deliveries match the current placement. Returns true if all are acknowledged.
bool BatchSender::update_deliveries(BatchReplication& replication) {
  const std::shared_ptr<const Placement> placement = layout_.get_placement();
  const StripePlacement& stripe = placement->stripes[replication.stripe];
  // A new delivery continues the timeout of a failing one. Otherwise each change of the placement
  // would restart operation_timeout.
  const auto failing = std::ranges::find_if(replication.deliveries, [](const Delivery& delivery) {
    return !delivery.incarnation && delivery.backoff.has_started();
  });
  Backoff backoff =
      failing == replication.deliveries.end() ? layout_.create_backoff() : failing->backoff;
  backoff.reset_delay();
  replication.deliveries.remove_if([&](const Delivery& delivery) {
    const auto replica =
        std::ranges::find(stripe.replicas, delivery.server_id, &ReplicaPlacement::server_id);
    return replica == stripe.replicas.end() || !replica->is_writable() ||
           replica->shard_index != delivery.shard_index ||
           (delivery.incarnation && delivery.epoch < stripe.changed_epoch);
  });
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (!replica.is_writable() ||
        std::ranges::count(replication.deliveries, replica.server_id, &Delivery::server_id) > 0) {
      continue;
    }
    Delivery& delivery = replication.deliveries.emplace_back(replica, backoff);
    delivery.scope.spawn(deliver_batch(replication, delivery));
  }
  if (replication.deliveries.empty()) {
    layout_.end(
        {ErrorCode::kIo, fmt::format("stripe {} has no writable replica", replication.stripe)});
  }
  const size_t acknowledged_count = std::ranges::count_if(
      replication.deliveries,
      [](const Delivery& delivery) { return delivery.incarnation.has_value(); });
  if (acknowledged_count == replication.deliveries.size()) return true;
  if (acknowledged_count >= placement->scheme.data_shard_count)
    replication.batch.builder.mark_straggling();
  return false;
}

Task<> BatchSender::deliver_batch(BatchReplication& replication, Delivery& delivery) {
  Backoff& backoff = delivery.backoff;
  const DataServerLink& link = layout_.get_pool().get_link(delivery.server_id);
  bool has_lacked_space = false;
  const LocalTime stall_time = layout_.get_runtime().get_time() + kBatchStallDelay;
  while (true) {
    const uint64_t write_count = link.get_acknowledged_write_count();
    auto reply = co_await transmit_batch(replication, delivery);
    if (reply) {
      layout_.get_progress_reporter().record_progress();
      if (has_lacked_space) layout_.get_fault_reporter().end_space_wait();
      delivery.incarnation = *reply;
      replication.batch.changed.notify_all();
      co_return;
    }
    if (!link.is_up() || (layout_.get_runtime().get_time() >= stall_time &&
                          link.get_acknowledged_write_count() == write_count)) {
      replication.batch.builder.mark_stalled(layout_.get_file_id());
      replication.permit = {};
    }
    has_lacked_space |= reply.error().code == ErrorCode::kNoSpace;
    // The time that a batch waits behind others does not count towards the operation timeout.
    if (link.get_acknowledged_write_count() > write_count &&
        (is_transport_error(reply.error()) || reply.error().code == ErrorCode::kFenced)) {
      backoff.restart_timeout();
    }
    Status status = co_await prepare_write_retry(
        layout_, delivery.server_id, std::move(reply.error()), delivery.ticket, backoff);
    if (!status) co_return layout_.end(std::move(status.error()));
  }
}

Task<Result<uint64_t>> BatchSender::transmit_batch(BatchReplication& replication,
                                                   Delivery& delivery) {
  DataServerLink& link = layout_.get_pool().get_link(delivery.server_id);
  TaskScope renewal_scope;
  const auto take_ticket = [&]() -> const std::string& {
    delivery.ticket = layout_.get_ticket();
    delivery.epoch = layout_.get_epoch();
    if (link.needs_ticket_renewal()) renewal_scope.spawn(renew_ticket(delivery));
    return delivery.ticket;
  };
  const auto is_bulk = [this] {
    return batches_.size() >=
               (drain_count_ > 0 ? kMinBulkBatchCountInCommit : kMinBulkBatchCount) ||
           layout_.get_pool().get_send_window().get_backlog_bytes() >= kMinBulkBacklogBytes;
  };
  const EncodedBatch& fragment = replication.fragments.at(delivery.shard_index);
  co_return co_await link.write_part({.stripe = replication.stripe,
                                      .batch = &fragment.descriptor,
                                      .payload = &fragment.payload,
                                      .share = &layout_.get_share(),
                                      .layout_id = layout_.get_id(),
                                      .is_urgent = is_urgent_,
                                      .is_bulk = is_bulk,
                                      .ticket_lifetime = layout_.get_lease()->get_duration(),
                                      .take_ticket = std::cref(take_ticket)});
}

// A WRITE carries its ticket ahead of its payload, and the server checks it after the payload.
Task<> BatchSender::renew_ticket(const Delivery& delivery) {
  DataServerLink& link = layout_.get_pool().get_link(delivery.server_id);
  const Duration interval = layout_.get_lease()->get_duration() / kTicketRenewalsPerLease;
  std::string accepted_ticket = delivery.ticket;
  while (true) {
    co_await sleep_for(layout_.get_runtime(), interval);
    if (!layout_.get_status() || layout_.get_epoch() != delivery.epoch) co_return;
    std::string ticket = layout_.get_ticket();
    if (ticket != accepted_ticket &&
        co_await link.renew_ticket(delivery.ticket, ticket, interval)) {
      accepted_ticket = std::move(ticket);
    }
  }
}

}  // namespace leasefs::client
