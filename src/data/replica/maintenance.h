// Background maintenance of replicas: compaction, manifests, sealing and unloading.
#pragma once

#include "data/server_context.h"

namespace leasefs::data {

class Maintenance {
 public:
  explicit Maintenance(DiskContext& server);
  ~Maintenance() { server_.shared.loaded_index_bytes -= index_bytes_; }

  // Makes all applied records durable and seals every loaded log, so that the next start is quick.
  Task<> seal_all_logs();

 private:
  Task<> run_idle_maintenance();
  Task<Status> maintain_replica(ReplicaPointer replica);
  Task<Status> maintain_store(Replica& replica, bool is_idle);

  Task<> run_unloading();
  [[nodiscard]] bool is_short_of_index_memory() const;
  [[nodiscard]] bool is_short_of_descriptors() const;
  // Returns the loaded replicas that exceed a limit or were long unused, least recently used first.
  std::vector<ReplicaPointer> select_replicas_to_unload();
  Task<> unload_replicas(std::vector<ReplicaPointer> replicas);
  Task<Status> unload_replica(ReplicaPointer replica);

  DiskContext& server_;
  ReplicaContext& context_;
  // The time since which each replica has needed maintenance.
  absl::btree_map<ReplicaKey, LocalTime> waiting_since_;
  absl::btree_set<ReplicaKey> running_;
  uint64_t index_bytes_ = 0;  // This disk's part of SharedContext::loaded_index_bytes.
  TaskScope scope_;
};

}  // namespace leasefs::data
