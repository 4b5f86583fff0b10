// The space that drains and rebalances may use. They leave each server a tenth of its usable space,
// for clients and for repairs, and at least the room that it keeps for replacing written replicas.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

struct CopyAmount {
  uint64_t byte_count = 0;
  uint64_t copy_count = 0;

  // The disk space that the copies take beyond `byte_count`.
  [[nodiscard]] uint64_t estimate_overhead_bytes() const;
  [[nodiscard]] uint64_t estimate_disk_bytes() const {
    return byte_count + estimate_overhead_bytes();
  }
};

// True if `amount` may move to `server`, beside the copies that it is receiving and `charged_bytes`
// of writes.
bool has_move_budget(const Term& term, const RegisteredServer& server, CopyAmount amount,
                     uint64_t charged_bytes);
// Returns the free space of the server's emptiest disk, since a replica lies on one.
uint64_t get_max_replica_bytes(const RegisteredServer& server);

// Estimates the size of the replicas on `server`.
uint64_t estimate_stored_bytes(const State& state, const RegisteredServer& server);

// Fails with kNoSpace if the replicas of the draining servers that are up do not fit on the others.
Status check_drain_space(const Term& term, const DataServers& servers);

}  // namespace leasefs::metadata
