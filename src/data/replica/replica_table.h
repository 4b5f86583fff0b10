// All replicas of a server, and the application of the metadata server's updates to them.
#pragma once

#include "data/replica/replica.h"

namespace leasefs::data {

inline ReplicaKey get_replica_key(const pb::FileUpdate& file, const pb::ReplicaUpdate& update) {
  return {file.file_id(), update.stripe(), update.shard_index()};
}

class ReplicaTable {
 public:
  explicit ReplicaTable(Storage& storage) : context_(storage) {}

  // Registers the logs among `files` without reading them.
  void add_stored_logs(const std::vector<DiskEntry>& files);

  // Returns null if the replica is unknown.
  [[nodiscard]] ReplicaPointer find_replica(ReplicaKey key) const;
  ReplicaPointer find_or_add_replica(ReplicaKey key);
  // Returns the first replica with a key of at least `key`, or null.
  [[nodiscard]] ReplicaPointer find_next_replica(ReplicaKey key) const;
  // Returns up to `max_count` ascending ids, above `start_after`, of files with a log, or also of
  // those with any other replica.
  enum class FileFilter { kStored, kKnown };
  [[nodiscard]] std::vector<FileId> list_files(FileId start_after, size_t max_count,
                                               FileFilter filter) const;
  // Appends the replicas of `file_id` to `messages`.
  void encode_replicas(FileId file_id,
                       google::protobuf::RepeatedPtrField<pb::StoredReplica>& messages) const;

  // Removes the file's unlisted replicas, except for `kept_keys`, only if `may_remove`. Fails on
  // malformed records.
  Status apply_update(const pb::FileUpdate& update, bool may_remove,
                      absl::btree_set<ReplicaKey> kept_keys = {});
  void start_removal(ReplicaPointer replica) { scope_.spawn(remove_replica(std::move(replica))); }
  // True if every replica has been compared with its latest update.
  [[nodiscard]] bool is_reconciled() const {
    return unreconciled_.empty() && reconciler_count_ == 0;
  }
  // True while a removal is about to free space.
  [[nodiscard]] bool is_reclaiming() const { return removal_count_ > 0; }
  // Asks for a FileUpdate through the next heartbeat.
  void request_update(FileId file_id);
  std::vector<FileId> take_update_requests();

  [[nodiscard]] ReplicaContext& get_context() { return context_; }
  [[nodiscard]] size_t get_replica_count() const { return replicas_.size(); }

 private:
  Status update_replica(const pb::FileUpdate& file, const pb::ReplicaUpdate& update);
  Task<> reconcile_replicas();
  Task<> remove_replica(ReplicaPointer replica);

  ReplicaContext context_;
  absl::btree_map<ReplicaKey, ReplicaPointer> replicas_;
  absl::btree_set<ReplicaKey> unreconciled_;
  absl::btree_set<FileId> update_requests_;
  size_t reconciler_count_ = 0;
  size_t removal_count_ = 0;
  TaskScope scope_;
};

}  // namespace leasefs::data
