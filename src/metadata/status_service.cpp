#include "metadata/status_service.h"

#include <algorithm>

#include "metadata/health.h"
#include "metadata/layout/soft_layout_service.h"
#include "metadata/namespace/path_resolution.h"
#include "metadata/placement/move_budget.h"

namespace leasefs::metadata {
namespace {

// Bounds the time of find_drain_dependencies().
constexpr size_t kMaxCheckedStripeCount = 100'000;

// Returns what a comparison of the file with its replicas cannot show.
std::string describe_file_problem(const State& state, const File& file) {
  for (const auto& entry : file.stripes.get_entries()) {
    const StripePlacement stripe = file.placement.stripes[entry.index];
    const uint32_t count = state.replicas.count_set_members(file.placement.scheme, stripe.replicas,
                                                            [](ServerId) { return true; });
    if (count < file.get_replica_count() &&
        count <
            count_shards(file.placement.scheme, stripe.replicas, &ReplicaPlacement::is_in_sync)) {
      return fmt::format("stripe {}: its replicas are in {} of {} failure domains", entry.index,
                         count, file.get_replica_count());
    }
  }
  return {};
}

}  // namespace

Result<pb::GetServers::Reply> StatusService::get_servers(
    const Caller& /*caller*/, const pb::GetServers::Request& /*request*/) {
  return servers_.encode_map();
}

Task<Result<pb::GetStatus::Reply>> StatusService::get_status(
    const Caller& caller, const pb::GetStatus::Request& request) {
  if (request.list_clients() && caller.is_confined()) {
    co_return make_error(ErrorCode::kNotPermitted, "a per-user key cannot list the clients");
  }
  const absl::flat_hash_set<ServerId> silent_ids = co_await probes_.find_silent_servers();
  co_await term_.verify_store_health();
  pb::GetStatus::Reply reply = build_status(silent_ids);
  if (request.list_clients()) list_clients(reply);
  co_return reply;
}

pb::GetStatus::Reply StatusService::build_status(
    const absl::flat_hash_set<ServerId>& silent_ids) const {
  const auto is_up = [&](ServerId id) {
    return servers_.get_server(id).is_up() && !silent_ids.contains(id);
  };
  const ReplicaIndex& replicas = term_.state.replicas;
  pb::GetStatus::Reply reply;
  reply.set_active_metadata_server(term_.options.name);
  reply.set_term(term_.number);
  reply.set_term_age_ns(term_.get_age().count());
  reply.set_in_grace(grace_.get_unreclaimed_count() > 0);
  reply.set_unreclaimed_client_count(grace_.get_unreclaimed_count());
  reply.set_grace_duration_ns(grace_.get_duration().count());
  reply.set_client_count(leases_.count_clients());
  reply.set_layout_count(term_.state.layouts.size() + term_.soft_layouts.get_count());
  reply.set_inode_count(term_.state.inodes.size());
  // Only a server knows the disk of each of its replicas.
  const auto is_reliable = [&](ServerId id) {
    return is_up(id) && !probes_.has_unverified_disk(id);
  };
  reply.set_degraded_stripe_count(count_degraded_stripes(is_reliable));
  reply.set_unreadable_stripe_count(replicas.count_unreadable_stripes(is_up));
  reply.set_syncing_replica_count(replicas.get_syncing_replica_count());
  reply.set_is_rebalancing(term_.state.settings.is_rebalancing());
  reply.set_rebalance_remaining_bytes(rebalancer_.get_remaining_bytes());
  reply.set_rebalance_problem(rebalancer_.describe_obstacle());
  const DrainDependencies dependencies = find_drain_dependencies();
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (term_.state.get_server(server.id).is_removed()) continue;
    *reply.add_data_servers() = describe_server(server, is_up(server.id), dependencies);
  }
  // Shorter names first, so that "ds2" precedes "ds10".
  auto& statuses = *reply.mutable_data_servers();
  std::sort(statuses.pointer_begin(), statuses.pointer_end(),
            [](const auto* left, const auto* right) {
              return std::pair(left->name().size(), left->name()) <
                     std::pair(right->name().size(), right->name());
            });
  add_health(collect_health_inputs(term_), reply);
  return reply;
}

uint64_t StatusService::count_degraded_stripes(absl::FunctionRef<bool(ServerId)> is_up) const {
  return metadata::count_degraded_stripes(
      term_.state, is_up, std::bind_front(&ReplicaTracker::may_have_missed_batches, &tracker_));
}

StatusService::DrainDependencies StatusService::find_drain_dependencies() const {
  const State& state = term_.state;
  DrainDependencies dependencies;
  if (std::ranges::none_of(state.servers, [&](const stored::Server& server) {
        return server.is_draining() &&
               !state.replicas.get_replicas(server.server_id()).file_ids.is_empty();
      })) {
    return dependencies;
  }
  const FileIdSet& file_ids = state.replicas.get_irregular_file_ids();
  size_t stripe_count = 0;
  FileId file_id = file_ids.find_next(0);
  for (; file_id != 0 && stripe_count < kMaxCheckedStripeCount;
       file_id = file_ids.find_next(file_id)) {
    const auto stripes = state.files.at(file_id).placement.stripes.get_explicit_stripes();
    stripe_count += stripes.size() + 1;
    for (const auto& entry : stripes)
      add_drain_dependencies(state.files.at(file_id), entry.value, dependencies);
  }
  dependencies.is_complete = file_id == 0;
  return dependencies;
}

bool StatusService::has_unstalled_target(RedundancyScheme scheme,
                                         const StripePlacement& stripe) const {
  const auto is_draining = [&](ServerId id) { return term_.state.get_server(id).is_draining(); };
  FullSetBuilder staying(scheme);
  for (const auto& [id, state, shard_index] : stripe.replicas) {
    if (state != pb::REPLICA_IN_SYNC || is_draining(id)) continue;
    staying.add_replica(shard_index, servers_.get_server(id).domain_index);
  }
  return std::ranges::any_of(servers_.get_servers(), [&](const RegisteredServer& server) {
    const ReplicaPlacement* replica = find_replica(stripe, server.id);
    return server.is_up() && !server.report.is_full() && !is_draining(server.id) &&
           !repair_.get_stall_detector().has_stalled(server.id) &&
           !staying.is_domain_full(server.domain_index) &&
           (replica == nullptr || !replica->is_in_sync());
  });
}

void StatusService::add_drain_dependencies(const File& file, const StripePlacement& stripe,
                                           DrainDependencies& dependencies) const {
  if (count_syncing_replicas(stripe) == 0) return;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (!term_.state.get_server(replica.server_id).is_draining()) continue;
    const bool has_other_source = has_enough_sources(
        file.placement.scheme, stripe.replicas, [&](const ReplicaPlacement& peer) {
          return &peer != &replica && peer.is_in_sync() &&
                 servers_.get_server(peer.server_id).is_up();
        });
    for (const ReplicaPlacement& peer : stripe.replicas) {
      if (&peer == &replica) continue;
      const RegisteredServer& server = servers_.get_server(peer.server_id);
      if (peer.state == pb::REPLICA_SYNCING && server.health == Health::kDown &&
          get_remaining_maintenance(term_, server.id) > 0s) {
        dependencies.stopped_target_ids[replica.server_id] = server.id;
      }
      if (peer.state == pb::REPLICA_SYNCING &&
          repair_.get_stall_detector().has_stalled(server.id) &&
          !dependencies.stalled_target_ids.contains(replica.server_id) &&
          !has_unstalled_target(file.placement.scheme, stripe)) {
        dependencies.stalled_target_ids[replica.server_id] = server.id;
      }
    }
    if (!has_other_source && replica.state != pb::REPLICA_IN_SYNC) {
      dependencies.sourceless_file_ids.try_emplace(replica.server_id, file.id);
    }
    if (!has_other_source) dependencies.sole_source_ids.insert(replica.server_id);
  }
}

pb::DataServerStatus StatusService::describe_server(const RegisteredServer& server, bool is_up,
                                                    const DrainDependencies& dependencies) const {
  const stored::Server& stored = term_.state.get_server(server.id);
  const pb::Heartbeat::Request& report = server.report;
  pb::DataServerStatus status;
  status.set_name(stored.name());
  status.set_server_id(server.id);
  status.set_address(stored.address());
  status.set_failure_domain(stored.failure_domain());
  status.set_used_bytes(report.used_bytes());
  status.set_capacity_bytes(report.capacity_bytes());
  status.set_free_bytes(report.free_bytes());
  status.set_version(server.version);
  const ServerReplicas& replicas = term_.state.replicas.get_replicas(server.id);
  status.set_replica_count(replicas.replica_count);
  status.set_logical_bytes(
      static_cast<uint64_t>(std::min<absl::uint128>(replicas.logical_bytes, UINT64_MAX)));
  status.set_written_bytes(report.written_bytes());
  status.set_read_bytes(report.read_bytes());
  status.set_copied_bytes(report.copied_bytes());
  *status.mutable_flow() = report.flow();
  status.set_heartbeat_age_ns((term_.runtime.get_time() - server.last_heartbeat_time).count());
  *status.mutable_scrub() = report.scrub();
  *status.mutable_disks() = report.disks();
  status.set_maintenance_remaining_ns(get_remaining_maintenance(term_, server.id).count());
  if (term_.state.is_drained(server.id)) {
    status.set_state("drained");
    return status;
  }
  status.set_state(!is_up ? "down" : stored.is_draining() ? "draining" : "up");
  status.set_problem(describe_problem(server, is_up));
  if (!stored.is_draining()) return status;
  status.set_drain_remaining_bytes(estimate_stored_bytes(term_.state, server));
  const std::string obstacle = describe_drain_obstacle(server.id, is_up, dependencies);
  if (!obstacle.empty()) status.set_problem(obstacle);
  status.set_is_problem_unrelated_to_drain(obstacle.empty() && is_up && dependencies.is_complete &&
                                           !dependencies.sole_source_ids.contains(server.id));
  return status;
}

std::string StatusService::describe_drain_obstacle(ServerId server_id, bool is_up,
                                                   const DrainDependencies& dependencies) const {
  if (is_up) {
    if (const Status space = check_drain_space(term_, servers_); !space) {
      return "the drain cannot proceed: " + space.error().message;
    }
  }
  if (repair_.is_move_blocked(server_id)) {
    return "the drain cannot proceed: no other data server in a suitable failure domain is up and "
           "has room";
  }
  const ServerId* target_id = find_value(dependencies.stopped_target_ids, server_id);
  const std::optional<ServerId> awaited_id =
      target_id != nullptr ? *target_id : repair_.find_awaited_server(server_id);
  if (awaited_id) {
    return fmt::format("the drain cannot proceed until {}, which is in maintenance, is up again",
                       term_.state.get_server(*awaited_id).name());
  }
  // A fault of the only source explains the obstacles below.
  if (dependencies.sole_source_ids.contains(server_id) &&
      !describe_problem(servers_.get_server(server_id), is_up).empty()) {
    return {};
  }
  if (const FileId* file_id = find_value(dependencies.sourceless_file_ids, server_id)) {
    return fmt::format(
        "the drain cannot proceed: a stripe of file {} has no replica that is in sync and up; "
        "`leasefs fsck` lists such files",
        *file_id);
  }
  if (const ServerId* stalled_id = find_value(dependencies.stalled_target_ids, server_id)) {
    return fmt::format("the drain cannot proceed until {} can copy from the other data servers",
                       term_.state.get_server(*stalled_id).name());
  }
  return {};
}

std::string StatusService::describe_problem(const RegisteredServer& server, bool is_up) const {
  const auto& disks = server.report.disks();
  if (server.is_connected() && !disks.empty() &&
      std::ranges::count(disks, pb::DISK_FAILED, &pb::DiskStatus::state) == disks.size()) {
    return "it has no disk that works";
  }
  if (server.health == Health::kConnecting) return "it is connecting";
  if (server.health == Health::kDown) return server.down_reason;
  if (!is_up) return "it does not answer";
  if (term_.runtime.get_time() < server.address_conflict_until) {
    return "two processes claim its name and address; stop the one that clients do not reach";
  }
  for (const pb::DiskStatus& disk : server.report.disks()) {
    if (disk.state() == pb::DISK_FAILED) return "one of its disks has failed";
    if (disk.state() == pb::DISK_STALLED) return "one of its disks has stalled";
    if (disk.unreadable_replica_count() > 0) return "one of its disks gives read errors";
  }
  if (probes_.has_unverified_disk(server.id)) return "one of its disks has failed a check";
  if (server.report.is_full()) return "it is full";
  if (term_.runtime.get_time() < server.slow_until) return "it is slower than the others";
  if (term_.runtime.get_time() < server.unusable_source_until) {
    return "other data servers cannot copy from it";
  }
  if (term_.runtime.get_time() < server.suspected_until) return "a client cannot reach it";
  if (!term_.state.get_server(server.id).is_draining() &&
      repair_.get_stall_detector().has_stalled(server.id)) {
    return "its copies from other data servers have stalled";
  }
  return {};
}

void StatusService::list_clients(pb::GetStatus::Reply& reply) const {
  for (ClientId client_id : term_.state.get_sorted_client_ids()) {
    const Client& client = term_.state.clients.at(client_id);
    if (client.identity.is_expired()) continue;
    pb::ClientStatus& status = *reply.add_clients();
    status.set_client_id(client_id);
    status.set_name(client.identity.name());
    status.set_layout_count(count_layouts(term_, client));
    status.set_has_reclaimed(sessions_.get_session(client_id).channel != nullptr);
  }
}

Result<pb::DescribeLayout::Reply> StatusService::describe_layout(
    const Caller& caller, const pb::DescribeLayout::Request& request) {
  const State& state = term_.state;
  // fsck asks by id about each stored file that has no name.
  const FileId* migrated_id =
      find_value(state.file_ids_by_storage_id, request.location().base_id());
  const Inode* inode =
      state.find_inode(migrated_id != nullptr ? *migrated_id : request.location().base_id());
  if (inode == nullptr || !request.location().path().empty()) {
    ASSIGN_OR_RETURN(inode, resolve_inode(state, caller.credentials, request.location()));
  }
  ASSIGN_OR_RETURN(const File* file, get_regular_file(state, *inode));
  pb::DescribeLayout::Reply reply;
  *reply.mutable_attributes() = encode_attributes(state, *inode);
  *reply.mutable_placement() = encode_placement(file->placement, PlacementForm::kCompact);
  *reply.mutable_view() = encode_view(*file);
  reply.set_mirror_count(file->get_replica_count());
  reply.set_problem(describe_file_problem(state, *file));
  if (request.omit_holders()) return reply;
  std::vector<const Layout*> layouts = state.prefetch_layouts(file->layout_ids);
  std::ranges::copy(term_.soft_layouts.list_file_layouts(file->id), std::back_inserter(layouts));
  std::erase_if(layouts,
                [&](const Layout* layout) { return layout->id < request.first_layout_id(); });
  std::ranges::sort(layouts, {}, &Layout::id);
  const uint64_t max_bytes = term_.runtime.get_size_limit({"holder_page_bytes", 256 * kKiB});
  uint64_t byte_count = 0;
  for (const Layout* layout : layouts) {
    reply.set_has_more_holders(byte_count >= max_bytes);
    if (reply.has_more_holders()) break;
    pb::LayoutHolder& holder = *reply.add_holders();
    holder.set_client_id(layout->client_id);
    holder.set_client_name(state.clients.at(layout->client_id).identity.name());
    holder.set_layout_id(layout->id);
    layout->segments.encode_segments(*holder.mutable_segments());
    byte_count += holder.ByteSizeLong();
  }
  return reply;
}

void StatusService::update_gauges() {
  const auto set_gauge = [](prometheus::Gauge& gauge, uint64_t value) {
    gauge.Set(static_cast<double>(value));
  };
  Metrics& metrics = term_.metrics;
  set_gauge(metrics.is_active, 1);
  set_gauge(metrics.term, term_.number);
  set_gauge(metrics.in_grace, grace_.get_unreclaimed_count() > 0 ? 1 : 0);
  set_gauge(metrics.clients, leases_.count_clients());
  set_gauge(metrics.layouts, term_.state.layouts.size() + term_.soft_layouts.get_count());
  set_gauge(metrics.inodes, term_.state.inodes.size());
  set_gauge(metrics.incomplete_files, count_incomplete_files(term_.state));
  set_gauge(metrics.data_servers_up, servers_.count_servers(Health::kUp));
  const pb::GetStatus::Reply status = build_status({});
  metrics.data_servers_down.set_value(
      std::ranges::count(status.data_servers(), "down", &pb::DataServerStatus::state));
  metrics.degraded_stripes.set_value(status.degraded_stripe_count());
  metrics.syncing_replicas.set_value(status.syncing_replica_count());
  metrics.set_health(status);
}

}  // namespace leasefs::metadata
