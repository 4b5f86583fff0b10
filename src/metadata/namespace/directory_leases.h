// Short leases under which a mount resolves names and reports attributes from its cache. Each use
// waits only for a clock probe, which shows that the lease has not expired. They are not journaled.
// See journal/directory-leases.md.
#pragma once

#include "metadata/layout/view_leases.h"

namespace leasefs::metadata {

// A directory's lease covers what replies have marked as leased under its current version: the
// directory's own mode and owner, entries that lead to a leased file, and the attributes of such
// files. It never covers a missing name, a directory's times, or a large or recently changed file,
// so no step of a checkpoint waits for a holder.
class DirectoryLeases {
 public:
  // The longest time for which an unreachable holder delays a change.
  static constexpr Duration kDuration = 100ms;
  static constexpr uint64_t kMaxFileSize = 1 * kMiB;
  // A file gets no lease for this long after its last change, nor a directory after a revocation.
  static constexpr Duration kMinUnchangedDuration = 1s;

  DirectoryLeases(Term& term, ViewLeases& view_leases);

  // Adds the leases of the directories in `reply`. They cover its steps if `is_complete` and the
  // last one is a file that may be leased.
  void lease_path(ClientId client_id, bool is_complete, pb::StatPath::Reply& reply);
  void lease_listing(ClientId client_id, FileId directory_id, pb::ReadDirectory::Reply& reply);
  // Call it, without a later suspension, before a change of the attributes or names of `inode`.
  // While a lease covers it, starts the revocation and fails with kRetryLater.
  Status check_change(const Inode& inode);
  // A client reopens a leased file without an OPEN if it has a closed handle of that user. This
  // keeps it from doing so for a file that some user may not read.
  void restrict_to_public_files(ClientId client_id) { restricted_client_ids_.insert(client_id); }
  // Returns once no client relies on anything that has been leased so far.
  Task<> end_all_leases();

 private:
  struct Directory {
    uint64_t version = 0;
    std::vector<FileId> leased_ids;
    LocalTime last_grant_time;
    LocalTime blocked_until;
    bool is_revoking = false;
  };

  [[nodiscard]] bool may_lease_file(ClientId client_id, const pb::Attributes& attributes) const;
  // Returns false if the directory gets no lease now.
  bool grant_lease(ClientId client_id, FileId directory_id, pb::DirectoryLease& lease);
  void add_leased_inode(FileId directory_id, FileId file_id);
  void remove_leased_inodes(FileId directory_id, Directory& directory);
  [[nodiscard]] std::vector<FileId> list_directories(FileId file_id) const;
  void start_revocations(FileId file_id);
  void revoke_for_record(const stored::Record& record);
  Task<> revoke_directory(FileId directory_id);
  Task<> remove_unused_directories();

  Term& term_;
  ViewLeases& view_leases_;
  uint64_t last_version_ = 0;
  size_t suspension_count_ = 0;  // Nothing is leased unless it is 0.
  absl::btree_set<ClientId> restricted_client_ids_;
  absl::btree_map<FileId, Directory> directories_;
  absl::btree_set<std::pair<FileId, FileId>> leased_inodes_;  // The inode and the directory.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
