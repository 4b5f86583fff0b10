// The replicas of all files, by server and by condition. It is part of the state, so it is exact
// after every record, on standbys too. See journal/replica-index.md.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>
#include <absl/numeric/int128.h>

#include <deque>

#include "metadata/state/file_id_set.h"
#include "protocol/stripe_map.h"

namespace leasefs::metadata {

struct File;

// Estimates the size of one replica from the size of its file; 0 for a stripe without data.
uint64_t estimate_replica_bytes(const File& file, uint32_t stripe);

struct ServerReplicas {
  FileIdSet file_ids;          // The files with a used stripe on this server; see is_stripe_used().
  uint64_t replica_count = 0;  // With data.
  absl::uint128 estimated_bytes = 0;
  absl::uint128 syncing_bytes = 0;  // The part of estimated_bytes in REPLICA_SYNCING.
};

class ReplicaIndex {
 public:
  void resize_servers(size_t server_count) { servers_.resize(server_count); }
  void add_file(const File& file) { count_file(file, 1); }
  void remove_file(const File& file) { count_file(file, -1); }
  // Calls `change`, which may alter the stripe's version and the states of its replicas.
  void update_stripe(const File& file, uint32_t stripe, absl::FunctionRef<void()> change);
  // Sets File::size.
  void resize_file(File& file, uint64_t size);

  [[nodiscard]] const ServerReplicas& get_replicas(ServerId id) const {
    return servers_[id - 1].replicas;
  }
  // The files with a stripe that does not consist of mirror_count replicas in sync.
  [[nodiscard]] const FileIdSet& get_irregular_file_ids() const { return irregular_file_ids_; }
  [[nodiscard]] uint64_t get_syncing_replica_count() const { return syncing_replica_count_; }
  // Counts the stripes with data that have fewer than mirror_count replicas in sync and up. The
  // time depends on the servers that are not up and their peers, not on the number of files.
  [[nodiscard]] uint64_t count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const;

 private:
  // A mirror count, and the sorted servers of at least as many in-sync replicas.
  using MirrorSet = std::pair<uint32_t, absl::InlinedVector<ServerId, 4>>;
  struct ServerEntry {
    ServerReplicas replicas;
    // Of stripes with data, for each set that contains this server.
    absl::flat_hash_map<MirrorSet, uint64_t> stripe_counts;
  };

  // In all three, `sign` is 1 to add and -1 to remove.
  void count_file(const File& file, int sign);
  void count_stripe(const File& file, uint32_t stripe, const StripePlacement& placement, int sign);
  void count_mirror_set(MirrorSet set, int sign);

  std::deque<ServerEntry> servers_;
  FileIdSet irregular_file_ids_;
  uint64_t syncing_replica_count_ = 0;
  uint64_t underreplicated_stripe_count_ = 0;  // With data, and too few replicas in sync.
};

}  // namespace leasefs::metadata
