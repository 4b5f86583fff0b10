// Delivers sealed batches to the writable replicas of their stripes.
#pragma once

#include "client/session/layout.h"
#include "client/write/transaction.h"

namespace leasefs::client {

// Each batch and replica proceeds on its own, so a slow server delays no other. A batch that cannot
// be delivered ends the layout.
class BatchSender {
 public:
  explicit BatchSender(Layout& layout) : layout_(layout), drained_(layout.get_runtime()) {}

  // Seals and sends the partial batch of `stripe`, if there is one. Once the layout has ended, it
  // is discarded instead.
  void send_partial_batch(const std::shared_ptr<Transaction>& transaction, uint32_t stripe);
  // Returns once every sealed batch of `transaction` is acknowledged.
  Task<Status> wait_until_drained(const Transaction& transaction);
  // While this is set, the servers let the layout's batches overtake others.
  void set_urgent(bool is_urgent);
  // Must be called after the placement has changed or the layout has ended.
  void handle_layout_change();

 private:
  struct BatchReplication;
  struct Delivery;

  Task<> report_suspected_servers();
  Task<> replicate_batch(std::shared_ptr<Transaction> transaction, uint32_t stripe,
                         uint32_t sequence, std::shared_ptr<PendingBatch> batch);
  bool update_deliveries(BatchReplication& replication);
  Task<> deliver_batch(BatchReplication& replication, Delivery& delivery);
  // Returns the incarnation of the server.
  Task<Result<uint64_t>> transmit_batch(BatchReplication& replication, Delivery& delivery);
  Task<> renew_ticket(const Delivery& delivery);

  Layout& layout_;
  std::list<PendingBatch*> batches_;
  size_t drain_count_ = 0;  // The running calls of wait_until_drained().
  bool is_urgent_ = false;
  bool is_reporting_ = false;
  Condition drained_;
  TaskScope scope_;
};

}  // namespace leasefs::client
