// One metadata server: a standby until the journal elects it.
#pragma once

#include <memory>

#include "journal/journal.h"
#include "metadata/state/key_value_store.h"
#include "protocol/limits.h"
#include "protocol/ticket.h"
#include "rpc/network.h"

namespace prometheus {
class Registry;
}

namespace leasefs::metadata {

struct MetadataServerOptions {
  std::string name;
  std::string listen_address;
  std::string advertised_address;  // Under which `metadata finish-restore` reaches this server.
  TicketKey ticket_key{};
  Duration lease = 10s;  // The validity of tickets.
  // A silent client keeps what nobody else needs for this long, and at least for `lease`.
  Duration eviction_timeout = 120s;
  uint32_t mirror_count = 2;
  // Erasure coding stores and sends 1.25 times a checkpoint in place of twice. It is off until its
  // fault tests have passed an independent check; see journal/erasure-coding-design.md.
  bool allows_erasure_coding = false;
  uint32_t stripe_unit = kDefaultStripeUnit;
  // A data server is down after this long without a heartbeat, or with a stalled disk.
  Duration failure_timeout = 1500ms;
  // Files that nobody writes are repaired once a data server has been down this long.
  Duration repair_delay = 30s;
  // A drain or rebalance waits this long for the writers of a file to close it.
  Duration move_delay = 60s;
  // Returns the groups of a user who has a per-user key, the primary one first. It runs on a
  // background thread and may block. If it is empty, such users are in no group.
  std::function<Result<std::vector<uint32_t>>(uint32_t user_id)> look_up_groups;
  journal::JournalOptions journal;
  // Holds the metadata. If it is null, all of that is in memory and in etcd.
  std::shared_ptr<KeyValueStore> disk;
  // In memory, besides the open inodes and those that have changed since the last checkpoint.
  uint64_t cached_inode_count = 500'000;
  // Up to this State::namespace_bytes, etcd has all the metadata, whatever the disks have.
  uint64_t max_image_bytes = 32 * kMiB;
};

// Destroying the server is equivalent to a crash.
class MetadataServer {
 public:
  static Result<std::unique_ptr<MetadataServer>> start(Runtime& runtime, rpc::Network& network,
                                                       journal::Store& store,
                                                       prometheus::Registry& metrics,
                                                       MetadataServerOptions options);
  virtual ~MetadataServer() = default;

  [[nodiscard]] virtual bool is_active() const = 0;
  // Gives the gauges their current values. Call it before each collection of the metrics.
  virtual void update_gauges() = 0;
};

}  // namespace leasefs::metadata
