// The space that layouts were granted, and what that leaves on each data server. Not journaled.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>

#include <algorithm>
#include <deque>
#include <vector>

#include "metadata/space/removal_tracker.h"
#include "metadata/state/state.h"
#include "protocol/control.pb.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// A grant is charged to the server of each writable replica, and follows placement changes. Bytes
// that a layout reports as stored stay charged until a heartbeat's free_bytes reflects them.
class SpaceLedger {
 public:
  // More than any grants can use. It also stands for a file system without a limit.
  static constexpr uint64_t kMaxInodeCount = uint64_t{1} << 40;
  // For the replica, its growth, and the space that the target then keeps for a replacement.
  static constexpr uint64_t kTargetBytesPerMovedByte = 3;
  // Smaller replicas are not tracked; a copy of one fits into a data server's reserve.
  static constexpr uint64_t kMinTrackedReplicaBytes = 64 * kKiB;

  struct ServerSpace {
    bool has_report = false;
    bool is_reclaiming = false;
    // The server has freed all the space that it can after the changes before this time.
    ClusterTime reclaimed_time = 0;
    ClusterTime shortage_end_time = 0;  // Until then, the server is told to reclaim space.
    ClusterTime last_grant_time = 0;    // An upper bound while grants are being recalled.
    ClusterTime recall_end_time = 0;    // Until then, only required bytes are granted.
    uint64_t free_bytes = 0;
    uint64_t granted_bytes = 0;
    uint64_t presumed_bytes = 0;       // See PresumedSpace.
    uint64_t unsampled_bytes = 0;      // Stored, and possibly not yet subtracted from free_bytes.
    uint64_t copy_bytes = 0;           // What moves and written syncing replicas still lack.
    uint64_t reported_copy_bytes = 0;  // The part that the limits of its disks exclude.
    uint64_t replacement_bytes = 0;    // Kept free for the written replicas of a server that fails.
    uint64_t spare_bytes = 0;  // Likewise, for the files whose spare it is; see SpareSelector.
    uint64_t free_inode_count = kMaxInodeCount;
    // The replicas of files with grants, and of those whose grants have ended since the sample.
    uint64_t charged_replica_count = 0;
    // Set for one file on a server with several disks: the space that those leave for its writes.
    uint64_t disk_limit_bytes = UINT64_MAX;

    [[nodiscard]] uint64_t get_charged_bytes() const {
      return granted_bytes + presumed_bytes + unsampled_bytes;
    }
    // Charges of up to this many bytes cannot create more than free_inode_count files.
    [[nodiscard]] uint64_t get_inode_limit_bytes() const;
    // The upper limit of get_charged_bytes() for a further grant. `target_count` is from
    // FileSpace::get_target_count().
    [[nodiscard]] uint64_t get_grantable_bytes(double target_count) const;
  };
  struct ReplicaCount {
    ServerId server_id = 0;
    uint32_t count = 0;
  };
  // The copy of a drain or a rebalance.
  struct Move {
    ServerId target_id = 0;
    uint32_t stripe = 0;
    uint64_t byte_count = 0;
    uint64_t copied_bytes = 0;
  };
  // A file of which a layout has a grant.
  struct FileSpace {
    Placement placement;
    std::vector<ReplicaCount> replica_counts;  // Of the writable replicas.
    // The servers among which the replicas of a failed one are spread; 0 if no space is kept.
    size_t target_count = 0;
    // For the servers that would get more than that share: their replicas for each one they get.
    absl::flat_hash_map<ServerId, double> lower_target_counts;
    size_t grant_count = 0;
    uint64_t base_bytes = 0;  // This and extra_bytes are the sums of the grants.
    absl::btree_map<uint32_t, uint64_t> extra_bytes;
    absl::flat_hash_map<uint32_t, uint64_t> stored_bytes;  // By stripe, of an in-sync replica.
    // These three are for a file with one stripe.
    std::vector<ServerId> spare_ids;
    uint64_t spare_bytes = 0;       // What each spare keeps: the replica's size and the grants.
    uint64_t unreported_bytes = 0;  // Stored, and possibly not yet part of stored_bytes.

    [[nodiscard]] uint32_t get_replica_count(ServerId id) const;
    [[nodiscard]] double get_target_count(ServerId id) const;
    [[nodiscard]] bool has_spare(ServerId id) const {
      return std::ranges::count(spare_ids, id) > 0;
    }
  };

  // Adds `amount`, whose stripes must exist, to the charges for `file`.
  void add_grant(const File& file, const pb::SpaceAmount& amount, size_t grant_count = 1);
  // Reverts add_grant(). Up to `max_stored_bytes` of each stripe stay charged until sampled.
  void remove_grant(FileId file_id, const pb::SpaceAmount& amount, uint64_t max_stored_bytes);
  // Moves the charges of the changed stripes. The time does not depend on the other stripes.
  void update_placements(const State& state, std::span<const Effects::ChangedStripe> changes);
  // Keeps what the copy lacks out of further grants.
  void add_move(FileId file_id, const Move& move);
  // Takes effect in the next record_heartbeat().
  void remove_finished_moves(ServerId server_id, const State& state);
  void set_spares(FileId file_id, std::vector<ServerId> spare_ids);
  // `now` must not be later than the space_time of the heartbeat's reply.
  void record_heartbeat(ServerId server_id, const pb::Heartbeat::Request& request, ClusterTime now);
  void set_domain(ServerId id, uint32_t domain_index) { get_entry(id).domain_index = domain_index; }
  void set_presumed_bytes(ServerId id, uint64_t count) { get_entry(id).presumed_bytes = count; }
  RemovalTracker& get_removals(ServerId id) { return get_entry(id).removals; }
  void extend_shortage(ServerId server_id, ClusterTime now);
  void extend_recall(ServerId server_id, ClusterTime now);
  void record_grant_time(ServerId server_id, ClusterTime now);
  // Called for a heartbeat's reply that reports a shortage. The server has applied the changes
  // before `applied_time`.
  void record_reclaim_request(ServerId server_id, ClusterTime applied_time, ClusterTime now);
  // Adds unsized_file_ids to a heartbeat's `reply`, whose space_time must be set.
  void request_replica_sizes(ServerId server_id, pb::Heartbeat::Reply& reply);

  // See RemovalTracker.
  [[nodiscard]] uint64_t get_unreported_bytes(ServerId id, uint64_t removed_bytes) const {
    return id < servers_.size() ? servers_[id].removals.get_unreported_bytes(removed_bytes) : 0;
  }
  // True while the server's `replacement_bytes` or `spare_bytes` may rest on estimates.
  [[nodiscard]] bool has_unsized_files(ServerId id) const;
  [[nodiscard]] bool is_short(ServerId id, ClusterTime now) const {
    return now < get_server(id).shortage_end_time;
  }
  [[nodiscard]] const FileSpace* find_file(FileId id) const { return find_value(files_, id); }
  [[nodiscard]] const auto& get_files() const { return files_; }
  [[nodiscard]] const ServerSpace& get_server(ServerId id) const;
  // As get_server(), limited to an equal share of a file system that the server shares.
  [[nodiscard]] ServerSpace get_share(ServerId id) const {
    const bool is_shared = id < servers_.size() && !servers_[id].file_system_id.empty();
    return is_shared ? divide_file_system(id) : get_server(id);
  }
  // As get_share(), if the server were a spare of `file`.
  [[nodiscard]] ServerSpace get_spare_share(ServerId id, const FileSpace& file) const;
  // The servers whose space is that of `id`, in ascending order and including it.
  [[nodiscard]] std::vector<ServerId> list_sharing_servers(ServerId id) const;
  // The space for a new replica. Grants do not count: the copy waits for their recall.
  [[nodiscard]] uint64_t get_placeable_bytes(ServerId id) const;
  // The total size of the replicas that may move from a full server to `id`. It excludes granted
  // space and `replacement_bytes`, and leaves a margin so that `id` does not become full too.
  [[nodiscard]] uint64_t get_max_move_bytes(ServerId id) const;
  // False if the disks of `id` cannot take further moves of `total_bytes` in parts of `part_bytes`
  // and still keep the space for replacements. True for a server with one disk.
  [[nodiscard]] bool has_disk_space_for_moves(ServerId id, uint64_t part_bytes,
                                              uint64_t total_bytes) const;
  // True if a disk of `id` has `byte_count` of unreserved space, however the server distributes
  // `planned_bytes` and the copies that it has not reported yet. True for a server with one disk.
  [[nodiscard]] bool has_disk_for_copy(ServerId id, uint64_t byte_count,
                                       uint64_t planned_bytes) const;
  // The size of the largest replacement that a disk of `id` can take; UINT64_MAX with one disk.
  [[nodiscard]] uint64_t get_max_disk_bytes(ServerId id) const;
  // By how much the file's replicas can grow in total before those that `id` gets at a failure may
  // no longer fit its disks.
  [[nodiscard]] uint64_t get_max_growth_bytes(ServerId id, FileId file_id) const;
  [[nodiscard]] pb::ReplacementReserve get_replacement_reserve(ServerId id) const;
  // The size of a replica of the stripe, with uncommitted batches; 0 for a file without grants.
  [[nodiscard]] uint64_t get_replica_bytes(FileId file_id, uint32_t stripe) const;
  // As get_replica_bytes(), for the writable replica on one server; 0 if it is not tracked.
  [[nodiscard]] uint64_t get_reported_bytes(ServerId id, FileId file_id, uint32_t stripe) const;

 private:
  struct ReclaimRequest {
    ClusterTime reply_time = 0;
    ClusterTime applied_time = 0;
  };
  struct SizeRequest {
    FileId file_id = 0;
    std::optional<ClusterTime> reply_time;  // Of the first heartbeat reply that carried it.
    uint64_t unreported_bytes = 0;          // The part of the file's that the answer covers.
  };
  struct Release {
    uint64_t byte_count = 0;
    uint64_t replica_count = 0;
  };
  struct ServerEntry : ServerSpace {
    std::string file_system_id;  // As in pb::SpaceReport.
    uint64_t file_system_free_bytes = 0;
    uint64_t used_bytes = UINT64_MAX;
    uint64_t pending_bytes = 0;            // As in pb::SpaceReport. It is part of unsampled_bytes.
    std::vector<pb::DiskFreeSpace> disks;  // As in pb::SpaceReport.
    uint64_t max_replacement_bytes = 0;    // The largest replica in replacement_bytes.
    RemovalTracker removals;
    absl::btree_map<std::pair<FileId, uint32_t>, Move> moves;
    std::deque<SizeRequest> size_requests;
    uint32_t domain_index = 0;
    ClusterTime report_time = 0;
    // From record_reclaim_request(), until a later sample finds nothing to reclaim.
    std::optional<ReclaimRequest> reclaim_request;
    Release last_release;  // The unsampled charges since the last heartbeat.
    // The other unsampled charges, by the space_time of the heartbeat reply that followed their
    // release.
    std::deque<std::pair<ClusterTime, Release>> releases;
    absl::btree_map<std::pair<FileId, uint32_t>, uint64_t> replica_bytes;  // Of files with grants.
    // The spare_bytes of the files whose spare it is, summed by mirror.
    absl::flat_hash_map<ServerId, uint64_t> spare_sums_by_mirror;
    absl::btree_multiset<uint64_t> spare_sums;   // The values of spare_sums_by_mirror.
    absl::btree_multiset<uint64_t> spare_sizes;  // The spare_bytes of each of those files.
  };

  ServerEntry& get_entry(ServerId id);
  [[nodiscard]] ServerSpace divide_file_system(ServerId id) const;
  // Adds the servers with syncing replicas to `copy_target_ids`, for update_copy_targets().
  void adopt_placement(const File& file, FileSpace& space,
                       absl::btree_set<ServerId>& copy_target_ids);
  // As adopt_placement(), for one stripe. Returns true if FileSpace::replica_counts has changed.
  bool update_stripe(const File& file, FileSpace& space, uint32_t stripe,
                     absl::btree_set<ServerId>& copy_target_ids);
  // Adds a writable replica of `stripe` with its charges if `sign` is 1; removes one if it is -1.
  void count_replica(FileSpace& space, uint32_t stripe, ServerId server_id, int sign);
  // Takes a pass over all tracked replicas of each server.
  void update_copy_targets(const absl::btree_set<ServerId>& server_ids);
  void update_target_counts(const File& file, FileSpace& space) const;
  void presume_replica_sizes(const File& file, FileSpace& space);
  void record_unreported_bytes(FileId file_id, FileSpace& space, uint64_t byte_count);
  void update_spare_charges(FileSpace& space);
  // Changes the file's charge on each of its spares from `old_bytes` to `new_bytes`.
  void charge_spares(const FileSpace& space, uint64_t old_bytes, uint64_t new_bytes);
  void charge_servers(const FileSpace& file, const pb::SpaceAmount& amount);
  void discharge_servers(const FileSpace& file, const pb::SpaceAmount& amount,
                         uint64_t max_stored_bytes);
  void record_file_system(ServerId server_id, const pb::SpaceReport& report);
  void record_replica_size(ServerId server_id, const pb::ReplicaSize& size);
  void update_replica_charges(ServerId server_id);

  std::vector<ServerEntry> servers_;  // By id.
  absl::node_hash_map<FileId, FileSpace> files_;
  absl::flat_hash_map<std::string, absl::btree_set<ServerId>> servers_by_file_system_;
};

// Calls `visit(server_id, byte_count)` for the extra bytes of `amount` on each writable replica.
template <typename Visitor>
void visit_extra_bytes(const Placement& placement, const pb::SpaceAmount& amount, Visitor visit) {
  for (int index = 0; index < amount.stripes_size(); ++index) {
    for (const ReplicaPlacement& replica : placement.stripes[amount.stripes(index)].replicas) {
      if (replica.is_writable()) visit(replica.server_id, amount.extra_bytes(index));
    }
  }
}

}  // namespace leasefs::metadata
