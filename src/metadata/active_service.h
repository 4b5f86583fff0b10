// Everything that exists only while this server is active. One instance serves one term.
#pragma once

#include "metadata/activity/activity_service.h"
#include "metadata/activity/qos_service.h"
#include "metadata/command_attributes.h"
#include "metadata/command_order.h"
#include "metadata/find/find_service.h"
#include "metadata/inspection_attributes.h"
#include "metadata/key_service.h"
#include "metadata/layout/abort_flusher.h"
#include "metadata/layout/commit_service.h"
#include "metadata/layout/layout_service.h"
#include "metadata/layout/lock_service.h"
#include "metadata/layout/open_path_service.h"
#include "metadata/layout/pending_write_service.h"
#include "metadata/layout/placement_announcer.h"
#include "metadata/layout/soft_layout_service.h"
#include "metadata/layout/sync_read_service.h"
#include "metadata/migration/migration_service.h"
#include "metadata/namespace/attribute_service.h"
#include "metadata/namespace/confinement.h"
#include "metadata/namespace/incomplete_file_service.h"
#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/namespace_service.h"
#include "metadata/namespace/path_service.h"
#include "metadata/operator_service.h"
#include "metadata/quota/pending_deletions.h"
#include "metadata/quota/quota_service.h"
#include "metadata/quota/usage_auditor.h"
#include "metadata/restore/lost_found_service.h"
#include "metadata/servers/control_service.h"
#include "metadata/space/space_service.h"
#include "metadata/status_service.h"
#include "metadata/trash/trash_service.h"

namespace leasefs::metadata {

class ActiveService {
 public:
  // Adds its handlers to `dispatcher`, which must be destroyed before this object.
  ActiveService(Runtime& runtime, journal::Journal& journal, State& state,
                const MetadataServerOptions& options, Metrics& metrics, uint64_t term,
                rpc::Dispatcher& dispatcher);

  Term& get_term() { return term_; }
  [[nodiscard]] const DataServers& get_data_servers() const { return servers_; }
  void update_gauges() {
    status_.update_gauges();
    activity_.update_metrics();
  }
  void handle_closed_channel(const rpc::Channel& channel) {
    servers_.handle_closed_channel(channel);
  }

 private:
  struct Policy {
    rpc::Role role = rpc::Role::kClient;
    bool needs_lease = false;
    bool is_refused_under_overload = false;
    bool is_result_durable = false;  // The handler itself waits for the journal if it must.
    bool has_priority = false;       // See RequestQueue.
  };

  void add_handlers();
  // `function` takes the Caller and M::Request, and returns Result<M::Reply> or a Task of it.
  template <typename M, typename Service, typename Function>
  void add_handler(Policy policy, Service& service, Function function);
  template <typename M, typename Service, typename Function>
  Task<Result<rpc::Response<M>>> serve_call(rpc::Call<M> call, Policy policy, Service& service,
                                            Function function);
  // Delays `reply` until the journal is durable. It is used for every reply unless
  // is_result_durable is set, because an error may also depend on a record that is not durable yet.
  void send_when_durable(rpc::PendingReply reply, prometheus::Histogram& durations);
  void send_reply(rpc::PendingReply reply, prometheus::Histogram& durations) const;
  Status admit_request(Caller& caller, const pb::RequestContext& context, Policy policy);
  void add_open_grants(const Caller& caller, const pb::Open::Request& request,
                       pb::Open::Reply& reply);
  Task<> run_maintenance();

  rpc::Dispatcher& dispatcher_;
  size_t pending_reply_count_ = 0;
  Term term_;
  RequestQueue requests_{term_.runtime};
  Sessions sessions_{term_};
  CommandOrder command_order_{term_};
  Confinement confinement_{term_};
  MetadataSpaceReporter space_reporter_{term_};
  DataServers servers_{term_};
  Grace grace_{term_};
  Fences fences_{term_, servers_};
  Recalls recalls_{term_, sessions_, servers_};
  ConflictQueue conflict_queue_{term_, recalls_, fences_};
  StampLeases stamp_leases_{term_, sessions_, grace_};
  LayoutEncoder encoder_{term_, sessions_, recalls_, grace_, stamp_leases_};
  PlacementAnnouncer announcer_{term_, sessions_, encoder_};
  UnlinkedFileGuard unlinked_file_guard_{term_, grace_};
  CacheLeases cache_leases_{term_, sessions_, grace_};
  DirectoryLeases directory_leases_{term_, cache_leases_};
  ReplicaTracker tracker_{term_, servers_};
  UpdateStream updates_{term_, servers_, tracker_};
  AbortFlusher abort_flusher_{term_, servers_};
  Repair repair_{term_, servers_, tracker_};
  Rebalancer rebalancer_{term_, servers_, repair_};
  PendingDeletions pending_deletions_{term_, grace_};
  SpaceService space_{term_, sessions_, servers_, updates_, repair_, pending_deletions_, grace_};
  QuotaGrants quota_grants_{term_, sessions_, space_, grace_};
  UsageAuditor auditor_{term_, servers_, conflict_queue_};

  RewriteChecker rewrites_{term_, servers_};
  ReadGuard read_guard_{term_, sessions_, rewrites_};

  ActivityService activity_{term_};
  QosService qos_{term_, sessions_};
  LeaseService leases_{term_, sessions_, grace_, recalls_, encoder_, servers_, requests_};
  NamespaceService names_{term_, sessions_, servers_, directory_leases_, quota_grants_};
  PathService paths_{term_, sessions_, encoder_, directory_leases_};
  AttributeService attributes_{
      term_, sessions_, servers_, conflict_queue_, directory_leases_, quota_grants_, rewrites_};
  IncompleteFileService incomplete_files_{term_, sessions_, recalls_, names_, rewrites_};
  LockService locks_{term_, sessions_};
  LayoutService layouts_{term_,   sessions_,         servers_, grace_,    conflict_queue_, encoder_,
                         repair_, directory_leases_, auditor_, rewrites_, read_guard_};
  OpenPathService path_opens_{term_, paths_, layouts_};
  CommitService commits_{term_, sessions_, servers_, encoder_, quota_grants_};
  QuotaService quotas_{term_, space_, quota_grants_};
  TrashService trash_{term_, directory_leases_, quota_grants_};
  FindService find_{term_, grace_, directory_leases_};
  LostFoundService lost_found_{term_, directory_leases_, quota_grants_};
  MigrationService migrations_{term_,           sessions_,         servers_,
                               conflict_queue_, directory_leases_, rewrites_};
  CommandAttributes command_attributes_{term_, attributes_, trash_};
  KeyService keys_{term_, sessions_, leases_, fences_, servers_, directory_leases_};
  SyncReadService sync_reads_{term_, sessions_, recalls_, encoder_, read_guard_};
  PendingWriteService pending_writes_{term_, sessions_};
  ControlService control_{term_, servers_, fences_, tracker_, updates_, repair_};
  StatusService status_{term_,   sessions_, servers_, grace_,
                        leases_, tracker_,  repair_,  rebalancer_};
  InspectionAttributes inspection_attributes_{term_,  command_attributes_, attributes_,
                                              names_, incomplete_files_,   status_};
  OperatorService operations_{term_,           sessions_, servers_, fences_,
                              conflict_queue_, leases_,   repair_,  grace_};
  TaskScope scope_;
};

}  // namespace leasefs::metadata
