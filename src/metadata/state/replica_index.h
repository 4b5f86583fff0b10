// The replicas of all files, by server and by condition. It is part of the state, so it is exact
// after every record, on standbys too. See journal/replica-index.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <absl/numeric/int128.h>

#include <array>
#include <deque>

#include "metadata/state/allocation.h"
#include "metadata/state/full_set.h"
#include "metadata/state/server_file_set.h"

namespace leasefs::metadata {

struct File;
namespace stored {
class ReplicaTotals;
}

// Estimates the stored size of one replica from the size and the allocation of its file, as if
// holes were spread evenly; 0 for a stripe without data.
uint64_t estimate_replica_bytes(const File& file, uint32_t stripe);

struct ServerReplicas {
  ServerFileSet file_ids;  // The files with a used stripe on this server; see is_stripe_used().
  uint64_t used_stripe_count = 0;
  uint64_t replica_count = 0;       // With data.
  absl::uint128 logical_bytes = 0;  // With holes, and before compression.
  absl::uint128 estimated_bytes = 0;
  // Erasure-coded files have the index 0.
  std::array<absl::uint128, kMaxMirrorCount + 1> estimated_bytes_by_mirror_count{};
  absl::uint128 syncing_bytes = 0;  // The part of estimated_bytes in REPLICA_SYNCING.
  uint64_t syncing_count = 0;       // The same part of replica_count.
  // The total by which deletions and truncations have lowered estimated_bytes. It wraps around.
  uint64_t removed_bytes = 0;
  // With data and a full set of replicas in sync, which lie in too few failure domains.
  uint64_t colocated_stripe_count = 0;
};

class ReplicaIndex {
 public:
  // Adds the server if it is new. An empty `name` gives it a domain of its own.
  void set_failure_domain(ServerId id, const std::string& name);
  void add_file(const File& file) { count_file(file, 1); }
  void remove_file(const File& file) { count_file(file, -1); }
  // Adds the replicas of `file` to ServerReplicas::removed_bytes.
  void record_deletion(const File& file);
  // Calls `change`, which may alter the stripe's version and the states of its replicas.
  void update_stripe(const File& file, uint32_t stripe, absl::FunctionRef<void()> change);
  // Sets File::size and File::allocation.
  void resize_file(File& file, uint64_t size, Allocation allocation);

  [[nodiscard]] const ServerReplicas& get_replicas(ServerId id) const {
    count_growths();
    return servers_[id - 1].replicas;
  }
  // As get_replicas(), for frequent callers.
  [[nodiscard]] uint64_t get_removed_bytes(ServerId id) const {
    return servers_[id - 1].replicas.removed_bytes;
  }
  // The files with a stripe that does not consist of a full set in sync.
  [[nodiscard]] const FileIdSet& get_irregular_file_ids() const { return irregular_file_ids_; }
  [[nodiscard]] uint64_t get_syncing_replica_count() const { return syncing_replica_count_; }
  // Counts the `replicas` that are in sync and up, as FullSetBuilder does.
  [[nodiscard]] uint32_t count_set_members(RedundancyScheme scheme,
                                           std::span<const ReplicaPlacement> replicas,
                                           absl::FunctionRef<bool(ServerId)> is_up) const;
  // False if failure domains have changed so that stripes on `ring` may have no full set.
  [[nodiscard]] bool is_ring_current(const ServerRing& ring, RedundancyScheme scheme) const;
  // Counts the stripes with data for which count_set_members() is below a full set. The
  // time depends on the servers that are not up and their peers, not on the number of files.
  [[nodiscard]] uint64_t count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const;
  // Counts those of them for which has_enough_sources() is false, in a similar time.
  [[nodiscard]] uint64_t count_unreadable_stripes(absl::FunctionRef<bool(ServerId)> is_up) const;

  // For checkpoints; see replica_totals.cpp.
  void attach_pager(Pager& pager);
  void visit_file_sets(absl::FunctionRef<void(ServerFileSet&)> visit);
  void encode_totals(stored::ReplicaTotals& totals) const;
  // The index must have its servers, and no file.
  Status decode_totals(const stored::ReplicaTotals& totals);
  // Afterwards the index holds no pointer to a file.
  void count_growths() const;

 private:
  // The in-sync replicas of a stripe. Mirrors are sorted.
  struct ReplicaSet {
    RedundancyScheme scheme;
    decltype(StripePlacement::replicas) replicas;

    bool operator==(const ReplicaSet&) const = default;
    template <typename Hash>
    // NOLINTNEXTLINE(readability-identifier-naming)
    friend Hash AbslHashValue(Hash hash, const ReplicaSet& set) {
      for (const ReplicaPlacement& replica : set.replicas) {
        hash = Hash::combine(std::move(hash), replica.server_id);
      }
      return Hash::combine(std::move(hash), set.replicas.size());
    }
  };
  struct ServerEntry {
    ServerReplicas replicas;
    uint32_t domain_index = 0;
    // Of stripes with data, for each set that contains this server.
    absl::flat_hash_map<ReplicaSet, uint64_t> stripe_counts;
  };

  // The size and the allocation with which the servers' byte counts include a file.
  struct CountedSize {
    const File* file = nullptr;
    uint64_t size = 0;
    Allocation allocation;
  };

  void count_resize(const CountedSize& counted) const;
  void count_growth(FileId file_id) const;
  // In both, `sign` is 1 to add and -1 to remove.
  void count_file(const File& file, int sign);
  void count_stripe(const File& file, uint32_t stripe, const StripePlacement& placement, int sign);
  void count_replica_set(ReplicaSet set, int64_t stripe_count);
  // Adds `stripe_count`, which may be negative, to the counts of colocated stripes if `set` is one.
  void count_colocation(const ReplicaSet& set, int64_t stripe_count);
  [[nodiscard]] bool are_groups_current(const ServerRing& ring, RedundancyScheme scheme) const;

  Pager* pager_ = nullptr;
  mutable std::deque<ServerEntry> servers_;
  // Counting a growth takes a pass over the file's stripes, so it waits until the counts are used.
  mutable absl::flat_hash_map<FileId, CountedSize> grown_files_;
  absl::flat_hash_map<std::string, uint32_t> domain_indexes_;
  mutable absl::flat_hash_map<uint64_t, bool> ring_states_;  // is_ring_current() by ring id.
  uint64_t colocated_stripe_count_ = 0;
  FileIdSet irregular_file_ids_;
  uint64_t syncing_replica_count_ = 0;
  uint64_t underreplicated_stripe_count_ = 0;  // With data, and too few replicas in sync.
  absl::flat_hash_map<ReplicaSet, uint64_t> underreplicated_counts_;  // The same by set.
};

}  // namespace leasefs::metadata
