// The state that the services and background tasks of one data server share.
#pragma once

#include "data/data_server.h"
#include "data/metrics.h"
#include "data/replica/compaction_state.h"
#include "data/replica/replica_table.h"
#include "data/service/admission.h"
#include "data/service/transfer_scheduler.h"

namespace leasefs::data {

// What is independent of the disks.
struct SharedContext {
  Runtime& runtime;
  rpc::Network& network;
  const DataServerOptions options;
  Metrics metrics;
  Admission admission{runtime, options.ticket_key};
  WriteLoad write_load{runtime};
  TransferScheduler write_scheduler{runtime, &write_load};
  TransferScheduler local_write_scheduler{runtime, &write_load, TransferScheduler::Path::kLoopback};
  Condition heartbeat_urgent{runtime};  // Notified when the next heartbeat should not wait.
  uint64_t loaded_index_bytes = 0;      // Of the replicas of all disks, as last measured.
  // Until then, a refused request waits for index memory, and indexes of any age are unloaded.
  LocalTime index_shortage_end_time{};
  // Until then, a disk waits for a file descriptor, and all disks unload their unused logs.
  LocalTime descriptor_shortage_end_time{};
  bool has_missing_disk = false;  // A configured directory is not in use.
  size_t hung_disk_count = 0;     // Those that a recent `disk_timeout` keeps out of use.
};

// The server as the replicas of one disk see it.
struct DiskContext {
  SharedContext& shared;
  Storage storage;
  const DataServerOptions& options = shared.options;
  Runtime& runtime = shared.runtime;
  rpc::Network& network = shared.network;
  Metrics& metrics = shared.metrics;
  WriteLoad& write_load = shared.write_load;
  ReplicaTable replicas{storage};
  CompactionState compaction{runtime};
};

}  // namespace leasefs::data
