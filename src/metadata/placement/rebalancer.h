// Moves replicas until the servers hold equal shares of their capacities.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <tuple>

#include "metadata/placement/repair.h"

namespace leasefs::metadata {

class Rebalancer {
 public:
  // Runs while Settings::is_rebalancing is set, and clears it when no move improves the balance
  // and every server is up or draining. A move to an avoided server counts, and is awaited.
  Rebalancer(Term& term, const DataServers& servers, Repair& repair);

  // An estimate from file sizes.
  [[nodiscard]] uint64_t get_remaining_bytes() const;
  // Names a server that the rebalance waits for and that is not expected back soon, or is empty.
  [[nodiscard]] std::string describe_obstacle() const;

 private:
  struct FileMoves {
    FileId file_id = 0;
    std::map<uint32_t, PlacementHints::Move> moves;  // By stripe.
    uint64_t bytes = 0;
  };
  struct AwaitedTarget {
    ServerId server_id = 0;
    LocalTime start_time;
  };
  class Balance;
  using ReplicaSet = absl::flat_hash_set<std::tuple<FileId, uint32_t, ServerId>>;

  Task<> run_rebalance();
  [[nodiscard]] bool is_ready_to_plan() const;
  [[nodiscard]] bool is_stalled(ServerId server_id) const;
  // A server is *avoided* while it is suspected or stalled.
  [[nodiscard]] std::vector<Candidate> list_unavoided_targets() const;
  Task<std::deque<FileMoves>> plan_moves(std::vector<Candidate> targets, size_t max_file_count);
  // Sets queued_moves_, or else awaited_target_ if an avoided server should receive a replica.
  Task<> update_plan();
  Task<> start_queued_moves();

  Term& term_;
  const DataServers& servers_;
  Repair& repair_;
  std::deque<FileMoves> queued_moves_;
  std::vector<FileMoves> running_moves_;
  std::optional<AwaitedTarget> awaited_target_;
  size_t plan_count_ = 0;  // Plans with moves in the current rebalance.
  // Loads that are capped by the reported usage are not additive, so a move and its reverse can
  // both seem to improve them. No stripe returns to the source of such a move in the same
  // rebalance.
  ReplicaSet moved_replicas_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
