#include "metadata/servers/control_service.h"

#include "metadata/servers/liveness_probes.h"
#include "metadata/servers/registration.h"

namespace leasefs::metadata {
namespace {

// After a failover all servers list their replicas at once. This many files per round of heartbeats
// take about a tenth of a core.
constexpr size_t kListedFilesPerRound = 32'768;

bool matches_placement(const State& state, ServerId server_id, const pb::StoredReplica& stored) {
  const File* file = state.find_stored_file(stored.file_id());
  if (file == nullptr || stored.epoch() != file->placement.epoch ||
      stored.stripe() >= file->stripes.size()) {
    return false;
  }
  const StripePlacement stripe = file->placement.stripes[stored.stripe()];
  const auto* replica = find_replica(stripe, server_id);
  return replica != nullptr && replica->state == stored.state() &&
         replica->shard_index == stored.shard_index();
}

// Without a listing, it would count as a mirror of all that was stored under its name meanwhile.
Status check_new_owner(const pb::Register::Request& request) {
  if (request.needs_listing()) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "another process has had the name {}, or the metadata was restored, since the "
                    "data server at {} last registered; stop or restart that server",
                    request.name(), request.address());
}

// Only a process with both the address and the disk of the previous one proves that it has ended:
// a disk can be copied, and a host name can move while connections to the old machine persist.
bool may_previous_process_run(const stored::Server& previous,
                              const pb::Register::Request& request) {
  return request.boot_id() != previous.boot_id() &&
         (request.address() != previous.address() || request.cluster_id() == 0 ||
          request.first_boot_id() != previous.first_boot_id());
}

// An equal address is no evidence by itself, because a replacement may take over the host name. An
// empty disk cannot be that of a machine which has been replaced.
bool is_restart(const stored::Server& previous, const pb::Register::Request& request) {
  if (request.last_boot_id() != 0 && request.last_boot_id() == previous.boot_id()) return true;
  return request.address() == previous.address() &&
         (request.cluster_id() == 0 || request.first_boot_id() == previous.first_boot_id());
}

}  // namespace

Task<Status> ControlService::check_server_name(const pb::Register::Request& request) {
  const std::optional<ServerId> server_id = servers_.find_server_id(request.name());
  if (!server_id) co_return {};
  const RegisteredServer& server = servers_.get_server(*server_id);
  const Duration timeout = term_.options.failure_timeout;
  // During a probe, a third process may take the name.
  for (rpc::ChannelPointer probed_channel;;) {
    const stored::Server stored = term_.state.get_server(*server_id);
    // A process also draws a new boot id when its disks change.
    const bool is_same_boot = stored.boot_id() == request.boot_id();
    if (stored.is_removed() && (is_same_boot || request.has_applied_updates())) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "data server {} was removed; stop it, or restart it to add it again",
                           request.name());
    }
    if (is_same_boot) co_return {};
    if (!server.is_connected()) {
      // Another machine must not overtake the owner of the name while that reconnects, as after a
      // failover. It may be the one that the owner has replaced.
      if (is_restart(stored, request) || server.health != Health::kConnecting)
        co_return check_new_owner(request);
      // The directory below an unmounted disk looks like another machine, and no wait helps it.
      if (stored::Server updated = stored; request.address() == stored.address()) {
        CO_RETURN_IF_ERROR(update_directories(request, updated));
      }
      co_return make_error(ErrorCode::kRetryLater, "the data server {} at {} may still reconnect",
                           request.name(), stored.address());
    }
    if (probed_channel == server.channel ||
        term_.runtime.get_time() - server.channel->get_last_receive_time() >= timeout) {
      co_return check_new_owner(request);
    }
    probed_channel = server.channel;
    if (co_await probe_data_server(probed_channel, timeout)) {
      if (request.address() == stored.address()) servers_.record_address_conflict(*server_id);
      co_return make_error(ErrorCode::kNotPermitted,
                           "the name {} belongs to the data server that runs at {}; give the one "
                           "at {} a unique `name`",
                           request.name(), stored.address(), request.address());
    }
  }
}

Task<Result<pb::Register::Reply>> ControlService::register_server(
    const Caller& caller, const pb::Register::Request& request) {
  CO_RETURN_IF_ERROR(co_await check_server_name(request));
  if (!caller.channel->is_open()) {
    co_return make_error(ErrorCode::kDisconnected, "the channel closed during REGISTER");
  }
  Result<ServerId> server_id = servers_.identify_server(*caller.channel);
  // A repeated REGISTER on one channel changes nothing.
  if (!server_id) {
    if (const std::optional<ServerId> previous_id = servers_.find_server_id(request.name());
        previous_id && may_previous_process_run(term_.state.get_server(*previous_id), request)) {
      fences_.fence_server(*previous_id);
    }
    server_id = servers_.register_server(caller.channel, request);
    CO_RETURN_IF_ERROR(server_id);
    server_list_copies_.request_copy(*server_id);
    fences_.restart_delivery(*server_id);
    updates_.restart_stream(*server_id, request.needs_listing());
    if (request.needs_listing()) repair_.forget_rejections(*server_id);
    term_.runtime.reach_fault_point("server_registered");
  }
  pb::Register::Reply reply;
  reply.set_server_id(*server_id);
  reply.set_incarnation(term_.state.get_server(*server_id).incarnation());
  reply.set_cluster_id(term_.state.settings.cluster_id());
  *reply.mutable_restore() = term_.state.settings.restore();
  co_return reply;
}

Result<pb::Heartbeat::Reply> ControlService::process_heartbeat(const Caller& caller,
                                                               pb::Heartbeat::Request& request) {
  ASSIGN_OR_RETURN(const ServerId server_id, servers_.identify_server(*caller.channel));
  // The reports come first: once the server is up, its in-sync replicas are relied on.
  tracker_.process_reports(server_id, request.reports());
  for (const pb::ReplicaReport& report : request.reports()) repair_.process_report(report);
  for (FileId file_id : repair_.take_report_requests(server_id))
    updates_.queue_file(server_id, term_.state.get_storage_id(file_id));
  // Any other id comes from a journal that this one has replaced; its data is not ours to delete.
  const auto is_issued = [this](FileId file_id) { return file_id < term_.state.next_id; };
  for (FileId file_id : request.stored_file_ids()) {
    if (is_issued(file_id)) updates_.queue_file(server_id, file_id);
  }
  for (const pb::StoredReplica& replica : request.stored_replicas()) {
    if (is_issued(replica.file_id()) && !matches_placement(term_.state, server_id, replica)) {
      updates_.queue_file(server_id, replica.file_id());
    }
  }
  pb::Heartbeat::Reply reply;
  reply.set_term(term_.number);
  reply.set_serve_until(servers_.record_heartbeat(server_id, request));
  fences_.add_pending_fences(server_id, reply);
  reply.set_listing_page_size(kListedFilesPerRound / servers_.get_servers().size());
  reply.set_scrub_id(term_.state.settings.scrub_id());
  reply.set_copy_bytes_per_second(term_.state.settings.copy_bytes_per_second());
  reply.set_scrub_bytes_per_second(term_.state.settings.scrub_bytes_per_second());
  return reply;
}

}  // namespace leasefs::metadata
