#include "metadata/active_service.h"

#include "metadata/servers/storage_ids.h"
#include "protocol/open_request.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kMaintenanceInterval = 500ms;
// Beyond either limit the server refuses new work.
constexpr uint64_t kMaxPendingJournalBytes = 32 * kMiB;
constexpr SizeLimit kRunningRequestCount{"running_requests", 131'072, 16};
// So many requests that wait for a lock do not count, since its holder may need further requests.
constexpr size_t kMaxUncountedLockWaiterCount = 1 << 20;
constexpr SizeLimit kMaxRequestIdLag{"request_id_lag", Sessions::kMaxOutcomeCount / 4};

// True if the request of `caller` keeps the outcomes of many later ones from being forgotten.
bool is_request_id_lagging(const Term& term, const Sessions& sessions, const Caller& caller) {
  if (caller.request_id == 0 || caller.outcome || !sessions.check_caller(caller)) return false;
  const auto has_later_id = [&](const auto& requests) {
    return !requests.empty() &&
           requests.rbegin()->first >=
               caller.request_id + term.runtime.get_size_limit(kMaxRequestIdLag);
  };
  return has_later_id(term.state.clients.at(caller.client_id).outcomes) ||
         has_later_id(sessions.get_session(caller.client_id).attempts);
}

template <typename M>
constexpr bool kMayInvalidateQuotaGrants =
    std::is_same_v<M, pb::Rename> || std::is_same_v<M, pb::Remove> ||
    std::is_same_v<M, pb::SetAttributes> || std::is_same_v<M, pb::SetQuota> ||
    std::is_same_v<M, pb::Undelete> || std::is_same_v<M, pb::SetExtendedAttribute> ||
    std::is_same_v<M, pb::PurgeFiles>;

// The commands that wait after their change. With Caller::outcome, their handlers only wait.
template <typename M>
constexpr bool kIsResumableCommand =
    std::is_same_v<M, pb::SetKeyPolicy> || std::is_same_v<M, pb::RemoveServer> ||
    std::is_same_v<M, pb::SetQuota>;

template <typename Request>
const pb::RequestContext& get_context(const Request& request) {
  if constexpr (requires { request.context(); }) {
    return request.context();
  } else {
    return pb::RequestContext::default_instance();
  }
}

template <typename M>
constexpr bool kMayGrantSpace = std::is_same_v<M, pb::Open> || std::is_same_v<M, pb::OpenPath> ||
                                std::is_same_v<M, pb::GetSpace>;

}  // namespace

ActiveService::ActiveService(Runtime& runtime, journal::Journal& journal, State& state,
                             const MetadataServerOptions& options, Metrics& metrics, uint64_t term,
                             rpc::Dispatcher& dispatcher)
    : dispatcher_(dispatcher), term_(runtime, journal, state, options, metrics, term) {
  add_handlers();
  scope_.spawn(run_maintenance());
}

template <typename M, typename Service, typename Function>
void ActiveService::add_handler(Policy policy, Service& service, Function function) {
  prometheus::Histogram& durations = term_.metrics.get_request_histogram(M::descriptor()->name());
  dispatcher_.add_handler<M>(
      policy.role,
      [=, this, &service](rpc::Call<M> call) {
        return serve_call<M>(std::move(call), policy, service, function);
      },
      [this, policy, &durations](rpc::PendingReply reply) {
        if (policy.is_result_durable) return send_reply(std::move(reply), durations);
        send_when_durable(std::move(reply), durations);
      });
}

void ActiveService::send_when_durable(rpc::PendingReply reply, prometheus::Histogram& durations) {
  ++pending_reply_count_;
  term_.run_when_durable([this, &durations, reply = std::move(reply)]() mutable {
    --pending_reply_count_;
    send_reply(std::move(reply), durations);
  });
}

void ActiveService::send_reply(rpc::PendingReply reply, prometheus::Histogram& durations) const {
  durations.Observe(convert_to_seconds(term_.runtime.get_time() - reply.request_time));
  std::move(reply).send();
}

template <typename M, typename Service, typename Function>
Task<Result<rpc::Response<M>>> ActiveService::serve_call(rpc::Call<M> call, Policy policy,
                                                         Service& service, Function function) {
  if (!requests_.try_admit(*call.channel, policy.has_priority)) co_await requests_.wait_for_turn();
  term_.runtime.reach_fault_point("request_started");
  const pb::RequestContext& context = get_context(call.request);
  Result<Caller> caller = identify_caller(std::move(call.channel), context);
  static const std::string_view kMethodName = M::descriptor()->name();
  if (caller) caller->method_name = kMethodName;
  const bool is_confined = caller && caller->is_confined();
  Status status = caller ? Status() : tl::unexpected(caller.error());
  if (status) status = keys_.apply_policy(*caller, call.request, policy.needs_lease);
  if (status && is_confined)
    status = co_await confinement_.assign_groups(*caller, list_locations(call.request));
  // This precedes the overload check, after whose kRetryLater a command sends a new request.
  if constexpr (requires { call.request.has_send_time(); }) {
    if (auto earlier_reply = command_order_.find_reply<M>(call.request); status && earlier_reply) {
      co_return rpc::Response<M>(std::move(*earlier_reply));
    }
    if (status && command_order_.is_reply_pending(call.request)) {
      caller->outcome = 0;
      if (!kIsResumableCommand<M>) {
        status = make_error(ErrorCode::kTimeout,
                            "the request has taken effect, but a failover has lost its reply");
      }
    }
  }
  if constexpr (std::is_same_v<M, pb::SetLock>) {
    policy.is_refused_under_overload = call.request.lock().type() != pb::LOCK_TYPE_UNLOCKED;
  }
  if (status) status = admit_request(*caller, context, policy);
  if constexpr (requires { call.request.has_send_time(); }) {
    if (status && !caller->outcome) status = command_order_.admit_request(call.request);
  }
  const bool is_admitted = status.has_value();
  if (is_admitted && is_confined && !caller->outcome) {
    status = confinement_.check_bases(*caller, list_locations(call.request));
  }
  Result<typename M::Reply> reply;
  if (!status) {
    reply = tl::unexpected(status.error());
    if (policy.is_result_durable) co_await term_.wait_until_durable();
  } else {
    if constexpr (requires { space_.process_request(*caller, call.request); }) {
      space_.process_request(*caller, call.request);
    }
    if constexpr (std::is_same_v<M, pb::Heartbeat>) {
      translate_storage_ids(term_.state, call.request);
      auditor_.process_request(call.request);
    }
    if constexpr (requires { call.request.activity(); }) {
      activity_.add_report(*caller, call.request.activity(), std::is_same_v<M, pb::Disconnect>);
    }
    [[maybe_unused]] const uint64_t invalidation_count = quota_grants_.get_invalidation_count();
    if constexpr (requires { call.request.has_send_time(); }) {
      if (!caller->outcome) command_order_.start_execution(call.request);
    }
    for (bool is_repetition = false;; is_repetition = true) {
      auto result = (service.*function)(*caller, call.request);
      if constexpr (std::is_same_v<decltype(result), decltype(reply)>) {
        reply = std::move(result);
      } else {
        reply = co_await result;
      }
      if (is_repetition || !has_error(reply, ErrorCode::kQuotaExceeded)) break;
      if (!co_await pending_deletions_.wait_for_deletions()) break;
      status = sessions_.check_caller(*caller);
      if (status) continue;
      reply = tl::unexpected(status.error());
      break;
    }
    if constexpr (std::is_same_v<M, pb::Open> || std::is_same_v<M, pb::MakeNode>) {
      if (has_error(reply, ErrorCode::kNoSpace) &&
          pending_deletions_.has_deletion_delayed_by_failover()) {
        reply.error().code = ErrorCode::kRetryLater;
      }
    }
    if constexpr (requires { call.request.has_send_time(); }) command_order_.finish_execution();
    if constexpr (std::is_same_v<M, pb::GetSpace>) {
      // Write calls wait for this reply. Space grants are not journaled, but quota usage is.
      const bool is_space_only = reply && reply->has_grant() && !reply->grant().has_quota();
      if (!is_space_only || !term_.has_leader_lease()) co_await term_.wait_until_durable();
    }
    if constexpr (kMayInvalidateQuotaGrants<M>) {
      co_await quota_grants_.wait_for_recalls(invalidation_count);
    }
  }
  if constexpr (std::is_same_v<M, pb::Open>) {
    if (reply) add_open_grants(*caller, call.request, *reply);
  } else if constexpr (std::is_same_v<M, pb::OpenPath>) {
    if (reply && reply->has_open()) {
      add_open_grants(*caller, extract_open_request(call.request), *reply->mutable_open());
    }
  } else if (reply) {
    if constexpr (requires { space_.process_reply(*caller, call.request, *reply); }) {
      space_.process_reply(*caller, call.request, *reply);
    }
    if constexpr (requires { quota_grants_.process_reply(call.request, *reply); }) {
      quota_grants_.process_reply(call.request, *reply);
    }
  }
  if constexpr (kMayGrantSpace<M>) {
    // The grant is complete here. A failover must not restore a quota that it disregards.
    if (reply && quota_grants_.has_pending_exemption()) co_await term_.wait_until_durable();
  }
  if constexpr (std::is_same_v<M, pb::Connect>) {
    // A new lease starts without rules.
    if (reply && (call.request.client_id() != 0 || !term_.state.settings.qos_rules().empty())) {
      qos_.announce_rules({caller->channel});
    }
  }
  // This error is final for the request id, so the client repeats the request with a new one.
  if (is_admitted && has_error(reply, ErrorCode::kRetryLater) &&
      is_request_id_lagging(term_, sessions_, *caller)) {
    reply.error().code = ErrorCode::kNotReady;
  }
  if (is_admitted) sessions_.finish_request(*caller, reply ? nullptr : &reply.error());
  if constexpr (requires { reply->mutable_attributes(); }) {
    if (reply && is_confined) confinement_.add_access_proof(*caller, *reply->mutable_attributes());
  }
  if constexpr (std::is_same_v<M, pb::StatPath>) {
    if (reply && is_confined) {
      for (auto& step : *reply->mutable_steps()) confinement_.add_access_proof(*caller, step);
    }
  }
  if constexpr (std::is_same_v<M, pb::OpenPath>) {
    if (reply && is_confined) {
      for (auto& step : *reply->mutable_path()->mutable_steps()) {
        confinement_.add_access_proof(*caller, step);
      }
    }
  }
  if (!reply) trash_.annotate_error(reply.error());
  if (!reply) co_return tl::unexpected(std::move(reply.error()));
  if constexpr (requires { call.request.has_send_time(); }) {
    command_order_.record_reply<M>(call.request, *reply);
  }
  co_return rpc::Response<M>(std::move(*reply));
}

// A layout that the request has joined keeps its grants.
void ActiveService::add_open_grants(const Caller& caller, const pb::Open::Request& request,
                                    pb::Open::Reply& reply) {
  if (has_joined_layout(request, reply)) return;
  space_.process_reply(caller, request, reply);
  quota_grants_.process_reply(request, reply);
}

Status ActiveService::admit_request(Caller& caller, const pb::RequestContext& context,
                                    Policy policy) {
  const size_t max_running_count =
      term_.runtime.get_size_limit(kRunningRequestCount) +
      std::min(locks_.get_waiter_count(), kMaxUncountedLockWaiterCount);
  if (policy.is_refused_under_overload &&
      (term_.get_pending_bytes() > kMaxPendingJournalBytes ||
       dispatcher_.get_running_count() + pending_reply_count_ > max_running_count)) {
    term_.metrics.overload_refusals.Increment();
    return make_error(ErrorCode::kRetryLater, "metadata server {} is overloaded",
                      term_.options.name);
  }
  return policy.needs_lease ? sessions_.start_request(caller, context) : Status();
}

void ActiveService::add_handlers() {
  constexpr Policy kAnyPeer;
  constexpr Policy kEssential{.needs_lease = true};
  constexpr Policy kNewWork{.needs_lease = true, .is_refused_under_overload = true};
  constexpr Policy kNewWorkWithoutLease{.is_refused_under_overload = true};
  constexpr Policy kDurableRead{
      .needs_lease = true, .is_refused_under_overload = true, .is_result_durable = true};
  constexpr Policy kOperator{.role = rpc::Role::kOperator};
  constexpr Policy kServer{.role = rpc::Role::kServer, .has_priority = true};

  add_handler<pb::Stat>(kDurableRead, attributes_, &AttributeService::stat_inode);
  add_handler<pb::StatPath>(kDurableRead, paths_, &PathService::stat_path);
  add_handler<pb::RenewCache>(kDurableRead, cache_leases_, &CacheLeases::renew_lease);
  add_handler<pb::DeferOpens>(kDurableRead, cache_leases_, &CacheLeases::defer_opens);
  add_handler<pb::SetAttributes>(kNewWork, attributes_, &AttributeService::set_attributes);
  add_handler<pb::GetExtendedAttributes>(kNewWork, inspection_attributes_,
                                         &InspectionAttributes::get_attribute);
  add_handler<pb::SetExtendedAttribute>(kNewWork, inspection_attributes_,
                                        &InspectionAttributes::set_attribute);
  add_handler<pb::MakeNode>(kNewWork, names_, &NamespaceService::make_node);
  add_handler<pb::Link>(kNewWork, incomplete_files_, &IncompleteFileService::link_if_complete);
  add_handler<pb::Remove>(kNewWork, names_, &NamespaceService::remove_name);
  add_handler<pb::Rename>(kNewWork, incomplete_files_, &IncompleteFileService::rename_if_complete);
  add_handler<pb::MarkIncomplete>(kAnyPeer, incomplete_files_,
                                  &IncompleteFileService::mark_incomplete);
  add_handler<pb::AcceptLoss>(kAnyPeer, incomplete_files_, &IncompleteFileService::accept_loss);
  add_handler<pb::ReadDirectory>(kNewWork, names_, &NamespaceService::read_directory);
  add_handler<pb::StatFileSystem>(kNewWork, quotas_, &QuotaService::stat_file_system);
  add_handler<pb::SetLock>(kNewWork, locks_, &LockService::set_lock);
  add_handler<pb::TestLock>(kNewWork, locks_, &LockService::test_lock);

  add_handler<pb::Connect>({.has_priority = true}, leases_, &LeaseService::connect_client);
  add_handler<pb::Renew>({.needs_lease = true, .has_priority = true}, leases_,
                         &LeaseService::renew_lease);
  add_handler<pb::Disconnect>(kEssential, leases_, &LeaseService::disconnect_client);
  add_handler<pb::Open>(kNewWork, layouts_, &LayoutService::open_file);
  add_handler<pb::LayoutGet>(kDurableRead, layouts_, &LayoutService::get_layout);
  add_handler<pb::OpenPath>(kDurableRead, path_opens_, &OpenPathService::open_path);
  add_handler<pb::LayoutReturn>(kEssential, layouts_, &LayoutService::return_layout);
  add_handler<pb::LayoutError>(kEssential, layouts_, &LayoutService::report_error);
  add_handler<pb::LayoutCommit>(kEssential, commits_, &CommitService::commit_layout);
  add_handler<pb::GetSpace>({.needs_lease = true, .is_result_durable = true}, quota_grants_,
                            &QuotaGrants::get_space);
  add_handler<pb::LeaseStamps>(kDurableRead, stamp_leases_, &StampLeases::lease_stamps);
  add_handler<pb::SyncRead>(kNewWork, sync_reads_, &SyncReadService::synchronize_read);
  add_handler<pb::CheckPendingWrites>(kNewWork, pending_writes_,
                                      &PendingWriteService::check_pending_writes);
  add_handler<pb::ContinueMigration>(kNewWork, migrations_, &MigrationService::continue_migration);

  add_handler<pb::SetQuota>(kOperator, quotas_, &QuotaService::set_quota);
  add_handler<pb::GetQuotas>(kAnyPeer, quotas_, &QuotaService::get_quotas);
  add_handler<pb::SetTrashRetention>(kNewWorkWithoutLease, trash_, &TrashService::set_retention);
  add_handler<pb::ListTrash>(kNewWorkWithoutLease, trash_, &TrashService::list_entries);
  add_handler<pb::Undelete>(kNewWorkWithoutLease, trash_, &TrashService::restore_entries);
  add_handler<pb::PurgeTrash>(kNewWorkWithoutLease, trash_, &TrashService::purge_entries);
  add_handler<pb::FindEntries>(kNewWorkWithoutLease, find_, &FindService::find_entries);
  add_handler<pb::PurgeFiles>(kNewWorkWithoutLease, find_, &FindService::purge_files);
  add_handler<pb::ListLostFiles>(kOperator, lost_found_, &LostFoundService::list_files);
  add_handler<pb::RecoverLostFile>(kOperator, lost_found_, &LostFoundService::recover_file);
  add_handler<pb::RemoveLostFile>(kOperator, lost_found_, &LostFoundService::remove_file);
  add_handler<pb::SetKeyPolicy>(kOperator, keys_, &KeyService::set_policy);
  add_handler<pb::ListKeys>(kOperator, keys_, &KeyService::list_keys);

  add_handler<pb::Register>(kServer, control_, &ControlService::register_server);
  add_handler<pb::Heartbeat>(kServer, control_, &ControlService::process_heartbeat);

  add_handler<pb::GetServers>(kAnyPeer, status_, &StatusService::get_servers);
  add_handler<pb::GetStatus>(kAnyPeer, status_, &StatusService::get_status);
  add_handler<pb::GetActivity>(kAnyPeer, activity_, &ActivityService::get_activity);
  add_handler<pb::SetQos>(kOperator, qos_, &QosService::set_rule);
  add_handler<pb::GetQos>(kAnyPeer, qos_, &QosService::get_rules);
  add_handler<pb::ChargeBytes>({.is_result_durable = true}, qos_, &QosService::charge_bytes);
  add_handler<pb::DescribeLayout>(kAnyPeer, status_, &StatusService::describe_layout);
  add_handler<pb::Recall>(kOperator, operations_, &OperatorService::recall_layouts);
  add_handler<pb::Evict>(kOperator, operations_, &OperatorService::evict_client);
  add_handler<pb::SetDraining>(kOperator, operations_, &OperatorService::set_draining);
  add_handler<pb::RemoveServer>(kOperator, operations_, &OperatorService::remove_server);
  add_handler<pb::SetMaintenance>(kOperator, operations_, &OperatorService::set_maintenance);
  add_handler<pb::Rebalance>(kOperator, operations_, &OperatorService::start_rebalance);
  add_handler<pb::StartScrub>(kOperator, operations_, &OperatorService::start_scrub);
}

Task<> ActiveService::run_maintenance() {
  while (true) {
    co_await sleep_for(term_.runtime, kMaintenanceInterval);
    term_.maintain_settings();
    space_reporter_.report_usage();
    servers_.finish_removals();
    quota_grants_.recall_invalid_grants();
  }
}

}  // namespace leasefs::metadata
