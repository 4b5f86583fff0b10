#include "metadata/servers/data_servers.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "metadata/layout/serialized_field.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCheckInterval = 50ms;
// A server whose connection has closed is down unless it registers again within this time.
constexpr Duration kReconnectTimeout = 300ms;
// A data server needs up to two seconds to notice that the previous term's server is silent.
constexpr Duration kMinRegistrationTimeout = 4s;
// Once this many are up for each server that has not registered, those get only failure_timeout.
constexpr size_t kUpServersPerMissingServer = 3;
// New files wait at most this long for a minority of servers to register in a new term.
constexpr Duration kMinorityRegistrationWait = 1s;
// Multiplies failure_timeout while more than a quarter of the servers are slow together.
constexpr int kOverloadTimeoutFactor = 10;
// A slow server is tried again after this time.
constexpr Duration kSlowDuration = 60s;
// Leaving a server costs copies, which slow others down. See journal/send-window.md.
constexpr size_t kServersPerSlowServer = 64;
constexpr size_t kMaxLabelLength = 255;

Status check_registration(const pb::Register::Request& request, const stored::Settings& settings) {
  const uint64_t cluster_id = settings.cluster_id();
  if (request.name().empty() || request.address().empty() ||
      std::max({request.name().size(), request.address().size(), request.failure_domain().size()}) >
          kMaxLabelLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name and address must have 1 to {0} bytes, failure_domain at most {0}",
                      kMaxLabelLength);
  }
  if (request.cluster_id() != 0 && request.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kNotPermitted,
                      "the disk of data server {} belongs to cluster {:016x}, not to {:016x}",
                      request.name(), request.cluster_id(), cluster_id);
  }
  const pb::RestoreIdentity& restore = request.restore();
  if (restore.number() >= settings.restore().number() && restore.id() != settings.restore().id()) {
    return make_error(ErrorCode::kNotPermitted,
                      "the disk of data server {} was used after another restore of the metadata, "
                      "whose ids this one would reuse; repeat `leasefs metadata restore` with "
                      "--force --number {}",
                      request.name(), restore.number() + 1);
  }
  return {};
}

Duration get_registration_timeout(const MetadataServerOptions& options) {
  return std::max(kMinRegistrationTimeout, 2 * options.failure_timeout);
}

}  // namespace

DataServers::DataServers(Term& term) : term_(term) {
  for (const stored::Server& stored : term.state.servers) {
    track_server(stored.server_id());
    if (stored.is_removed()) servers_.back().health = Health::kDown;
    if (!stored.has_stopped_serving()) servers_.back().serve_until = term.get_inherited_expiry();
  }
  scope_.spawn(run_failure_detector());
}

void DataServers::track_server(ServerId id) {
  const LocalTime now = term_.runtime.get_time();
  if (id > servers_.size()) {
    servers_.push_back({.id = id,
                        .health_change_time = now,
                        .connect_deadline = now + get_registration_timeout(term_.options)});
  }
  const stored::Server& stored = term_.state.get_server(id);
  ids_by_name_[stored.name()] = id;
  servers_[id - 1].domain_index =
      domain_indexes_.try_emplace(stored.failure_domain(), domain_indexes_.size()).first->second;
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
  stored::Server& stored = *record.add_mutations()->mutable_put_server() = previous;
  if (previous.is_removed()) stored.Clear();
  stored.set_server_id(id);
  stored.set_name(request.name());
  stored.set_address(request.address());
  stored.set_failure_domain(request.failure_domain().empty() ? request.name()
                                                             : request.failure_domain());
  const bool has_started = stored.incarnation() == 0 || stored.boot_id() != request.boot_id();
  if (has_started) {
    stored.set_boot_id(request.boot_id());
    stored.set_incarnation(term_.allocate_id(record));
    spdlog::info("data server {} has started at {}", request.name(), request.address());
  }
  if (stored.SerializeAsString() != previous.SerializeAsString()) {
    term_.write_record(std::move(record));
    track_server(id);
  }

  RegisteredServer& server = servers_[id - 1];
  if (server.channel && server.channel != channel) server.channel->close();
  server.channel = channel;
  channel->set_owner_id(id);
  if (server.is_up()) set_health(server, Health::kConnecting);
  server.connect_deadline =
      std::max(server.connect_deadline, server.health_change_time + term_.options.failure_timeout);
  if (has_started) {
    server.has_empty_disk = request.cluster_id() == 0;
    server.suspected_until = server.slow_until = {};
  }
  return id;
}

void DataServers::write_server(const stored::Server& server) {
  stored::Record record;
  *record.add_mutations()->mutable_put_server() = server;
  term_.write_record(std::move(record));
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
  RegisteredServer& server = servers_[id - 1];
  if (const rpc::ChannelPointer channel = std::exchange(server.channel, nullptr)) channel->close();
  set_health(server, Health::kDown, "it was removed");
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
  term_.space_ledger.record_heartbeat(id, request, term_.get_time());
  request.mutable_space()->clear_resized_replicas();
  request.clear_reports();
  request.clear_stored_replicas();
  request.clear_stored_file_ids();
  server.report = request;  // A move would retain the memory of the cleared lists.

  const Duration stall = std::clamp<Duration>(Duration(request.disk_stall_ns()), 0s, 24h);
  const bool is_stalled = stall >= term_.options.failure_timeout / 2;
  if (request.is_ready()) {
    server.last_heartbeat_time = term_.runtime.get_time();
    server.last_progress_time =
        std::max(server.last_progress_time, term_.runtime.get_time() - stall);
    if (server.health == Health::kConnecting || !is_stalled) set_health(server, Health::kUp);
  }
  if (request.is_full() != was_full) notify_observers();
  if (server.activity.is_saturated()) detect_slow_disk(server);
  // A server with a hung disk cannot acknowledge fences, so its serve_until must be able to pass.
  if (server.health != Health::kDown || !is_stalled) {
    server.serve_until = std::max(server.serve_until, term_.issue_expiry());
  }
  return server.serve_until;
}

void DataServers::handle_closed_channel(const rpc::Channel& channel) {
  const Result<ServerId> id = identify_server(channel);
  if (!id) return;
  RegisteredServer& server = servers_[*id - 1];
  const LocalTime deadline = term_.runtime.get_time() + kReconnectTimeout;
  server.connect_deadline = server.is_up() ? deadline : std::min(server.connect_deadline, deadline);
  if (server.is_up()) set_health(server, Health::kConnecting);
}

void DataServers::suspect_server(ServerId id, Duration duration) {
  servers_[id - 1].suspected_until = term_.runtime.get_time() + duration;
}

void DataServers::forget_slow_disks() {
  for (RegisteredServer& server : servers_) server.slow_until = {};
}

void DataServers::set_health(RegisteredServer& server, Health health, std::string reason) {
  if (server.health == health) return;
  const std::string& name = term_.state.get_server(server.id).name();
  if (health == Health::kDown) spdlog::warn("data server {} is down: {}", name, reason);
  if (server.health == Health::kDown) spdlog::info("data server {} is up again", name);
  if (health == Health::kDown || server.health == Health::kDown) map_.reset();
  if (server.is_up()) server.has_empty_disk = false;
  server.health = health;
  server.health_change_time = term_.runtime.get_time();
  server.down_reason = std::move(reason);
  notify_observers();
}

void DataServers::notify_observers() {
  for (const auto& observer : observers_) observer();
}

Task<> DataServers::run_failure_detector() {
  while (true) {
    const LocalTime due_time = term_.runtime.get_time() + kCheckInterval;
    co_await sleep_for(term_.runtime, kCheckInterval);
    // Heartbeats that arrived while this process was paused or busy may still be unread.
    const LocalTime now = term_.runtime.get_time();
    const Duration lateness = std::max<Duration>(now - due_time, 0s);
    for (RegisteredServer& server : servers_) {
      server.connect_deadline += lateness;
      server.last_heartbeat_time = std::min(now, server.last_heartbeat_time + lateness);
      server.last_progress_time = std::min(now, server.last_progress_time + lateness);
    }
    shorten_registration_deadlines();
    detect_failures();
  }
}

// Running servers notice a takeover within about a second of each other.
void DataServers::shorten_registration_deadlines() {
  const auto is_missing = [](const RegisteredServer& server) {
    return server.health == Health::kConnecting && !server.channel;
  };
  const size_t missing_count = std::ranges::count_if(servers_, is_missing);
  if (missing_count * kUpServersPerMissingServer > count_servers(Health::kUp)) return;
  const LocalTime deadline = term_.runtime.get_time() + term_.options.failure_timeout;
  for (RegisteredServer& server : servers_) {
    if (is_missing(server)) server.connect_deadline = std::min(server.connect_deadline, deadline);
  }
}

void DataServers::detect_failures() {
  const LocalTime now = term_.runtime.get_time();
  // Stalled disks do not explain a silent server, so silence has its own count of slow servers.
  const auto get_timeout = [&](LocalTime RegisteredServer::* last_time) {
    const Duration timeout = term_.options.failure_timeout;
    const size_t slow_count = std::ranges::count_if(servers_, [&](const RegisteredServer& server) {
      return server.is_up() && now - server.*last_time > timeout / 2;
    });
    const bool is_overloaded = slow_count > std::max<size_t>(1, count_servers(Health::kUp) / 4);
    return is_overloaded ? timeout * kOverloadTimeoutFactor : timeout;
  };
  const Duration heartbeat_timeout = get_timeout(&RegisteredServer::last_heartbeat_time);
  const Duration progress_timeout = get_timeout(&RegisteredServer::last_progress_time);

  for (RegisteredServer& server : servers_) {
    const Duration silence = now - server.last_heartbeat_time;
    if (server.health == Health::kConnecting && now >= server.connect_deadline) {
      set_health(server, Health::kDown,
                 server.is_connected() ? "it is starting" : "it is not connected");
    } else if (server.is_up() && (silence > heartbeat_timeout ||
                                  now - server.last_progress_time > progress_timeout)) {
      const bool is_silent = silence > heartbeat_timeout / 2;
      set_health(server, Health::kDown,
                 is_silent ? "it sends no heartbeats" : "its disk operations do not complete");
    }
  }
}

void DataServers::detect_slow_disk(RegisteredServer& server) {
  const LocalTime now = term_.runtime.get_time();
  if (now < server.slow_until) return;
  std::vector<const WriteActivity*> others;
  size_t slow_count = 0;
  for (const RegisteredServer& other : servers_) {
    if (now < other.slow_until) ++slow_count;
    if (other.is_up() && &other != &server) others.push_back(&other.activity);
  }
  if (slow_count >= std::max<size_t>(1, servers_.size() / kServersPerSlowServer) ||
      !server.activity.is_far_slower_than(others)) {
    return;
  }
  spdlog::warn("data server {} is far slower than the others; written files move away from it",
               term_.state.get_server(server.id).name());
  server.slow_until = now + kSlowDuration;
  notify_observers();
}

std::optional<ServerId> DataServers::find_server_id(std::string_view name) const {
  const ServerId* id = find_value(ids_by_name_, std::string(name));
  return id == nullptr ? std::nullopt : std::optional(*id);
}

size_t DataServers::count_servers(Health health) const {
  return std::ranges::count(servers_, health, &RegisteredServer::health);
}

uint32_t DataServers::count_available_replicas(const StripePlacement& stripe) const {
  return std::ranges::count_if(stripe.replicas, [&](const ReplicaPlacement& replica) {
    return replica.state == pb::REPLICA_IN_SYNC && get_server(replica.server_id).is_up();
  });
}

bool DataServers::accepts_unplaced_replicas(const File& file, uint32_t stripe) const {
  return file.is_restored &&
         count_available_replicas(file.placement.stripes[stripe]) < file.mirror_count;
}

std::vector<Candidate> DataServers::get_candidates() const {
  const LocalTime now = term_.runtime.get_time();
  std::vector<Candidate> candidates;
  candidates.reserve(servers_.size());
  for (const RegisteredServer& server : servers_) {
    if (!server.is_up() || server.report.is_full()) continue;
    if (term_.state.get_server(server.id).is_draining()) continue;
    candidates.push_back(
        {.server_id = server.id,
         .domain_index = server.domain_index,
         .free_bytes = term_.space_ledger.get_placeable_bytes(server.id),
         .is_suspected = now < std::max(server.suspected_until, server.slow_until)});
  }
  return candidates;
}

bool DataServers::is_any_server_expected_back() const {
  const LocalTime now = term_.runtime.get_time();
  return std::ranges::any_of(servers_, [&](const RegisteredServer& server) {
    if (server.is_up() || term_.state.get_server(server.id).is_draining()) return false;
    return server.health == Health::kConnecting ||
           now - server.health_change_time < term_.options.repair_delay;
  });
}

bool DataServers::is_awaiting_registrations() const {
  if (term_.get_age() >= get_registration_timeout(term_.options)) return false;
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
  address.set_is_up(get_server(id).health != Health::kDown);
  return address;
}

}  // namespace leasefs::metadata
