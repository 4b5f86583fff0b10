// Decides when the placement of each file is planned again, and journals the result. Files with
// writers are planned at once. The others, the *backlog*, are taken from the replica index, with a
// bounded number of concurrent copies.
#pragma once

#include "metadata/placement/copy_stall_detector.h"
#include "metadata/placement/file_planner.h"
#include "metadata/placement/slow_server_detector.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class Repair {
 public:
  Repair(Term& term, DataServers& servers, const ReplicaTracker& tracker);

  // Plans the file soon, without starting a drain or rebalance copy.
  void schedule_file(FileId file_id);
  // Moves a file that is about to get its first writer away from servers that take no writes.
  // Fails if it cannot leave a server that is reported as drained, whose disk may be discarded.
  // Fails with kRetryLater while it has a FilePlan::pending_stripe.
  Status prepare_for_writing(const File& file);
  // Handles LAYOUTERROR. Fails with kNoSpace if `is_full` and a replica has no other target.
  Status reject_server(const Layout& layout, const pb::LayoutError::Request& request);
  void process_report(const pb::ReplicaReport& report);
  // Returns the files on whose replicas the server should report, for their stored sizes.
  absl::btree_set<FileId> take_report_requests(ServerId server_id);
  // Returns true if grants have kept a move away from the server since the last call.
  bool take_recall_request(ServerId server_id) { return recall_server_ids_.erase(server_id) > 0; }
  [[nodiscard]] bool has_recall_requests() const { return !recall_server_ids_.empty(); }
  // Discards what clients have reported about the previous process of a server.
  void forget_rejections(ServerId server_id);
  // Starts or stops moving replicas after a change of Server::is_draining.
  void handle_drain_change();

  // True if `file` has no writers, or has had them for move_delay since the first call.
  // A move would add a replica to every write, and each commit would wait for its copy.
  bool admit_moves(const File& file);
  // Starts rebalance moves, by stripe.
  void start_moves(const File& file, std::map<uint32_t, PlacementHints::Move> moves);
  // For a drain or a rebalance, which share the budget of repairs.
  [[nodiscard]] bool can_start_copy() const { return all_copies_.has_room(servers_); }
  // True if a replica on the server has recently found no target.
  [[nodiscard]] bool is_move_blocked(ServerId server_id) const;
  // Returns a server in maintenance whose return the drain of `server_id` waits for.
  [[nodiscard]] std::optional<ServerId> find_awaited_server(ServerId server_id) const;
  [[nodiscard]] const CopyStallDetector& get_stall_detector() const { return stall_detector_; }

 private:
  struct CopyLoad {
    size_t cost = 0;
    size_t file_count = 0;

    void add_file(size_t file_cost);
    [[nodiscard]] bool has_room(const DataServers& servers) const;
  };
  struct AwaitedServer {
    ServerId server_id = 0;
    uint64_t pass_number = 0;
  };
  // A repeated iteration over files in the order of their ids.
  struct BacklogPass {
    uint64_t number = 0;
    FileId last_file_id = 0;  // 0 between two passes.
    LocalTime next_start_time;
  };

  [[nodiscard]] FilePlanner make_planner(const File& file, FilePlanner::Options options);
  CopyCounts& get_copy_counts();
  // Journals the plan and returns it, without its placement.
  FilePlan plan_file(const File& file, FilePlanner::Options options);
  // Returns false if the file rejects the server already.
  bool add_rejection(FileId file_id, ServerId server_id, Duration duration);
  // For every file that the client writes.
  void reject_domain(ClientId client_id, uint32_t domain_index);
  void reject_stalled_target(const File& file, ServerId server_id);
  void skip_stalled_source(const File& file, ServerId server_id);
  void move_slow_replica(FileId file_id, uint32_t stripe, ServerId server_id);
  // True for repair_delay from the first call on, if `file` is erasure-coded and has writers. Every
  // commit would wait for a new shard, whose server receives data_shard_count times its size.
  bool should_postpone_repairs(const File& file);
  void plan_background_file(const File& file);
  void request_stored_sizes(const File& file, const absl::btree_set<ServerId>& server_ids);
  void remove_finished_moves(const File& file);
  void request_planning();
  Task<> plan_scheduled_files();
  Task<> plan_backlog();
  [[nodiscard]] bool has_room(const BacklogPass& pass) const;
  [[nodiscard]] bool is_pass_due(const BacklogPass& pass) const;
  // Plans the next members of `file_id_sets`, and starts over at the end.
  Task<> advance_pass(BacklogPass& pass, std::span<const FileIdSet* const> file_id_sets);
  void update_copying_files();
  void remove_expired_rejections();

  Term& term_;
  DataServers& servers_;
  const ReplicaTracker& tracker_;

  absl::btree_set<FileId> scheduled_file_ids_;
  bool are_written_files_scheduled_ = false;
  Condition planning_requested_;

  BacklogPass repair_pass_;
  BacklogPass drain_pass_;
  // As of the start of drain_pass_. The index lacks stripes that have only uncommitted batches.
  FileIdSet drained_written_ids_;
  bool has_drain_space_ = false;
  std::map<ServerId, uint64_t>
      blocked_passes_;  // The last drain pass in which a server was blocked.
  std::map<ServerId, AwaitedServer> awaited_servers_;  // By draining server.
  std::map<ServerId, absl::btree_set<FileId>> report_requests_;
  absl::btree_set<ServerId> recall_server_ids_;
  // The start times of the copies from the backlog or a rebalance.
  std::map<FileId, LocalTime> copying_files_;
  CopyLoad all_copies_;
  // Of degraded stripes. Rate-limited moves do not count, so that they never delay a repair.
  CopyLoad urgent_copies_;
  std::map<FileId, LocalTime> move_deadlines_;    // Of written files whose moves were postponed.
  std::map<FileId, LocalTime> repair_deadlines_;  // Likewise for repairs.

  std::map<FileId, PlacementHints> hints_;
  // Counted on demand, at most once per backlog interval and change of a server.
  std::optional<CopyCounts> copy_counts_;
  // For pending stripes. Cached for as long, because every rank of a job may retry its grant.
  std::map<FileId, Status> grant_refusals_;
  CopyStallDetector stall_detector_{term_, servers_, tracker_,
                                    std::bind_front(&Repair::reject_stalled_target, this),
                                    std::bind_front(&Repair::skip_stalled_source, this)};
  SlowServerDetector slow_server_detector_{term_, servers_,
                                           std::bind_front(&Repair::move_slow_replica, this)};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
