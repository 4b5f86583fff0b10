// Applies the stripe planner to a file, given the health of the servers. Stripes that are not used
// are planned only for writers.
#pragma once

#include "metadata/placement/move_budget.h"
#include "metadata/placement/replica_tracker.h"
#include "metadata/placement/stripe_planner.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// Reasons to move replicas of one file that are not journaled.
struct PlacementHints {
  struct Move {
    ServerId source_id = 0;
    ServerId target_id = 0;
  };

  std::map<uint32_t, Move> moves;                // By stripe, from a rebalance.
  std::map<ServerId, LocalTime> rejected_until;  // From LAYOUTERROR.
  // The stripes and servers of the replicas that SlowServerDetector has chosen.
  absl::btree_set<std::pair<uint32_t, ServerId>> slow_replicas;
  // Servers whose copies of the file have stalled. They keep only their replicas in sync.
  absl::btree_set<ServerId> stalled_server_ids;
  LocalTime stall_expiry;
  // The stored sizes of replicas whose estimates fit no target, as of sized_change_count.
  std::optional<uint64_t> sized_change_count;
  std::map<uint32_t, uint64_t> stored_bytes;  // By stripe.
};

struct FilePlan {
  Placement placement;        // With the next epoch if the writable replicas change.
  StripeList fenced_stripes;  // Those whose writable replicas change.
  // Servers with a replica that should move but has no target.
  absl::btree_set<ServerId> blocked_server_ids;
  absl::btree_set<ServerId> draining_server_ids;  // Those that keep a writable replica.
  // By draining server, one in maintenance without which a replica cannot leave it.
  std::map<ServerId, ServerId> awaited_server_ids;
  // Those of the stripes that have no target only because of their estimated size.
  absl::btree_set<ServerId> oversized_server_ids;
  // Those that could take a drain or rebalance move without their grants.
  absl::btree_set<ServerId> recall_server_ids;
  std::vector<SpaceLedger::Move> moves;  // The new ones.
  // A stripe without batches that has no replica in sync and up, but one whose server is connecting
  // or copying. It needs no source until the file has a writer.
  std::optional<uint32_t> pending_stripe;
  size_t unrepaired_stripe_count = 0;  // Stripes with a failed replica that has no target.
};

using CopyCounts = absl::flat_hash_map<ServerId, CopyCount>;

// Returns the rest of the server's maintenance period, or 0.
Duration get_remaining_maintenance(const Term& term, ServerId server_id);
// True if `server` is down and even files without writers must replace it.
bool is_repair_due(const Term& term, const RegisteredServer& server);

class FilePlanner {
 public:
  struct Options {
    bool is_written = false;
    bool may_start_moves = false;
    bool postpones_repairs = false;  // See StripePlanInput.
    // Returns the result of count_copies() for all files. Each new target is added to it.
    std::function<CopyCounts&()> get_total_copy_counts;
  };

  FilePlanner(const Term& term, const DataServers& servers, const ReplicaTracker& tracker,
              const File& file, const PlacementHints& hints, Options options)
      : term_(term),
        servers_(servers),
        tracker_(tracker),
        file_(file),
        hints_(hints),
        options_(options),
        now_(term.runtime.get_time()) {}

  // Returns nullopt if every replica is in sync and none has to move.
  std::optional<FilePlan> plan_file();
  // If the file has writers, adds to `counts` the servers of each stripe that fails is_regular().
  void count_copies(CopyCounts& counts) const;

 private:
  // Returns a superset of the stripes that fail is_regular() and are used or about to be written.
  [[nodiscard]] StripeList list_relevant_stripes() const;
  // The part of get_availability() that is the same for all stripes.
  [[nodiscard]] ServerAvailability get_server_availability(ServerId server_id) const;
  [[nodiscard]] ServerAvailability get_availability(uint32_t stripe, ServerId server_id) const;
  [[nodiscard]] bool is_regular(uint32_t stripe) const;
  // True if the stripe lacks a replica, and a copy is under way that will supply it.
  [[nodiscard]] bool is_being_repaired(uint32_t stripe) const;
  // True if the stripe needs a new replica only for a drain or a rebalance.
  [[nodiscard]] bool is_move_voluntary(uint32_t stripe) const;
  [[nodiscard]] bool needs_source(uint32_t stripe) const;
  // True if the stripe has a replica on a full server, and none that has failed.
  [[nodiscard]] bool is_move_for_space(uint32_t stripe) const;
  [[nodiscard]] bool has_full_server(uint32_t stripe) const;
  // True for an in-sync replica on a full server, while another writable one is not up.
  [[nodiscard]] bool is_full_replica_kept(uint32_t stripe, ServerId server_id) const;
  // True for one of PlacementHints::slow_replicas, unless another replica of the stripe has failed.
  [[nodiscard]] bool is_slow_replica_leaving(uint32_t stripe, ServerId server_id) const;
  // True for a syncing replica whose server has been down for repair_delay, while another replica
  // of the stripe is retired or due for repair.
  [[nodiscard]] bool is_repair_target_down(uint32_t stripe, ServerId server_id) const;
  // True if a writer is about to use a replica that is down and has no data. It moves without a
  // copy, so even during an outage.
  [[nodiscard]] bool is_empty_replica_down(uint32_t stripe, ServerId server_id) const;
  // True if a retired replica of the stripe may be needed for the batches of a writer.
  [[nodiscard]] bool retains_sources(uint32_t stripe) const;
  // See FilePlan::pending_stripe.
  [[nodiscard]] bool is_stripe_pending(uint32_t stripe, const StripePlacement& placement) const;
  // Plans `stripes` in order, and moves those that stay unrepaired to the front.
  FilePlan plan_stripes(std::span<uint32_t> stripes);
  // Reverts the accounting of the targets that plan_stripes() has chosen.
  void discard_targets();
  // Returns false if the stripe lacks a target.
  bool plan_irregular_stripe(uint32_t stripe, FilePlan& plan);
  void record_obstacles(uint32_t stripe, bool lacks_target, FilePlan& plan) const;
  [[nodiscard]] uint64_t estimate_copy_bytes(uint32_t stripe) const;
  std::vector<Candidate>& get_candidates();
  // For a drain or rebalance. Adds to recall_server_ids_ if only grants prevent the move.
  bool fits_move_budget(ServerId server_id, CopyAmount amount);
  std::optional<ServerId> find_target(uint32_t stripe, const StripePlacement& placement,
                                      uint32_t shard_index, const FullSetBuilder& set);

  const Term& term_;
  const DataServers& servers_;
  const ReplicaTracker& tracker_;
  const File& file_;
  const RedundancyScheme scheme_ = file_.placement.scheme;
  const PlacementHints& hints_;
  const Options options_;
  const LocalTime now_;
  // False until the last repair of a written file ends, so that all stripes share one epoch.
  bool may_drop_writable_replicas_ = true;
  std::optional<std::vector<Candidate>> candidates_;
  std::vector<SpaceLedger::Move> moves_;
  std::vector<ServerId> counted_target_ids_;  // Those added to get_total_copy_counts().
  absl::flat_hash_map<ServerId, CopyAmount> planned_amounts_;  // Of the targets chosen so far.
  bool has_refused_for_size_ = false;                          // In the last find_target().
  absl::btree_set<ServerId> recall_server_ids_;                // Likewise.
};

}  // namespace leasefs::metadata
