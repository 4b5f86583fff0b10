// How the invocations on several machines find each other before a run.
#pragma once

#include <optional>
#include <vector>

#include "bench/message_socket.h"

namespace leasefs::bench {

struct RankRange {
  uint32_t offset = 0;
  uint32_t count = 0;
};

struct RendezvousOptions {
  std::string coordinator_address;  // Unused if `ranks` is every rank.
  std::string workload;             // Must be equal on all machines.
  RankRange ranks;
  uint32_t total_rank_count = 0;
  uint64_t seed = 0;  // The coordinator's seed applies to all machines.
  Duration timeout = 10min;
};

// The invocation with rank 0 is the coordinator.
struct Rendezvous {
  std::optional<MessageSocket> coordinator;                   // Absent on the coordinator.
  std::vector<std::pair<RankRange, MessageSocket>> machines;  // On the coordinator: the others.
  uint64_t seed = 0;
};

// On the coordinator, returns once every rank has joined exactly once.
Result<Rendezvous> join_machines(const RendezvousOptions& options);

}  // namespace leasefs::bench
