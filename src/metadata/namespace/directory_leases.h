// The leases under which a mount resolves names and reports attributes from its cache. They last
// until they are revoked, and are valid while their client has a cache lease. They are not
// journaled. See journal/directory-leases.md and journal/cache-leases.md.
#pragma once

#include "metadata/namespace/cache_leases.h"

namespace leasefs::metadata {

// A directory's *path lease* covers its own mode and owner, and the entries that replies have
// marked as leased, with their attributes unless they are directories. Its *listing lease* adds all
// its attributes and names, and so the absence of every other name. A directory that may take
// checkpoints gets no listing lease, so no step of a checkpoint waits for a holder.
class DirectoryLeases {
 public:
  // A larger file is leased only with a listing lease of its directory.
  static constexpr uint64_t kMaxFileSize = 1 * kMiB;
  // A file of this size that is not executable counts as a checkpoint.
  static constexpr uint64_t kMinCheckpointSize = 16 * kMiB;
  // An inode gets no lease for this long after its last change, nor a directory after a revocation.
  static constexpr Duration kMinUnchangedDuration = 1s;

  DirectoryLeases(Term& term, CacheLeases& cache_leases);

  // Leases the steps of `reply` if the last one may be leased, or is a directory whose listing the
  // caller has leased.
  void lease_path(const Caller& caller, pb::StatPath::Reply& reply);
  // True if lease_entries() would lease the whole listing of `directory`.
  [[nodiscard]] bool may_lease_listing(const Caller& caller, const Inode& directory) const;
  [[nodiscard]] bool has_listing_lease(ClientId client_id, FileId directory_id) const;
  // Leases the entries in `reply`, and with `is_whole_listing` the listing. Returns true if the
  // reply needs a cache lease.
  bool lease_entries(const Caller& caller, const Inode& directory, bool is_whole_listing,
                     pb::ReadDirectory::Reply& reply);
  CacheLeases& get_cache_leases() { return cache_leases_; }

  // Call it, without a later suspension, before a change of the attributes or names of `inodes`, or
  // of the entries of `directories`. Null pointers are skipped. While a lease covers one of them,
  // starts the revocations and fails with kRetryLater. None of them is then leased again for one
  // lease, or until kMinUnchangedDuration after the last successful call.
  Status check_changes(std::initializer_list<const Inode*> inodes,
                       std::initializer_list<const Inode*> directories);
  Status check_change(const Inode& inode) { return check_changes({&inode}, {}); }
  // A client reopens a leased file without an OPEN if it has a closed handle of that user. This
  // keeps it from doing so for a file that some user may not read.
  void restrict_to_public_files(ClientId client_id) { restricted_client_ids_.insert(client_id); }

 private:
  struct Holders {
    absl::btree_set<ClientId> client_ids;
    LocalTime blocked_until = LocalTime::min();
    bool is_revoking = false;
  };
  struct Directory {
    Holders path_holders;  // They include the holders of the listing.
    Holders listing_holders;
    std::vector<FileId> leased_ids;
    LocalTime last_grant_time;
  };
  enum class Scope { kListing, kDirectory, kUnusedDirectory };

  [[nodiscard]] bool has_pending_change(FileId file_id, Scope scope) const;
  [[nodiscard]] bool is_unchanged(int64_t change_time_ns) const;
  [[nodiscard]] bool may_lease_inode(ClientId client_id, const pb::Attributes& attributes,
                                     bool has_listing_lease) const;
  [[nodiscard]] bool may_grant(FileId directory_id, Scope scope) const;
  void add_holder(FileId directory_id, ClientId client_id, Scope scope);
  void add_leased_inode(FileId directory_id, FileId file_id);
  [[nodiscard]] std::vector<FileId> list_directories(FileId file_id) const;
  // These two return true once no lease is left.
  bool revoke_inode(FileId file_id);
  bool revoke_listing(FileId directory_id);
  void revoke_for_record(const stored::Record& record);
  Task<> run_revocation(FileId directory_id, Scope scope);
  Task<> remove_unused_directories();

  Term& term_;
  CacheLeases& cache_leases_;
  size_t holder_count_ = 0;
  absl::btree_set<ClientId> restricted_client_ids_;
  absl::btree_map<FileId, Directory> directories_;
  absl::btree_set<std::pair<FileId, FileId>> leased_inodes_;  // The inode and the directory.
  // When the repetition of a refused change is no longer expected. kListing stands for the entries.
  absl::btree_map<std::pair<FileId, Scope>, LocalTime> pending_changes_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
