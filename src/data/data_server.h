// One data server.
#pragma once

#include <memory>

#include "data/disk/disk_provider.h"
#include "protocol/ticket.h"
#include "rpc/network.h"

namespace prometheus {
class Registry;
}

namespace leasefs::data {

struct DataServerOptions {
  std::string name;
  std::string listen_address;
  std::string advertised_address;  // Empty: the bound address.
  std::string failure_domain;      // Empty: the name.
  std::vector<std::string> metadata_addresses;
  TicketKey ticket_key{};
  std::vector<std::string> directories;
  uint64_t capacity_bytes = 0;  // Divided equally among the disks. 0: whatever they have.
  // For the indexes of the loaded replicas. The default holds about 67 million extents.
  uint64_t index_memory_bytes = 4 * kGiB;
  // A replica is compacted once it has been idle this long and holds this much garbage.
  Duration compaction_delay = 5s;
  uint64_t compaction_min_garbage_bytes = kMiB;
  // Of several disks, one that completes no operation for this long has failed.
  Duration disk_timeout = 30s;
};

// Destroying the server is equivalent to a crash.
class DataServer {
 public:
  static Result<std::unique_ptr<DataServer>> start(Runtime& runtime, rpc::Network& network,
                                                   DiskProvider& disks,
                                                   prometheus::Registry& metrics,
                                                   DataServerOptions options);
  virtual ~DataServer() = default;

  // Completes when the server first serves clients. Fails if it never will, because no directory
  // is readable, or one belongs to another server or cluster.
  virtual Task<Status> wait_until_ready() = 0;
  // Refuses new writes and completes those admitted.
  virtual Task<> shut_down() = 0;
};

}  // namespace leasefs::data
