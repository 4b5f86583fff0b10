// Tracks which clients of earlier terms have not yet reclaimed, and which files they may write.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/keyed_condition.h"
#include "metadata/term.h"

namespace leasefs::metadata {

class Grace {
 public:
  explicit Grace(Term& term);

  // The client has reconnected, or has no valid tickets: it is silent, or its lease has ended.
  void release_client(const Client& client);

  [[nodiscard]] size_t get_unreclaimed_count() const { return unreclaimed_client_ids_.size(); }
  // Also true for a client of this term, and for one that has been released without a reclaim.
  [[nodiscard]] bool has_reclaimed(ClientId client_id) const {
    return !unreclaimed_client_ids_.contains(client_id);
  }
  // Zero until grace has ended.
  [[nodiscard]] Duration get_duration() const { return duration_; }
  // False while a writer of the file may still stamp with the clock of an earlier term.
  [[nodiscard]] bool may_stamp(FileId file_id) const {
    return !unreclaimed_writer_counts_.contains(file_id);
  }
  Task<> wait_until_may_stamp(FileId file_id);

  // True while a client may have soft layouts that this term does not know: during grace, and then
  // until each silent client has reclaimed or its lease has ended. Also while a client may have
  // deferred opens of files whose leases have been revoked; see pb::DeferOpens.
  [[nodiscard]] bool has_unknown_readers() const {
    return !unreclaimed_client_ids_.empty() || !unknown_reader_ids_.empty() ||
           !deferring_reader_ids_.empty();
  }
  void add_deferring_reader(ClientId client_id) { deferring_reader_ids_.insert(client_id); }
  void remove_deferring_reader(ClientId client_id);
  // Returns the current time while has_unknown_readers(), and then the time at which that ended.
  [[nodiscard]] LocalTime get_retention_end_time() const {
    return has_unknown_readers() ? term_.runtime.get_time() : retention_end_time_;
  }
  // A request needs the space of removed files, so they are no longer kept for silent clients.
  // A client whose tickets are still valid keeps the files of its deferred opens.
  void forget_silent_readers();

 private:
  void release_writer(FileId file_id);

  Term& term_;
  absl::flat_hash_set<ClientId> unreclaimed_client_ids_;
  absl::flat_hash_set<ClientId> unknown_reader_ids_;  // Silent clients without a reclaim.
  absl::flat_hash_set<ClientId> deferring_reader_ids_;
  LocalTime retention_end_time_ = term_.runtime.get_time();
  // The writable layouts of unreclaimed clients. Until a client reclaims, its layouts can only be
  // removed.
  absl::flat_hash_map<FileId, size_t> unreclaimed_writer_counts_;
  Duration duration_ = 0s;
  KeyedCondition file_released_;
};

}  // namespace leasefs::metadata
