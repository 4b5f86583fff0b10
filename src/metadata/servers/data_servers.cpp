#include "metadata/servers/data_servers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "metadata/layout/serialized_field.h"
#include "metadata/servers/registration.h"

namespace leasefs::metadata {
namespace {

// New files wait at most this long for a minority of servers to register in a new term.
constexpr Duration kMinorityRegistrationWait = 1s;
// A refused process retries, or is restarted, within seconds.
constexpr Duration kAddressConflictDuration = 15s;

}  // namespace

DataServers::DataServers(Term& term)
    : term_(term), failure_detector_(term, servers_, [this] {
        map_.reset();
        notify_observers();
      }) {
  for (const stored::Server& stored : term.state.servers) {
    track_server(stored.server_id());
    if (stored.is_removed()) servers_.back().health = Health::kDown;
    if (!stored.has_stopped_serving()) servers_.back().serve_until = term.get_inherited_expiry();
  }
}

void DataServers::track_server(ServerId id) {
  const LocalTime now = term_.runtime.get_time();
  if (id > servers_.size()) {
    servers_.push_back({.id = id,
                        .health_change_time = now,
                        .connect_deadline = now + failure_detector_.get_registration_timeout()});
  }
  const stored::Server& stored = term_.state.get_server(id);
  ids_by_name_[stored.name()] = id;
  servers_[id - 1].domain_index =
      domain_indexes_.try_emplace(stored.failure_domain(), domain_indexes_.size()).first->second;
  term_.space_ledger.set_domain(id, servers_[id - 1].domain_index);
  map_.reset();
}

Result<ServerId> DataServers::register_server(const rpc::ChannelPointer& channel,
                                              const pb::Register::Request& request) {
  RETURN_IF_ERROR(check_registration(request, term_.state.settings));
  const ServerId id = find_server_id(request.name()).value_or(servers_.size() + 1);
  if (id > kMaxServerCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has {} data servers",
                      kMaxServerCount);
  }
  const stored::Server previous =
      term_.state.has_server(id) ? term_.state.get_server(id) : stored::Server();
  stored::Record record;
  stored::Server& stored = *record.add_mutations()->mutable_put_server() =
      previous.is_removed() ? stored::Server() : previous;
  RETURN_IF_ERROR(update_directories(request, stored));
  stored.set_server_id(id);
  stored.set_name(request.name());
  stored.set_address(request.address());
  stored.set_first_boot_id(request.first_boot_id());
  stored.set_failure_domain(select_failure_domain(request, term_.state));
  const bool has_started = stored.incarnation() == 0 || stored.boot_id() != request.boot_id();
  if (has_started) {
    stored.set_boot_id(request.boot_id());
    stored.set_incarnation(term_.allocate_id(record));
    spdlog::info("data server {} has started at {}", request.name(), request.address());
  }
  if (stored.SerializeAsString() != previous.SerializeAsString()) {
    term_.write_record(std::move(record));
    track_server(id);
    member_observer_();
  }

  RegisteredServer& server = servers_[id - 1];
  if (server.channel && server.channel != channel) server.channel->close();
  server.channel = channel;
  server.version = request.version();
  channel->set_owner_id(id);
  failure_detector_.record_registration(server, has_started);
  if (has_started) server.has_empty_disk = request.cluster_id() == 0;
  return id;
}

void DataServers::write_server(const stored::Server& server) {
  stored::Record record;
  *record.add_mutations()->mutable_put_server() = server;
  term_.write_record(std::move(record));
}

pb::ServerList DataServers::encode_members() const {
  pb::ServerList list;
  list.set_cluster_id(term_.state.settings.cluster_id());
  for (const stored::Server& server : term_.state.servers) {
    if (!server.is_removed()) list.add_members()->set_name(server.name());
  }
  return list;
}

void DataServers::set_maintenance(ServerId id, Duration duration) {
  stored::Server stored = term_.state.get_server(id);
  stored.set_maintenance_end_ns(duration > 0s ? term_.runtime.get_wall_time_ns() + duration.count()
                                              : 0);
  write_server(stored);
}

void DataServers::remove_server(ServerId id) {
  stored::Server stored = term_.state.get_server(id);
  stored.set_is_removed(true);
  write_server(stored);
  member_observer_();
  RegisteredServer& server = servers_[id - 1];
  if (const rpc::ChannelPointer channel = std::exchange(server.channel, nullptr)) channel->close();
  failure_detector_.record_removal(server);
}

void DataServers::finish_removals() {
  for (const RegisteredServer& server : servers_) {
    const stored::Server& current = term_.state.get_server(server.id);
    if (!current.is_removed() || current.has_stopped_serving() ||
        term_.get_time() <= server.serve_until) {
      continue;
    }
    stored::Server stored = current;
    stored.set_has_stopped_serving(true);
    write_server(stored);
  }
}

Result<ServerId> DataServers::identify_server(const rpc::Channel& channel) const {
  const uint64_t id = channel.get_owner_id();
  if (id == 0 || id > servers_.size() || servers_[id - 1].channel.get() != &channel) {
    return make_error(ErrorCode::kInvalidArgument, "the request needs a preceding REGISTER");
  }
  return static_cast<ServerId>(id);
}

ClusterTime DataServers::record_heartbeat(ServerId id, pb::Heartbeat::Request& request) {
  RegisteredServer& server = servers_[id - 1];
  const bool was_full = server.report.is_full();
  server.activity.add_heartbeat(server.report, request, term_.runtime.get_time());
  if (request.copied_bytes() > server.report.copied_bytes()) {
    server.last_copy_time = term_.runtime.get_time();
  }
  term_.space_ledger.remove_finished_moves(id, term_.state);
  term_.space_ledger.record_heartbeat(id, request, term_.get_time());
  term_.space_ledger.get_removals(id).record_heartbeat(term_.state.replicas.get_removed_bytes(id),
                                                       request.free_bytes(), request.used_bytes(),
                                                       term_.get_time());
  request.mutable_space()->clear_resized_replicas();
  request.clear_reports();
  request.clear_stored_replicas();
  request.clear_stored_file_ids();
  server.report = request;  // A move would retain the memory of the cleared lists.

  failure_detector_.record_heartbeat(server, request);
  if (request.is_full() != was_full) notify_observers();
  // A server with a hung disk cannot acknowledge fences, so its serve_until must be able to pass.
  if (server.health != Health::kDown || !failure_detector_.is_disk_stalled(request)) {
    server.serve_until = std::max(server.serve_until, term_.issue_expiry());
  }
  return server.serve_until;
}

void DataServers::record_address_conflict(ServerId id) {
  servers_[id - 1].address_conflict_until = term_.runtime.get_time() + kAddressConflictDuration;
}

void DataServers::mark_unusable_source(ServerId id) {
  spdlog::warn("other data servers cannot copy from {}; check that they reach it",
               term_.state.get_server(id).name());
  servers_[id - 1].unusable_source_until = term_.runtime.get_time() + kAvoidanceDuration;
}

void DataServers::handle_closed_channel(const rpc::Channel& channel) {
  const Result<ServerId> id = identify_server(channel);
  if (id) failure_detector_.record_closed_channel(servers_[*id - 1]);
}

void DataServers::notify_observers() {
  for (const auto& observer : observers_) observer();
}

std::optional<ServerId> DataServers::find_server_id(std::string_view name) const {
  const ServerId* id = find_value(ids_by_name_, std::string(name));
  return id == nullptr ? std::nullopt : std::optional(*id);
}

size_t DataServers::count_servers(Health health) const {
  return std::ranges::count(servers_, health, &RegisteredServer::health);
}

uint32_t DataServers::count_available_replicas(const File& file,
                                               const StripePlacement& stripe) const {
  return term_.state.replicas.count_set_members(
      file.placement.scheme, stripe.replicas,
      [this](ServerId id) { return get_server(id).is_up(); });
}

bool DataServers::can_replace(RedundancyScheme scheme, const StripePlacement& stripe,
                              ServerId source_id, ServerId target_id) const {
  FullSetBuilder others(scheme);
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (!replica.is_writable()) continue;
    if (replica.server_id == target_id) return false;
    if (replica.server_id == source_id) continue;
    others.add_replica(replica.shard_index, get_server(replica.server_id).domain_index);
  }
  return !term_.state.get_server(target_id).is_draining() &&
         !others.is_domain_full(get_server(target_id).domain_index);
}

Status DataServers::check_scheme(RedundancyScheme scheme) const {
  if (scheme.is_erasure_coded() && !term_.options.allows_erasure_coding) {
    return make_error(ErrorCode::kNotSupported,
                      "erasure coding is not available in this release; use mirrors");
  }
  FullSetBuilder set(scheme);
  for (const RegisteredServer& server : servers_) {
    if (term_.state.get_server(server.id).is_draining()) continue;
    set.add_replica(set.get_count(), server.domain_index);
    if (set.is_full()) return {};
  }
  if (servers_.empty()) return {};  // A new cluster.
  if (scheme.is_erasure_coded()) {
    return make_error(
        ErrorCode::kNoSpace,
        "{} need {} data servers, at most {} of them in one failure domain, but those "
        "that are not draining can hold {} shards; add data servers, set "
        "`failure_domain`, or use fewer shards",
        describe_scheme(scheme), scheme.get_replica_count(), scheme.get_max_replicas_per_domain(),
        set.get_count());
  }
  return make_error(
      ErrorCode::kNoSpace,
      "{0} mirrors need {0} failure domains, but the data servers that are not "
      "draining have {1}; add a data server, set `failure_domain`, or lower `mirrors`",
      scheme.get_replica_count(), set.get_count());
}

std::vector<Candidate> DataServers::get_candidates() const {
  const LocalTime now = term_.runtime.get_time();
  std::vector<Candidate> candidates;
  candidates.reserve(servers_.size());
  for (const RegisteredServer& server : servers_) {
    if (!server.is_up() || server.report.is_full()) continue;
    if (term_.state.get_server(server.id).is_draining()) continue;
    const auto disk_count =
        std::ranges::count(server.report.disks(), pb::DISK_UP, &pb::DiskStatus::state);
    const double share = now < server.slow_until ? server.slow_share : 1;
    candidates.push_back({.server_id = server.id,
                          .domain_index = server.domain_index,
                          .free_bytes = term_.space_ledger.get_placeable_bytes(server.id),
                          .is_suspected = now < server.suspected_until || share == 0,
                          .share = share,
                          .disk_count = std::max<uint32_t>(disk_count, 1)});
  }
  return candidates;
}

bool DataServers::is_any_server_expected_back() const {
  const LocalTime now = term_.runtime.get_time();
  return std::ranges::any_of(servers_, [&](const RegisteredServer& server) {
    if (server.is_up() || term_.state.get_server(server.id).is_draining()) return false;
    return server.health == Health::kConnecting ||
           now - server.repair_delay_start_time < term_.options.repair_delay;
  });
}

bool DataServers::is_awaiting_registrations() const {
  if (failure_detector_.are_many_servers_returning()) return true;
  if (term_.get_age() >= failure_detector_.get_registration_timeout()) return false;
  const size_t connecting_count =
      std::ranges::count_if(servers_, [&](const RegisteredServer& server) {
        return server.health == Health::kConnecting &&
               !term_.state.get_server(server.id).is_draining();
      });
  if (term_.get_age() < kMinorityRegistrationWait) return connecting_count > 0;
  return connecting_count > count_servers(Health::kUp);
}

const DataServers::ServerMap& DataServers::get_map() const {
  if (map_) return *map_;
  map_ = ServerMap();
  uint32_t checksum = 0;
  for (const RegisteredServer& server : servers_) {
    map_->addresses.push_back(encode_address(server.id).SerializeAsString());
    checksum = compute_crc32c(map_->addresses.back(), checksum);
  }
  map_->version = uint64_t{servers_.size()} << 32 | checksum;
  return *map_;
}

pb::GetServers::Reply DataServers::encode_map() const {
  pb::GetServers::Reply reply;
  reply.set_server_map_version(get_map_version());
  for (const std::string& address : get_map().addresses) {
    add_serialized_field(reply, pb::GetServers::Reply::kServersFieldNumber) = address;
  }
  return reply;
}

pb::ServerAddress DataServers::encode_address(ServerId id) const {
  const stored::Server& stored = term_.state.get_server(id);
  pb::ServerAddress address;
  address.set_server_id(id);
  address.set_name(stored.name());
  address.set_address(stored.address());
  address.set_domain_index(get_server(id).domain_index);
  address.set_is_up(get_server(id).health != Health::kDown);
  return address;
}

}  // namespace leasefs::metadata
