// The state that the services and background tasks of one data server share.
#pragma once

#include "data/data_server.h"
#include "data/metrics.h"
#include "data/replica/compaction_state.h"
#include "data/replica/replica_table.h"
#include "data/service/admission.h"
#include "data/service/transfer_scheduler.h"

namespace leasefs::data {

struct ServerContext {
  Runtime& runtime;
  rpc::Network& network;
  const DataServerOptions options;
  Metrics metrics;
  Storage storage;
  Admission admission{runtime, options.ticket_key};
  WriteLoad write_load{runtime};
  TransferScheduler write_scheduler{runtime, &write_load};
  TransferScheduler local_write_scheduler{runtime, &write_load, TransferScheduler::Path::kLoopback};
  ReplicaTable replicas{storage};
  CompactionState compaction{runtime};
  bool is_directory_open = false;

  // Fails until `replicas` knows the stored logs; before that, a replica's absence means nothing.
  [[nodiscard]] Status check_directory() const {
    if (is_directory_open) return {};
    return make_error(ErrorCode::kNotReady, "{} has not opened its data directory", options.name);
  }
};

}  // namespace leasefs::data
