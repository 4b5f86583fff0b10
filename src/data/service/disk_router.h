// The working disks of a server, and the disk of each replica. A replica lies on one disk, so a
// failed disk costs only its own replicas. See journal/several-disks.md.
#pragma once

#include "data/service/disk_store.h"

namespace leasefs::data {

// Keeps the disk alive for as long as the replica is held.
struct RoutedReplica {
  DiskPointer disk;
  ReplicaPointer replica;  // Null if the replica is unknown.
};

class DiskRouter {
 public:
  explicit DiskRouter(SharedContext& shared)
      : shared_(shared), update_applied_(shared.runtime), mutex_(shared.runtime, 1) {}

  // Of a replica that is also on another disk, only the better copy is used from now on. The other
  // one stays until that has been verified, and repaired from it. The disk is in use as soon as the
  // task completes.
  Task<> add_disk(DiskPointer disk);
  void remove_disk(const DiskStore& disk);
  // After an inventory, which has loaded every copy and removed those of another history: uses the
  // copy of each replica that has the highest version.
  void select_newest_copies();
  [[nodiscard]] std::vector<DiskPointer> list_disks() const;
  [[nodiscard]] size_t get_disk_count() const { return entries_.size(); }

  // Until then, the absence of a replica means nothing.
  void finish_startup() { is_started_ = true; }
  [[nodiscard]] Status check_started() const;

  [[nodiscard]] RoutedReplica find_replica(ReplicaKey key) const;
  // For questions about the extents, which all shards of a stripe share: returns the one that the
  // latest update has assigned to this server, or else any.
  [[nodiscard]] RoutedReplica find_stripe_replica(FileId file_id, uint32_t stripe) const;
  // Fails with kNotReady if no disk works. `copy_bytes` is the size of a replica that is copied.
  Result<RoutedReplica> find_or_add_replica(ReplicaKey key, uint64_t copy_bytes = 0);
  // True if `key` has no disk yet, and the update that may carry its size in `epoch` is missing.
  [[nodiscard]] bool needs_update(ReplicaKey key, uint64_t epoch) const;
  // Requests that update, and waits for it for a limited time.
  Task<> wait_for_update(ReplicaKey key, uint64_t epoch);
  // The following equal those of ReplicaTable, for all disks.
  Status apply_update(const pb::FileUpdate& update, bool may_remove);
  [[nodiscard]] std::vector<FileId> list_files(FileId start_after, size_t max_count,
                                               ReplicaTable::FileFilter filter) const;
  [[nodiscard]] bool is_reconciled() const;
  [[nodiscard]] size_t count_replicas() const;

  // The shortest of all disks, so that only a stall of every disk makes the server count as down.
  [[nodiscard]] Duration get_stall_duration() const;
  // The free space that writes to the file's replicas, present or future, can all use. Without
  // `file_id`, it holds for every file.
  [[nodiscard]] uint64_t get_min_free_bytes(std::optional<FileId> file_id = {}) const;
  // True if a disk is so much fuller than another that it gets no new replicas.
  [[nodiscard]] bool is_unbalanced() const;
  // Lowers the disks' shares of `capacity` by the bytes that some disks store above theirs.
  void divide_capacity();
  // Divides `reserve` among the disks, and samples the progress of the copies. Both lower the free
  // space in the two functions above.
  void reserve_space(const pb::ReplacementReserve& reserve);
  void encode_free_space(pb::SpaceReport& report) const;

 private:
  struct Entry {
    DiskPointer disk;
    absl::btree_set<ReplicaKey> superseded_keys;  // Another disk has the copy that is in use.
    double credit = 0;                            // For the weighted round robin of new replicas.
    absl::btree_map<ReplicaKey, uint64_t> copy_sizes;  // Of the unfinished copies.
    uint64_t uncopied_bytes = 0;                       // What those have yet to store.
    uint64_t sampled_used_bytes = 0;  // Of the disk, when `uncopied_bytes` was computed.
    uint64_t reserved_bytes = 0;      // Its part of the ReplacementReserve.

    [[nodiscard]] ReplicaPointer find_replica(ReplicaKey key) const;
    // As in pb::DiskFreeSpace.
    [[nodiscard]] uint64_t get_free_bytes() const;
    [[nodiscard]] uint64_t get_unreserved_bytes() const;
    // The free space of a disk omits the appends that were pending when it was sampled, although
    // `uncopied_bytes` counts them as stored. So a new copy must fit beside them.
    [[nodiscard]] uint64_t get_required_bytes(uint64_t copy_bytes) const;
    // `copy_bytes` includes the overhead, and is 0 unless the replica is copied.
    ReplicaPointer add_replica(ReplicaKey key, uint64_t copy_bytes);
    void update_uncopied_bytes();
  };

  // A disk with less free space gets no new replicas.
  [[nodiscard]] uint64_t get_min_eligible_free_bytes() const;
  Entry& select_disk(FileId file_id, uint64_t copy_bytes);
  // For a copy that needs reserved space: the fullest disk that fits it, or else the emptiest one.
  Entry& select_reserved_disk(uint64_t copy_bytes);
  // Restarts a copy whose remainder does not fit its disk on a disk that fits all of it. The
  // partial copy is superseded, so it stays until the new one is complete and verified.
  void reassign_blocked_copy(const pb::FileUpdate& file, const pb::ReplicaUpdate& update);
  Status split_update(const pb::FileUpdate& update, bool may_remove);
  void handle_disk_change();
  void start_copy_removal();
  // Runs while there are superseded copies.
  Task<> run_copy_removal();
  Task<> remove_superseded_copy(DiskPointer disk, ReplicaKey key);

  SharedContext& shared_;
  std::vector<Entry> entries_;
  absl::btree_map<FileId, uint64_t> update_epochs_;  // Of recent updates, with several disks.
  Condition update_applied_;
  bool is_started_ = false;
  Semaphore mutex_;  // Held by add_disk().
  TaskScope scope_;
};

}  // namespace leasefs::data
