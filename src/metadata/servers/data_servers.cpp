#include "metadata/servers/data_servers.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "metadata/layout/serialized_field.h"
#include "metadata/restore/inventory.h"
#include "metadata/restore/restoration.h"

namespace leasefs::metadata {
namespace {

// New files wait at most this long for a minority of servers to register in a new term.
constexpr Duration kMinorityRegistrationWait = 1s;
constexpr size_t kMaxLabelLength = 255;
constexpr const char* kUnknownDomainSuffix = " (unknown)";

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
  if (request.cluster_id() == 0 || restore.id() == settings.restore().id()) return {};
  if (request.has_applied_updates()) {
    return make_error(ErrorCode::kNotPermitted,
                      "data server {} has run since before the restore of the metadata; restart it",
                      request.name());
  }
  return {};
}

// An empty mount point looks like a new disk, and may hide an identity from before the first mount.
// A directory that was copied off its disk has that disk's depth in its identity.
Status update_directories(const pb::Register::Request& request, stored::Server& server) {
  if (request.directories_size() != request.directory_paths_size()) {
    return make_error(ErrorCode::kInvalidArgument, "REGISTER has {} directories and {} paths",
                      request.directories_size(), request.directory_paths_size());
  }
  if (request.directories().empty()) return {};
  const auto known = std::exchange(*server.mutable_directories(), {});
  for (int index = 0; index < request.directories_size(); ++index) {
    pb::DirectoryMount directory = request.directories(index);
    const auto last =
        std::ranges::find(known, directory.path_checksum(), &pb::DirectoryMount::path_checksum);
    const uint32_t last_depth = last != known.end() ? last->mount_depth() : 0;
    if (!directory.has_mount_depth()) directory.set_mount_depth(last_depth);
    if (std::max(directory.mount_depth(), directory.stored_mount_depth()) < last_depth) {
      return make_error(ErrorCode::kNotPermitted,
                        "the disk of {} is not mounted on data server {}; mount it or an empty "
                        "one there, or change the path in data_dir",
                        request.directory_paths(index), request.name());
    }
    directory.clear_stored_mount_depth();
    *server.add_directories() = std::move(directory);
  }
  return {};
}

// Spellings that differ only in case or in surrounding white space name the same domain.
std::string select_failure_domain(const pb::Register::Request& request, const State& state) {
  const absl::string_view domain = absl::StripAsciiWhitespace(request.failure_domain());
  if (domain.empty()) return request.name();
  for (const stored::Server& server : state.servers) {
    if (absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(server.failure_domain()), domain)) {
      return server.failure_domain();
    }
  }
  return std::string(domain);
}

stored::InventoryState select_inventory_state(const pb::Register::Request& request,
                                              const stored::Server& server,
                                              const stored::Settings& settings) {
  const bool is_missing = is_inventory_missing(server);
  if (request.cluster_id() == 0) {
    return is_missing ? stored::INVENTORY_PARTIAL : server.inventory();
  }
  return is_missing || request.has_unreported_disk() ||
                 request.restore().id() != settings.restore().id()
             ? stored::INVENTORY_AWAITED
             : server.inventory();
}

// Returns the record from which a server that joins under the name of `previous` starts.
stored::Server reset_if_removed(const stored::Server& previous) {
  if (!previous.is_removed()) return previous;
  stored::Server server;
  server.set_rejoin_count(previous.rejoin_count() + 1);
  return server;
}

// True if `member` was added after the backup, and has registered as a new `server` with empty
// disks before any list named it.
bool has_rejoined_without_disks(const State& state, const stored::Server& server,
                                const pb::ServerList::Member& member) {
  const uint64_t boundary = get_restore_id_boundary(state);
  return server.inventory() == stored::INVENTORY_COMPLETE && !server.is_removed() &&
         server.rejoin_count() <= member.rejoin_count() && member.first_incarnation() < boundary &&
         boundary <= server.first_incarnation() &&
         (server.first_boot_id() != member.first_boot_id() ||
          server.empty_disk_incarnation() > member.first_incarnation());
}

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
      reset_if_removed(previous);
  RETURN_IF_ERROR(update_directories(request, stored));
  stored.set_server_id(id);
  stored.set_name(request.name());
  stored.set_address(request.address());
  // Earlier releases store no empty_disk_incarnation.
  if (is_inventory_missing(stored) && request.cluster_id() != 0 &&
      stored.first_boot_id() != request.first_boot_id()) {
    stored.set_has_new_identity(true);
  }
  stored.set_first_boot_id(request.first_boot_id());
  stored.set_failure_domain(select_failure_domain(request, term_.state));
  stored.set_inventory(select_inventory_state(request, stored, term_.state.settings));
  const bool has_started = stored.incarnation() == 0 || stored.boot_id() != request.boot_id();
  if (has_started) {
    stored.set_boot_id(request.boot_id());
    const uint64_t incarnation = term_.allocate_id(record);
    if (stored.incarnation() == 0) stored.set_first_incarnation(incarnation);
    stored.set_incarnation(incarnation);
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

void DataServers::adopt_members(const pb::ServerList& list) {
  for (const pb::ServerList::Member& member : list.members()) {
    const ServerId id = find_server_id(member.name()).value_or(servers_.size() + 1);
    if (id > kMaxServerCount) continue;
    if (term_.state.has_server(id)) {
      stored::Server known = term_.state.get_server(id);
      if (has_rejoined_without_disks(term_.state, known, member)) {
        known.set_first_incarnation(member.first_incarnation());
        known.set_inventory(stored::INVENTORY_PARTIAL);
        write_server(known);
      }
      // It may have mirrored a server of either domain. Its registration sets the domain again.
      if (is_inventory_missing(known) && known.boot_id() == 0 &&
          known.failure_domain() != member.failure_domain() &&
          !known.failure_domain().ends_with(kUnknownDomainSuffix)) {
        known.set_failure_domain(known.name() + kUnknownDomainSuffix);
        write_server(known);
        track_server(id);
      }
      // The list may be from before the removal.
      if (!known.is_removed() || member.rejoin_count() <= known.rejoin_count()) continue;
    }
    stored::Record record;
    stored::Server& stored = *record.add_mutations()->mutable_put_server();
    stored.set_server_id(id);
    stored.set_name(member.name());
    stored.set_address(member.address());
    stored.set_failure_domain(member.failure_domain());
    stored.set_first_boot_id(member.first_boot_id());
    stored.set_rejoin_count(member.rejoin_count());
    stored.set_first_incarnation(member.first_incarnation());
    stored.set_inventory(stored::INVENTORY_AWAITED);
    stored.set_incarnation(term_.allocate_id(record));
    spdlog::info("data server {} was added after the backup, and has not reported", member.name());
    term_.write_record(std::move(record));
    track_server(id);
  }
  member_observer_();
}

pb::ServerList DataServers::encode_members() const {
  pb::ServerList list;
  list.set_cluster_id(term_.state.settings.cluster_id());
  for (const stored::Server& server : term_.state.servers) {
    if (server.is_removed()) continue;
    pb::ServerList::Member& member = *list.add_members();
    member.set_name(server.name());
    member.set_address(server.address());
    member.set_failure_domain(server.failure_domain());
    member.set_first_boot_id(server.first_boot_id());
    member.set_rejoin_count(server.rejoin_count());
    member.set_first_incarnation(server.first_incarnation());
  }
  return list;
}

void DataServers::finish_inventory(ServerId id, const pb::ReportInventory::Request& last_page) {
  stored::Server stored = term_.state.get_server(id);
  for (const pb::ServerList::Member& member : last_page.servers().members()) {
    if (member.name() == stored.name()) stored.set_first_incarnation(member.first_incarnation());
  }
  // A disk that was replaced between the backup and the restore may have had the only replicas.
  const uint64_t incarnation = last_page.empty_disk_incarnation();
  stored.set_empty_disk_incarnation(incarnation);
  // A metadata server that stored no first_incarnation may have stored no first_boot_id either.
  // The incarnation then dates the identity: a new one has a later incarnation, or 0.
  const bool has_identity_from_before_backup = stored.first_incarnation() == 0 &&
                                               incarnation != 0 &&
                                               incarnation < term_.state.settings.first_lost_id();
  const bool is_partial = last_page.is_partial() ||
                          (stored.has_new_identity() && !has_identity_from_before_backup) ||
                          (incarnation > stored.first_incarnation() &&
                           incarnation >= term_.state.settings.first_lost_id() &&
                           incarnation < get_restore_id_boundary(term_.state));
  stored.clear_has_new_identity();
  stored.set_inventory(is_partial ? stored::INVENTORY_PARTIAL : stored::INVENTORY_COMPLETE);
  spdlog::info("data server {} has reported its replicas from before the restore", stored.name());
  write_server(stored);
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
  term_.space_ledger.get_removals(id).record_heartbeat(
      term_.state.replicas.get_replicas(id).removed_bytes, request.free_bytes(),
      request.used_bytes(), term_.get_time());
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

uint32_t DataServers::count_available_replicas(const StripePlacement& stripe) const {
  return term_.state.replicas.count_mirrors(stripe,
                                            [this](ServerId id) { return get_server(id).is_up(); });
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
    candidates.push_back({.server_id = server.id,
                          .domain_index = server.domain_index,
                          .free_bytes = term_.space_ledger.get_placeable_bytes(server.id),
                          .is_suspected = now < std::max(server.suspected_until, server.slow_until),
                          .disk_count = std::max<uint32_t>(disk_count, 1)});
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
  address.set_is_up(get_server(id).health != Health::kDown);
  return address;
}

}  // namespace leasefs::metadata
