// What the metadata server expects of one replica, and the life cycle of its store.
#pragma once

#include <absl/container/inlined_vector.h>

#include "data/replica/replica_store.h"

namespace leasefs::data {

// The state that all replicas of a server share. Replicas add themselves to its sets.
struct ReplicaContext {
  explicit ReplicaContext(Storage& shared_storage);

  // True once idle stores should be unloaded, so that a load rarely has to wait.
  [[nodiscard]] bool has_many_open_logs() const {
    return open_logs.get_used_count() > open_logs.get_capacity() * 3 / 4;
  }

  Storage& storage;
  // One permit for each loaded store. A task that holds a store must not load another of this disk.
  Semaphore open_logs;
  absl::btree_set<ReplicaKey> loaded;
  absl::btree_set<ReplicaKey> evicting;         // Their memory is needed, so they admit no request.
  absl::btree_set<ReplicaKey> unreported;       // Their report has changed since it was taken.
  absl::btree_set<ReplicaKey> unmaintained;     // Loaded or changed since their last maintenance.
  absl::btree_set<ReplicaKey> unreadable;       // See ReplicaStore::has_unreadable_chunks().
  absl::btree_set<ReplicaKey> with_lost_bytes;  // See ReplicaStore::has_lost_bytes().
  uint64_t urgent_copy_count = 0;               // The completed transfers of urgent copies.
  // Loaded or not, with more than min_garbage_bytes that reclaiming might free.
  absl::btree_set<ReplicaKey> reclaimable;
  uint64_t min_garbage_bytes = kMiB;
  Condition unload_needed;  // Notified when open logs or index memory are short.
  Condition report_urgent;  // Notified when a report should not wait.
  std::function<void(ReplicaKey)>
      start_copy;  // Invoked whenever needs_copy() may have become true.
};

// The latest ReplicaUpdate.
struct Assignment {
  uint64_t epoch = 0;  // 0 until the first update.
  pb::ReplicaState state = pb::REPLICA_IN_SYNC;
  uint64_t version = 0;
  absl::InlinedVector<ServerId, 2> peer_ids;
  bool is_urgent = false;
  absl::InlinedVector<ServerId, 2> required_source_ids;  // See pb::ReplicaUpdate.
  uint32_t data_shard_count = 1;
  absl::InlinedVector<uint8_t, 16> peer_shard_indexes;  // Of `peer_ids`; empty for a mirror.

  [[nodiscard]] bool is_erasure_coded() const { return data_shard_count > 1; }
};

// Exists for every replica that the server knows of; its store is loaded on demand. A task that
// calls it must hold a ReplicaPointer.
class Replica {
 public:
  // docs/design/data-server.md has the table of transitions.
  enum class State : uint8_t {
    kAbsent,      // It has no files, and version 0.
    kUnread,      // Only the size of its files is known.
    kUnloaded,    // Its version is known too.
    kLoaded,      // It has a store, which creates the files with its first append.
    kLoadFailed,  // A disk error has prevented the last load.
  };

  // `stored_bytes` is the size of the log, or nullopt if there is none.
  Replica(ReplicaContext& context, ReplicaKey key, std::optional<uint64_t> stored_bytes);
  ~Replica();

  // The store accepts appends at least until the caller's next suspension, unless its log failed.
  Task<Result<StorePointer>> load_store();
  // Like load_store(), but first waits up to `timeout` for the store to reach `version`.
  Task<Result<StorePointer>> wait_for_version(uint64_t version, Duration timeout);
  // Frees the store if no task holds it, its log is idle, and its records are durable or the disk
  // has no block for them. The next load applies those again.
  bool try_unload();
  [[nodiscard]] bool is_store_in_use() const { return store_.use_count() > 1; }
  [[nodiscard]] bool has_unsynced_records() const { return durable_version_ < version_; }
  // Asks for maintenance as if the replica had just changed.
  void schedule_maintenance();
  // The replica then neither copies nor reports until its next update.
  void forget_assignment();
  // Deletes the log and forgets the assignment. The replica is then as if it were new.
  Task<> remove();

  // Call reconcile_assignment() afterwards unless is_reconciled().
  void apply_update(Assignment assignment, uint64_t first_version,
                    const std::vector<StripeRecord>& records);
  // Learns the stored version, loading the store only if records or a copy need it.
  Task<> reconcile_assignment();
  // True if the replica has been compared with its assignment.
  [[nodiscard]] bool is_reconciled() const { return is_reconciled_; }
  // Returns nullopt while there is nothing to report. Leaves report_number unset.
  [[nodiscard]] std::optional<pb::ReplicaReport> make_report() const;

  // Waits up to `timeout` until batches 0 to batch_count - 1 are durable, and has them copied.
  // Fails with kNotReady, kNoSpace, or kDataLost if no replica of `epoch` or later has them and
  // their servers have every disk in use.
  Task<Status> confirm_batches(BatchId first_id, uint32_t batch_count, uint64_t epoch,
                               Duration timeout);

  // True if the last copy round, in `epoch` or later, found that no peer has the next version,
  // or if the replica needs a copy and is retired, so that it makes none.
  [[nodiscard]] bool is_next_version_lost(uint64_t epoch) const;

  // For the copier. A round asks the peers of one assignment for what the replica lacks.
  struct CopyRound {
    uint64_t number = 0;
    uint64_t epoch = 0;
    uint64_t version = 0;  // Of the assignment.
    // The batches of every peer that the metadata server deems up were copied, among them a
    // complete one or one of Assignment::required_source_ids. Except in the move of a file with
    // writers, those of a complete peer suffice.
    bool has_enough_sources = false;
    bool has_all_sources = false;  // The batches of every peer were copied.
    // Every needed extent that any peer has intact was copied too.
    bool has_exhausted_peers = false;
    // An I/O error or a disk that is not in use may hide further bytes.
    bool may_have_missed_bytes = false;
    bool is_disk_full = false;  // It has failed for that reason, and no space is being reclaimed.
    // It has started at an ambiguous record, and no peer has applied a commit that this one lacks.
    bool has_latest_content = false;
  };
  // True if the next record is one for which ReplicaState::is_ambiguous() holds.
  [[nodiscard]] bool is_next_record_ambiguous() const;
  [[nodiscard]] bool needs_copy() const;
  [[nodiscard]] bool is_copy_urgent() const;
  [[nodiscard]] bool is_behind() const { return version_ < assignment_.version; }
  [[nodiscard]] bool has_unconfirmed_batches() const;
  CopyRound start_copy_round() {
    return {++copy_round_count_, assignment_.epoch, assignment_.version};
  }
  // Keeps the replica incomplete until a round has enough sources and repairs or confirms the lost
  // extents.
  void require_copy_round() { needs_copy_round_ = true; }
  void notify_batches_copied();
  void finish_copy_round(const CopyRound& round);

  [[nodiscard]] ReplicaKey get_key() const { return key_; }
  [[nodiscard]] const Assignment& get_assignment() const { return assignment_; }
  // Null if it is not loaded.
  [[nodiscard]] const StorePointer& get_store() const { return store_; }
  [[nodiscard]] bool has_log() const;
  // Also true while the first batch waits for the store or for the creation of the log.
  [[nodiscard]] bool may_have_batches() const {
    return has_log() || !file_mutex_.can_acquire(1) || (store_ && !store_->get_log().is_idle());
  }
  [[nodiscard]] uint64_t get_version() const { return version_; }
  [[nodiscard]] bool is_incomplete() const;
  // False if it must not count as a mirror, nor justify the removal of another copy.
  [[nodiscard]] bool is_intact() const { return !is_incomplete() && !has_pending_damage_; }
  // Also true for damage that no replica can repair.
  [[nodiscard]] bool has_corrupt_chunks() const {
    return has_corrupt_chunks_ || has_pending_damage_;
  }
  [[nodiscard]] bool has_lost_bytes() const { return context_.with_lost_bytes.contains(key_); }
  [[nodiscard]] bool has_failed() const;
  [[nodiscard]] uint64_t get_stored_bytes() const { return stored_bytes_; }
  // What a copy of the replica would store: as far as is known, without garbage.
  [[nodiscard]] uint64_t get_copy_bytes() const {
    return store_ ? store_->estimate_live_bytes() : stored_bytes_;
  }
  [[nodiscard]] LocalTime get_last_use_time() const { return last_use_time_; }
  [[nodiscard]] LocalTime get_last_change_time() const { return last_change_time_; }

 private:
  struct ConfirmRequest {
    BatchId first_id;
    uint32_t batch_count = 0;
  };
  struct ReportedState {
    uint64_t durable_version = 0;
    bool is_incomplete = false;
    bool has_failed = false;

    bool operator==(const ReportedState&) const = default;
  };

  [[nodiscard]] LocalTime get_time() const { return context_.storage.get_runtime().get_time(); }
  // True after a restore of the metadata, or briefly after a copy from a peer with later records.
  [[nodiscard]] bool is_ahead() const {
    return assignment_.epoch > 0 && version_ > assignment_.version;
  }
  [[nodiscard]] bool has_batches(const ConfirmRequest& request) const;
  // Returns true once the corrupt chunks have been unrepairable for kLossConfirmationDelay.
  bool confirm_loss(const CopyRound& round);
  Task<Status> open_store();
  // Moves from kUnread to kUnloaded if the log is sealed.
  Task<> read_sealed_header();
  void release_store();
  void set_has_lost_bytes(bool has_lost_bytes);
  void set_pending_bytes(uint64_t byte_count);
  void set_max_reclaimable_bytes(uint64_t byte_count);
  void set_stored_bytes(uint64_t stored_bytes);
  // Applies the queued records that can be applied and publishes any change.
  void refresh();
  void apply_queued_records();
  bool apply_record(StripeRecord record);
  void publish_state();

  ReplicaContext& context_;
  ReplicaKey key_;
  Assignment assignment_;
  // By version: those that are not yet applied, and those that an unloaded store had not synced.
  absl::btree_map<uint64_t, StripeRecord> queued_records_;
  Semaphore::Permit open_log_permit_;  // Held while store_ is set.
  StorePointer store_;
  // Copies of the store's values that outlive it. The versions are 0 in State::kUnread.
  uint64_t version_ = 0;
  uint64_t durable_version_ = 0;
  uint64_t stored_bytes_ = 0;
  uint64_t pending_bytes_ = 0;  // The part of stored_bytes_ that is not durable.
  uint64_t end_offset_ =
      0;  // Of the visible bytes when reconcile_assignment() last found the replica ahead.
  State state_;
  bool is_reconciled_ = true;
  // A syncing replica is complete after a copy round, and at this durable version.
  bool needs_copy_round_ = false;
  // Copies of the store's values that outlive it.
  bool has_pending_damage_ = false;
  bool has_corrupt_chunks_ = false;
  uint64_t required_version_ = 0;
  uint64_t copy_round_count_ = 0;
  CopyRound last_exhaustive_round_;
  CopyRound last_round_;
  // The start of the series of rounds that have had has_exhausted_peers and left corrupt chunks.
  std::optional<LocalTime> unrepairable_since_;
  size_t unrepairable_count_ = 0;  // Of those chunks, after the last round.
  std::list<ConfirmRequest> confirm_requests_;
  ReportedState reported_state_;
  LocalTime last_use_time_;
  LocalTime last_change_time_;
  Semaphore file_mutex_;  // Held while the log is opened or removed.
  Condition version_changed_;
  Condition batches_copied_;
};
using ReplicaPointer = std::shared_ptr<Replica>;

}  // namespace leasefs::data
