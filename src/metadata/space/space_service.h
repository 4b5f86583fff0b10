// GETSPACE, and the space grants in OPEN, CONNECT and LAYOUTCOMMIT. See docs/design/protocol.md.
#pragma once

#include <map>

#include "metadata/layout/grace.h"
#include "metadata/placement/repair.h"
#include "metadata/quota/pending_deletions.h"
#include "metadata/servers/update_stream.h"
#include "metadata/sessions.h"
#include "metadata/space/capacity_model.h"
#include "metadata/space/commit_round.h"
#include "metadata/space/presumed_space.h"
#include "metadata/space/space_ledger.h"
#include "metadata/space/spare_selector.h"

namespace leasefs::metadata {

// The limit for base_bytes, and for the desired bytes of one stripe.
inline constexpr uint64_t kMaxUnrequiredBytes = 64 * kMiB;
// Each client is expected to open this many more files for writing.
inline constexpr uint64_t kExpectedLayoutsPerClient = 4;

class SpaceService {
 public:
  SpaceService(Term& term, Sessions& sessions, const DataServers& servers,
               const UpdateStream& updates, Repair& repair,
               const PendingDeletions& pending_deletions, const Grace& grace);

  Result<pb::GetSpace::Reply> get_space(const Caller& caller, const pb::GetSpace::Request& request);
  // Fails with kNoSpace unless `file` can grow by `byte_count` now. It reserves nothing.
  Status check_allocation(const File& file, uint64_t byte_count);
  // See CapacityModel.
  [[nodiscard]] Result<CapacityModel::ClusterSpace> compute_cluster_space(
      const pb::StripingOptions& striping) const;

  // Called before the handler of a request that carries space accounting.
  void process_request(const Caller& caller, const pb::LayoutCommit::Request& request);
  // Called after such a handler has succeeded.
  void process_reply(const Caller& caller, const pb::Open::Request& request,
                     pb::Open::Reply& reply);
  void process_reply(const Caller& caller, const pb::Connect::Request& request,
                     pb::Connect::Reply& reply);
  void process_reply(const Caller& caller, const pb::Heartbeat::Request& request,
                     pb::Heartbeat::Reply& reply);

 private:
  struct LayoutGrant {
    FileId file_id = 0;
    ClientId client_id = 0;
    pb::SpaceAmount amount;
    uint64_t sequence = 0;                   // Of the last GETSPACE.
    bool is_complete = false;                // `amount` is the reply to that request or to OPEN.
    bool is_presumed = false;                // Unknown, until the client sends CONNECT.
    uint64_t max_stored_bytes = UINT64_MAX;  // From the closing LAYOUTCOMMIT.
    std::optional<ClusterTime> wait_start_time;
    // The start of the wait, while files that were unlinked before it still exist.
    std::optional<LocalTime> deletion_wait_time;
    LeaseTimers::Attempts attempts;  // Of a request that needs the space of other clients.
    ClusterTime next_recall_time = 0;
  };

  [[nodiscard]] Status check_registrations() const;
  void presume_grants();
  void end_presumption(LayoutGrant& grant);
  void update_presumed_bytes(ServerId server_id);
  void handle_effects(const Effects& effects);
  LayoutGrant& set_grant(const Layout& layout, pb::SpaceAmount amount, uint64_t max_stored_bytes);
  void remove_grant(LayoutId layout_id, uint64_t max_stored_bytes);
  void encode_grant(const LayoutGrant& grant, pb::SpaceGrant& message) const;

  // The bytes for each stripe that a layout gets without having asked for them.
  [[nodiscard]] uint64_t choose_base_bytes(FileId file_id, uint64_t max_bytes,
                                           uint64_t share_count) const;
  // The same for an OPEN. In a storm of them it reuses the result, which takes a pass over all of
  // the file's servers.
  uint64_t choose_open_base_bytes(FileId file_id);
  [[nodiscard]] uint64_t get_share_count() const;
  [[nodiscard]] pb::SpaceAmount limit_desired_bytes(FileId file_id,
                                                    const pb::SpaceAmount& desired) const;

  // Starts a recall of grants, commits, a compaction or a replica move that may free
  // `required_bytes`, and returns a description of it. Fails with kNoSpace if none can.
  Result<std::string> resolve_shortage(const Caller& caller, const Layout& layout,
                                       ServerId server_id, uint64_t required_bytes);
  // Of the silent clients with a grant. With a `server_id`, it must be known and charged to that.
  [[nodiscard]] std::vector<ClientId> list_silent_holders(ServerId server_id = 0) const;
  void recall_grants(ServerId server_id);
  Task<> run_recalls();
  // Returns the layouts that are charged to any of `server_ids` and have not been recalled lately.
  Task<absl::btree_map<LayoutId, ClientId>> select_recalls(absl::btree_set<ServerId> server_ids);
  void start_commit_round();
  [[nodiscard]] std::optional<ServerId> find_move_target(const File& file, ServerId server_id,
                                                         uint64_t required_bytes) const;
  // True if a full set of other servers has or is copying one of the stripes that the server has.
  [[nodiscard]] bool is_replacement_syncing(const File& file, ServerId server_id) const;
  // True if a server that is up and has a syncing replica of `file` has copied bytes recently.
  [[nodiscard]] bool is_any_copy_progressing(const File& file) const;
  // Returns true if the file's placement has changed, or can once a server is back or a copy ends.
  bool move_replicas(const Layout& layout, ServerId server_id, uint64_t required_bytes);

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  const UpdateStream& updates_;
  Repair& repair_;
  const PendingDeletions& pending_deletions_;
  const Grace& grace_;
  LeaseTimers& timers_ = sessions_.get_lease_timers();
  SpaceLedger& ledger_;
  std::map<LayoutId, LayoutGrant> grants_;
  // Cleared whenever anything but an OPEN may have taken space.
  absl::btree_map<FileId, uint64_t> open_base_bytes_;
  uint64_t remaining_reuse_count_ = 0;
  absl::flat_hash_map<ClientId, size_t> presumed_counts_;  // Of its grants.
  absl::flat_hash_map<ServerId, PresumedSpace> presumed_spaces_;
  absl::btree_set<ServerId> short_server_ids_;  // For the next pass of run_recalls().
  SpareSelector spares_{term_, servers_};
  CapacityModel capacity_{term_, servers_};
  CommitRound commit_round_{term_, sessions_};
  TaskScope recall_scope_;
};

}  // namespace leasefs::metadata
