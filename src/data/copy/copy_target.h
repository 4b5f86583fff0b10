// The replica that a copy fills, and the limits on the transfers to it.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

struct CopyTarget {
  static constexpr size_t kPipelineDepth = 24;

  DiskContext& server;
  Semaphore& transfer_budget;  // In bytes, shared by all copies.
  Replica& replica;
  ReplicaStore& store;

  [[nodiscard]] uint64_t get_transfer_size() const;
  // Waits for the rate limit and for memory, and repeats `attempt` while a source defers it.
  Task<Status> run_transfer(uint64_t byte_count, std::function<Task<Status>()> attempt) const;
  // Verifies and appends an uncommitted batch, unless the store has it.
  Task<Status> store_batch(pb::Batch batch, Buffer payload) const;
  void count_copied_bytes(uint64_t byte_count) const;
};

}  // namespace leasefs::data
