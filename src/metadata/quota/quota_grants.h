// Adds the quota part to space grants, so that no write which has returned can exceed a byte limit.
// Files without such a limit have no state here. Not journaled. See journal/quotas.md.
#pragma once

#include "metadata/space/commit_round.h"
#include "metadata/space/space_service.h"
#include "metadata/space/space_waiters.h"

namespace leasefs::metadata {

class QuotaGrants {
 public:
  QuotaGrants(Term& term, Sessions& sessions, SpaceService& space, const Grace& grace);

  // SpaceService::get_space(), within the quotas of the file.
  Result<pb::GetSpace::Reply> get_space(const Caller& caller, const pb::GetSpace::Request& request);
  // Called after SpaceService::process_reply().
  void process_reply(const pb::Open::Request& request, pb::Open::Reply& reply);
  void process_reply(const pb::Connect::Request& request, const pb::Connect::Reply& reply);
  // For `fallocate`: checks that the parts of `range` that have no data fit into the quotas of the
  // file and, with `checks_space`, onto its servers. It reserves nothing.
  Status check_allocation(const File& file, ByteRange range, bool checks_space);
  // What the quota has neither charged nor granted to a known grant. It must have a byte limit.
  [[nodiscard]] uint64_t get_available_bytes(QuotaKey key) const;
  // Checks that `byte_count` bytes that enter the quota leave room for the writes that it has
  // granted. Fails with kRetryLater while the writers return their unused grants.
  Status check_ungranted_room(QuotaKey key, uint64_t byte_count);
  // Call it before the record of a new transaction is written. Returns the part of its
  // written bytes that may fill holes, which excludes the overwrites that needed no grant.
  [[nodiscard]] uint64_t charge_commit(const Layout& layout,
                                       const pb::LayoutCommit::Request& request) const;
  // Fails if other writers were granted the room for the transaction while its client was silent.
  [[nodiscard]] Status check_commit(const Layout& layout,
                                    const pb::LayoutCommit::Request& request) const;
  // Call it after a change of the quota's limits. If they no longer cover its grants, these become
  // invalid, so that wait_for_recalls() waits for them.
  void invalidate_excess_grants(QuotaKey key);
  // Recalls the grants that a change of limits, owners or names has invalidated. Call it after such
  // a change, and periodically because a client may miss a recall.
  void recall_invalid_grants();
  // True while a record that takes an open file out of its last quota is not durable. A failover
  // could undo it, so a grant without a quota must wait for the journal.
  [[nodiscard]] bool has_pending_exemption() const { return pending_exemption_count_ > 0; }
  // Increases whenever a file that is open for writing enters a quota, or gets a hole while its
  // writers presume that it has none, and in invalidate_excess_grants().
  [[nodiscard]] uint64_t get_invalidation_count() const { return invalidation_count_; }
  // For the files to which that has happened since get_invalidation_count() was
  // `invalidation_count`: recalls their grants, and waits until they are returned, for at most a
  // lease.
  Task<> wait_for_recalls(uint64_t invalidation_count);

 private:
  struct LayoutQuota {
    uint64_t byte_count = 0;   // Stays charged after a commit, until the client reports again.
    uint64_t sequence = 0;     // Of the last GETSPACE.
    uint64_t transaction = 0;  // The last one that was committed at that time.
    bool is_complete = false;  // `byte_count` is the reply to that request or to OPEN.
    bool is_presumed = false;  // An estimate, until the client sends CONNECT.
    // Its client has reclaimed more than was left. Until its next write call gets a grant.
    bool is_overcommitted = false;
    bool had_free_overwrites = false;  // Any of its grants may have had an allocated_end.
    std::optional<ClusterTime> wait_start_time;
    LeaseTimers::Attempts attempts;  // Since then.
  };
  struct FileQuota {
    QuotaKeys keys;
    std::map<LayoutId, LayoutQuota> layouts;
    uint64_t invalidation_number =
        0;  // get_invalidation_count() after its last increase for this file.
    bool has_free_overwrites = false;  // A grant may have an allocated_end.
  };
  struct Account {
    Account(Term& term, Sessions& sessions) : round(term, sessions) {}

    uint64_t granted_bytes = 0;
    uint64_t presumed_bytes = 0;  // Part of granted_bytes.
    PresumedSpace presumed_space;
    bool has_granted_beside_silence = false;  // While less than presumed_bytes may have been kept.
    LeaseTimers::Attempts attempts;           // Of check_ungranted_room().
    size_t layout_count = 0;
    absl::btree_set<FileId> file_ids;
    CommitRound round;  // Replaces the grants by the bytes that the layouts have accepted.
  };

  Result<pb::GetSpace::Reply> try_get_space(const Caller& caller,
                                            const pb::GetSpace::Request& request);
  void handle_effects(const Effects& effects);
  void update_all_files();
  // Moves the file's grants to the quotas that it is now subject to.
  void update_file(FileId file_id);
  // The file's layouts stay in the running rounds of `kept_keys`, which wait for their answers.
  void remove_file(FileId file_id, const QuotaKeys& kept_keys);
  LayoutQuota& set_grant(FileQuota& file, LayoutId layout_id, uint64_t byte_count,
                         bool is_presumed = false);
  void remove_grant(FileId file_id, LayoutId layout_id, const QuotaKeys& kept_keys = {});

  // As get_available_bytes(), without what is kept for presumed grants.
  [[nodiscard]] uint64_t get_grantable_bytes(QuotaKey key) const;
  // The bytes that a layout gets beyond those it requires; at most as many as `space` covers.
  [[nodiscard]] uint64_t choose_extra_bytes(FileId file_id, const pb::SpaceAmount& space,
                                            bool is_requested) const;
  void encode_grant(FileId file_id, LayoutQuota& grant, pb::SpaceGrant& message);
  [[nodiscard]] bool has_excess_grants(QuotaKey key) const;
  // While this is true, the quota grants only required bytes.
  [[nodiscard]] bool is_short(const Account& account) const;
  // Starts a round that may make `required_bytes` available. Fails if the last one has not.
  Status resolve_shortage(const Caller& caller, QuotaKey key, const FileQuota& file,
                          LayoutQuota& grant, uint64_t required_bytes);
  // As resolve_shortage(), for a request that a round from `wait_start_time` on can refuse.
  Status request_round(QuotaKey key, ClusterTime wait_start_time, uint64_t required_bytes);
  // The grants of the layouts that have not committed since they reported.
  [[nodiscard]] uint64_t sum_uncommitted_bytes(const Account& account) const;
  [[nodiscard]] absl::btree_map<LayoutId, ClientId> list_holders(const Account& account) const;

  Term& term_;
  Sessions& sessions_;
  SpaceService& space_;
  const Grace& grace_;
  SpaceWaiters waiters_{term_, sessions_};
  uint64_t scope_version_ = 0;
  uint64_t invalidation_count_ = 0;
  size_t pending_exemption_count_ = 0;
  std::map<FileId, FileQuota> files_;  // Open for writing, and subject to a byte limit.
  std::map<QuotaKey, Account> accounts_;
  // Layouts whose grant was made without regard to their present quotas.
  absl::btree_set<LayoutId> invalid_layout_ids_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
