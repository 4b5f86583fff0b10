#include "metadata/space/space_ledger.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "metadata/placement/placement_selection.h"
#include "metadata/space/replacement_space.h"

namespace leasefs::metadata {
namespace {

// About this many replicas are asked for their sizes in one heartbeat.
constexpr size_t kMaxRequestedSizeCount = 4096;
// The targets of a file with more stripes or servers are not counted one by one. Its replicas are
// presumed to spread evenly.
constexpr size_t kMaxCountedStripeCount = 64;
constexpr size_t kMaxCountedServerCount = 16;
constexpr Duration kShortageDuration = 2s;
// For this long after a recall, a server's space is granted only where it is required.
constexpr Duration kRecallDuration = 1s;
// A server that is silent for longer no longer counts as a user of a shared file system.
constexpr Duration kMaxReportAge = 2s;

std::optional<ReplicaPlacement> find_writable_replica(const Placement& placement, uint32_t stripe,
                                                      ServerId server_id) {
  if (stripe >= placement.stripes.size()) return std::nullopt;
  const auto& replicas = placement.stripes[stripe].replicas;
  const auto* replica = std::ranges::find(replicas, server_id, &ReplicaPlacement::server_id);
  return replica != replicas.end() && replica->is_writable() ? std::optional(*replica)
                                                             : std::nullopt;
}

uint64_t get_stored_bytes(const SpaceLedger::FileSpace& file, uint32_t stripe) {
  const uint64_t* byte_count = find_value(file.stored_bytes, stripe);
  return byte_count != nullptr ? *byte_count : 0;
}

// Returns the largest of `values` afterwards. They omit zeros.
uint64_t replace_value(absl::btree_multiset<uint64_t>& values, uint64_t old_value,
                       uint64_t new_value) {
  if (old_value > 0) values.erase(values.find(old_value));
  if (new_value > 0) values.insert(new_value);
  return values.empty() ? 0 : *values.rbegin();
}

// Replicas of different sizes leave a remainder on each disk that holds some of `reserve`. `sizes`
// has the largest replica of each file; the disks keep multiples of the largest of all.
uint64_t estimate_fragmented_bytes(const pb::ReplacementReserve& reserve,
                                   std::vector<uint64_t> sizes, size_t disk_count) {
  if (sizes.size() < 2) return 0;
  std::ranges::nth_element(sizes, sizes.begin() + 1, std::greater());
  // Similar sizes fit if each replica gets the space of the largest.
  const uint64_t max_count = reserve.total_bytes() / std::max(std::ranges::min(sizes),
                                                              SpaceLedger::kMinTrackedReplicaBytes);
  const auto padded_bytes = static_cast<uint64_t>(
      std::min<absl::uint128>(absl::uint128(max_count) * reserve.max_replica_bytes(), UINT64_MAX));
  return std::min({(disk_count - 1) * sizes[1],
                   subtract_saturating(reserve.total_bytes(), reserve.max_replica_bytes()),
                   subtract_saturating(padded_bytes, reserve.total_bytes())});
}

}  // namespace

uint32_t SpaceLedger::FileSpace::get_replica_count(ServerId id) const {
  const auto found = std::ranges::lower_bound(replica_counts, id, {}, &ReplicaCount::server_id);
  return found != replica_counts.end() && found->server_id == id ? found->count : 0;
}

double SpaceLedger::FileSpace::get_target_count(ServerId id) const {
  const double* count = find_value(lower_target_counts, id);
  return count != nullptr ? *count : static_cast<double>(target_count);
}

SpaceLedger::ServerEntry& SpaceLedger::get_entry(ServerId id) {
  if (id >= servers_.size()) servers_.resize(id + 1);
  return servers_[id];
}

const SpaceLedger::ServerSpace& SpaceLedger::get_server(ServerId id) const {
  static constexpr ServerSpace kUnknownServer;
  if (id >= servers_.size()) return kUnknownServer;
  return servers_[id];
}

void SpaceLedger::add_grant(const File& file, const pb::SpaceAmount& amount, size_t grant_count) {
  FileSpace& space = files_[file.id];
  if (space.grant_count == 0) {
    absl::btree_set<ServerId> copy_target_ids;
    adopt_placement(file, space, copy_target_ids);
    update_copy_targets(copy_target_ids);
    presume_replica_sizes(file, space);
  }
  space.grant_count += grant_count;
  space.base_bytes += amount.base_bytes();
  for (int index = 0; index < amount.stripes_size(); ++index) {
    space.extra_bytes[amount.stripes(index)] += amount.extra_bytes(index);
  }
  charge_servers(space, amount);
  update_spare_charges(space);
}

void SpaceLedger::remove_grant(FileId file_id, const pb::SpaceAmount& amount,
                               uint64_t max_stored_bytes) {
  FileSpace& space = files_.at(file_id);
  discharge_servers(space, amount, max_stored_bytes);
  space.base_bytes -= amount.base_bytes();
  for (int index = 0; index < amount.stripes_size(); ++index) {
    space.extra_bytes[amount.stripes(index)] -= amount.extra_bytes(index);
  }
  if (--space.grant_count > 0) {
    if (space.placement.stripes.size() > 1) return;
    const uint64_t byte_count =
        amount.base_bytes() + (amount.stripes().empty() ? 0 : amount.extra_bytes(0));
    record_unreported_bytes(file_id, space, std::min(byte_count, max_stored_bytes));
    update_spare_charges(space);
    return;
  }
  set_spares(file_id, {});
  for (const auto [server_id, count] : space.replica_counts) {
    servers_[server_id].last_release.replica_count += count;
  }
  files_.erase(file_id);
}

void SpaceLedger::record_unreported_bytes(FileId file_id, FileSpace& space, uint64_t byte_count) {
  const StripePlacement stripe = space.placement.stripes[0];
  const auto* replica =
      std::ranges::find(stripe.replicas, pb::REPLICA_IN_SYNC, &ReplicaPlacement::state);
  if (byte_count == 0 || replica == stripe.replicas.end()) return;
  space.unreported_bytes += byte_count;
  servers_[replica->server_id].size_requests.push_back(
      {.file_id = file_id, .unreported_bytes = byte_count});
}

void SpaceLedger::update_spare_charges(FileSpace& space) {
  if (space.placement.stripes.size() > 1) return;
  uint64_t byte_count = get_stored_bytes(space, 0) + space.unreported_bytes + space.base_bytes;
  for (const auto& entry : space.extra_bytes) byte_count += entry.second;
  byte_count += byte_count / kReplacementBytesPerMarginByte;
  charge_spares(space, space.spare_bytes, byte_count);
  space.spare_bytes = byte_count;
}

// One failure moves only the replicas of one server, so a spare keeps the largest sum by mirror.
void SpaceLedger::charge_spares(const FileSpace& space, uint64_t old_bytes, uint64_t new_bytes) {
  if (old_bytes == new_bytes) return;
  for (const ServerId id : space.spare_ids) {
    ServerEntry& spare = get_entry(id);
    replace_value(spare.spare_sizes, old_bytes, new_bytes);
    for (const ReplicaCount mirror : space.replica_counts) {
      uint64_t& sum = spare.spare_sums_by_mirror[mirror.server_id];
      const uint64_t old_sum = std::exchange(sum, sum - old_bytes + new_bytes);
      spare.spare_bytes = replace_value(spare.spare_sums, old_sum, sum);
      if (sum == 0) spare.spare_sums_by_mirror.erase(mirror.server_id);
    }
  }
}

SpaceLedger::ServerSpace SpaceLedger::get_spare_share(ServerId id, const FileSpace& file) const {
  ServerSpace share = get_share(id);
  share.disk_limit_bytes = subtract_saturating(get_max_disk_bytes(id), file.spare_bytes);
  if (file.has_spare(id)) return share;
  for (const ReplicaCount mirror : file.replica_counts) {
    const uint64_t* sum = id < servers_.size()
                              ? find_value(servers_[id].spare_sums_by_mirror, mirror.server_id)
                              : nullptr;
    share.spare_bytes = std::max(share.spare_bytes, (sum != nullptr ? *sum : 0) + file.spare_bytes);
  }
  return share;
}

void SpaceLedger::set_spares(FileId file_id, std::vector<ServerId> spare_ids) {
  FileSpace& space = files_.at(file_id);
  if (space.spare_ids == spare_ids) return;
  charge_spares(space, space.spare_bytes, 0);
  space.spare_ids = std::move(spare_ids);
  charge_spares(space, 0, space.spare_bytes);
}

void SpaceLedger::add_move(FileId file_id, const Move& move) {
  ServerEntry& server = get_entry(move.target_id);
  server.moves[{file_id, move.stripe}] = move;
  if (!files_.contains(file_id)) server.copy_bytes += move.byte_count;
}

void SpaceLedger::remove_finished_moves(ServerId server_id, const State& state) {
  absl::erase_if(get_entry(server_id).moves, [&](const auto& entry) {
    const File* file = state.find_file(entry.first.first);
    if (file == nullptr) return true;
    const auto replica = find_writable_replica(file->placement, entry.second.stripe, server_id);
    return !replica || replica->state != pb::REPLICA_SYNCING;
  });
}

void SpaceLedger::charge_servers(const FileSpace& file, const pb::SpaceAmount& amount) {
  const auto charge = [this](ServerId id, uint64_t bytes) { servers_[id].granted_bytes += bytes; };
  if (const uint64_t base_bytes = amount.base_bytes()) {
    for (const auto [server_id, count] : file.replica_counts) charge(server_id, count * base_bytes);
  }
  visit_extra_bytes(file.placement, amount, charge);
}

void SpaceLedger::discharge_servers(const FileSpace& file, const pb::SpaceAmount& amount,
                                    uint64_t max_stored_bytes) {
  const auto discharge = [&](ServerId id, uint64_t bytes, uint32_t count = 1) {
    ServerEntry& server = servers_[id];
    const uint64_t stored_bytes = count * std::min(bytes, max_stored_bytes);
    server.granted_bytes -= count * bytes;
    server.unsampled_bytes += stored_bytes;
    server.last_release.byte_count += stored_bytes;
  };
  if (const uint64_t base_bytes = amount.base_bytes()) {
    for (const auto [server_id, count] : file.replica_counts) {
      discharge(server_id, base_bytes, count);
    }
  }
  visit_extra_bytes(file.placement, amount, discharge);
}

void SpaceLedger::update_placements(const State& state,
                                    std::span<const Effects::ChangedStripe> changes) {
  absl::btree_map<FileId, StripeList> stripes_by_file;
  for (const Effects::ChangedStripe& change : changes) {
    if (files_.contains(change.file_id)) stripes_by_file[change.file_id].push_back(change.stripe);
  }
  absl::btree_set<ServerId> copy_target_ids;
  for (const auto& [file_id, stripes] : stripes_by_file) {
    const File* file = state.find_file(file_id);
    if (file == nullptr) continue;
    FileSpace& space = files_.at(file_id);
    charge_spares(space, space.spare_bytes, 0);
    bool has_new_counts = false;
    for (const uint32_t stripe : stripes) {
      has_new_counts |= update_stripe(*file, space, stripe, copy_target_ids);
    }
    if (has_new_counts) update_target_counts(*file, space);
    charge_spares(space, 0, space.spare_bytes);
    // A server that has failed does not answer its size requests.
    record_unreported_bytes(file_id, space, std::exchange(space.unreported_bytes, 0));
  }
  update_copy_targets(copy_target_ids);
}

bool SpaceLedger::update_stripe(const File& file, FileSpace& space, uint32_t stripe,
                                absl::btree_set<ServerId>& copy_target_ids) {
  bool has_new_counts = false;
  const StripePlacement previous = space.placement.stripes[stripe];
  const StripePlacement current = file.placement.stripes[stripe];
  for (const ReplicaPlacement& replica : previous.replicas) {
    if (!replica.is_writable() || find_writable_replica(file.placement, stripe, replica.server_id))
      continue;
    // A server that leaves the placement is about to delete what it has stored under the grants.
    count_replica(space, stripe, replica.server_id, -1);
    has_new_counts = true;
  }
  for (const ReplicaPlacement& replica : current.replicas) {
    const auto earlier = find_writable_replica(space.placement, stripe, replica.server_id);
    if (!replica.is_writable() || earlier == replica) continue;
    if (!earlier) count_replica(space, stripe, replica.server_id, 1);
    has_new_counts |= !earlier;
    if (replica.state != pb::REPLICA_SYNCING) continue;
    servers_[replica.server_id].replica_bytes.try_emplace({file.id, stripe});
    copy_target_ids.insert(replica.server_id);
  }
  space.placement.stripes.set_stripe(stripe, current);
  return has_new_counts;
}

void SpaceLedger::count_replica(FileSpace& space, uint32_t stripe, ServerId server_id, int sign) {
  const uint64_t* extra_bytes = find_value(space.extra_bytes, stripe);
  ServerEntry& server = get_entry(server_id);
  server.granted_bytes += sign * (space.base_bytes + (extra_bytes != nullptr ? *extra_bytes : 0));
  server.charged_replica_count += sign;
  auto& counts = space.replica_counts;
  auto entry = std::ranges::lower_bound(counts, server_id, {}, &ReplicaCount::server_id);
  if (entry == counts.end() || entry->server_id != server_id) {
    entry = counts.insert(entry, {.server_id = server_id});
  }
  entry->count += sign;
  if (entry->count == 0) counts.erase(entry);
}

// In a new term, which adds all written files at once, each server's first heartbeat does this.
void SpaceLedger::update_copy_targets(const absl::btree_set<ServerId>& server_ids) {
  for (const ServerId server_id : server_ids) {
    if (servers_[server_id].has_report) update_replica_charges(server_id);
  }
}

void SpaceLedger::adopt_placement(const File& file, FileSpace& space,
                                  absl::btree_set<ServerId>& copy_target_ids) {
  space.placement = file.placement;
  const std::vector<uint32_t> counts = file.placement.stripes.count_writable_replicas();
  if (counts.size() > servers_.size()) servers_.resize(counts.size());
  for (const auto& [stripe, placement] : file.placement.stripes.get_explicit_stripes()) {
    for (const ReplicaPlacement& replica : placement.replicas) {
      if (replica.state != pb::REPLICA_SYNCING) continue;
      servers_[replica.server_id].replica_bytes.try_emplace({file.id, stripe});
      copy_target_ids.insert(replica.server_id);
    }
  }
  for (ServerId server_id = 0; server_id < counts.size(); ++server_id) {
    if (counts[server_id] > 0) space.replica_counts.push_back({server_id, counts[server_id]});
    servers_[server_id].charged_replica_count += counts[server_id];
  }
  update_target_counts(file, space);
}

// A file's own servers provide the replacement.
void SpaceLedger::update_target_counts(const File& file, FileSpace& space) const {
  std::vector<Candidate> members;
  members.reserve(space.replica_counts.size());
  for (const ReplicaCount entry : space.replica_counts) {
    members.push_back({entry.server_id, servers_[entry.server_id].domain_index});
  }
  members = split_domains(std::move(members), file.placement.scheme);
  std::vector<uint32_t> domain_indexes(members.size());
  std::ranges::transform(members, domain_indexes.begin(), &Candidate::domain_index);
  space.target_count = file.placement.stripes.size() > 1
                           ? count_replacement_targets(domain_indexes, file.get_replica_count())
                           : 0;
  space.lower_target_counts.clear();
  if (space.target_count <= 1 || file.placement.stripes.size() > kMaxCountedStripeCount ||
      domain_indexes.size() > kMaxCountedServerCount) {
    return;
  }
  std::map<ServerId, uint32_t> domains_by_server;
  for (const Candidate& member : members) domains_by_server[member.server_id] = member.domain_index;
  // With equal numbers of replicas, a server that gets more of one file gets fewer of another.
  const auto [fewest, most] = std::ranges::minmax(space.replica_counts, {}, &ReplicaCount::count);
  if (fewest.count == most.count) return;
  for (const auto& [id, count] :
       count_incoming_replicas(file.placement.stripes, domains_by_server)) {
    // The lower limit keeps a nearly full server from limiting a file on much emptier ones.
    const double target_count = std::max(1.0, space.get_replica_count(id) / count);
    if (target_count < space.target_count) space.lower_target_counts[id] = target_count;
  }
}

// Heartbeats report only the replicas that change, and a file may be opened to append to it. The
// estimate for a sparse file can be far off, so it holds only until the servers report the sizes.
void SpaceLedger::presume_replica_sizes(const File& file, FileSpace& space) {
  if (file.size < kMinTrackedReplicaBytes) return;
  for (const auto& entry : file.stripes.get_entries()) {
    const uint64_t estimated_bytes = estimate_replica_bytes(file, entry.index);
    for (const ReplicaPlacement& replica : file.placement.stripes[entry.index].replicas) {
      if (replica.state != pb::REPLICA_IN_SYNC) continue;
      ServerEntry& server = servers_[replica.server_id];
      auto& requests = server.size_requests;
      if (requests.empty() || requests.back().file_id != file.id || requests.back().reply_time) {
        requests.push_back({.file_id = file.id});
      }
      const uint64_t byte_count = std::min(estimated_bytes, server.used_bytes);
      if (byte_count < kMinTrackedReplicaBytes) continue;
      space.stored_bytes[entry.index] = byte_count;
      server.replica_bytes.try_emplace({file.id, entry.index}, byte_count);
      // The next heartbeat adds the server's share of the other replicas.
      if (space.target_count > 0) {
        server.replacement_bytes = std::max(server.replacement_bytes, byte_count);
        server.max_replacement_bytes = std::max(server.max_replacement_bytes, byte_count);
      }
    }
  }
}

bool SpaceLedger::has_unsized_files(ServerId id) const {
  if (id >= servers_.size()) return false;
  return !servers_[id].size_requests.empty() ||
         std::ranges::any_of(servers_[id].spare_sums_by_mirror, [this](const auto& entry) {
           return !servers_[entry.first].size_requests.empty();
         });
}

void SpaceLedger::request_replica_sizes(ServerId server_id, pb::Heartbeat::Reply& reply) {
  auto& requests = get_entry(server_id).size_requests;
  std::erase_if(requests,
                [this](const SizeRequest& request) { return !files_.contains(request.file_id); });
  size_t replica_count = 0;
  for (SizeRequest& request : requests) {
    if (!request.reply_time) {
      if (replica_count >= kMaxRequestedSizeCount) break;
      request.reply_time = reply.space_time();
    }
    reply.add_unsized_file_ids(request.file_id);
    replica_count += files_.at(request.file_id).get_replica_count(server_id);
  }
}

void SpaceLedger::record_heartbeat(ServerId server_id, const pb::Heartbeat::Request& request,
                                   ClusterTime now) {
  ServerEntry& server = get_entry(server_id);
  server.has_report = true;
  server.report_time = now;
  record_file_system(server_id, request.space());
  server.free_bytes = request.free_bytes();
  server.used_bytes = request.used_bytes();
  server.disks.assign(request.space().disks().begin(), request.space().disks().end());
  server.reported_copy_bytes = request.space().uncopied_bytes();
  server.unsampled_bytes -= std::exchange(server.pending_bytes, request.space().pending_bytes());
  server.unsampled_bytes += server.pending_bytes;
  server.free_inode_count = request.space().has_free_inode_count()
                                ? std::min(request.space().free_inode_count(), kMaxInodeCount)
                                : kMaxInodeCount;
  server.is_reclaiming = request.space().is_reclaiming();
  const ClusterTime sample_time = request.space().sample_time();
  if (server.reclaim_request && server.reclaim_request->reply_time <= sample_time &&
      !server.is_reclaiming) {
    server.reclaimed_time = std::exchange(server.reclaim_request, {})->applied_time;
  }
  for (; !server.releases.empty() && server.releases.front().first <= sample_time;
       server.releases.pop_front()) {
    server.unsampled_bytes -= server.releases.front().second.byte_count;
    server.charged_replica_count -= server.releases.front().second.replica_count;
  }
  if (server.last_release.byte_count > 0 || server.last_release.replica_count > 0) {
    server.releases.emplace_back(now, std::exchange(server.last_release, {}));
  }
  for (const pb::ReplicaSize& size : request.space().resized_replicas()) {
    record_replica_size(server_id, size);
  }
  while (!server.size_requests.empty() &&
         server.size_requests.front().reply_time.value_or(INT64_MAX) <= sample_time) {
    const SizeRequest answered = server.size_requests.front();
    server.size_requests.pop_front();
    if (FileSpace* file = find_value(files_, answered.file_id)) {
      file->unreported_bytes =
          subtract_saturating(file->unreported_bytes, answered.unreported_bytes);
      update_spare_charges(*file);
    }
  }
  update_replica_charges(server_id);
}

void SpaceLedger::extend_shortage(ServerId server_id, ClusterTime now) {
  for (const ServerId id : list_sharing_servers(server_id)) {
    get_entry(id).shortage_end_time = now + kShortageDuration.count();
  }
}

void SpaceLedger::extend_recall(ServerId server_id, ClusterTime now) {
  ServerEntry& server = get_entry(server_id);
  if (now >= server.recall_end_time) server.last_grant_time = now;
  server.recall_end_time = now + kRecallDuration.count();
}

void SpaceLedger::record_grant_time(ServerId server_id, ClusterTime now) {
  get_entry(server_id).last_grant_time = now;
}

void SpaceLedger::record_reclaim_request(ServerId server_id, ClusterTime applied_time,
                                         ClusterTime now) {
  std::optional<ReclaimRequest>& request = get_entry(server_id).reclaim_request;
  if (!request) request = {.reply_time = now, .applied_time = applied_time};
}

void SpaceLedger::record_file_system(ServerId server_id, const pb::SpaceReport& report) {
  ServerEntry& server = servers_[server_id];
  server.file_system_free_bytes = report.file_system_free_bytes();
  if (server.file_system_id == report.file_system_id()) return;
  if (const auto old = servers_by_file_system_.find(server.file_system_id);
      old != servers_by_file_system_.end()) {
    old->second.erase(server_id);
    if (old->second.empty()) servers_by_file_system_.erase(old);
  }
  server.file_system_id = report.file_system_id();
  if (!server.file_system_id.empty())
    servers_by_file_system_[server.file_system_id].insert(server_id);
}

std::vector<ServerId> SpaceLedger::list_sharing_servers(ServerId id) const {
  if (id >= servers_.size() || servers_[id].file_system_id.empty()) return {id};
  std::vector<ServerId> server_ids;
  for (const ServerId other_id : servers_by_file_system_.at(servers_[id].file_system_id)) {
    if (servers_[id].report_time - servers_[other_id].report_time < kMaxReportAge.count()) {
      server_ids.push_back(other_id);
    }
  }
  return server_ids;
}

SpaceLedger::ServerSpace SpaceLedger::divide_file_system(ServerId id) const {
  ServerSpace share = servers_[id];
  ServerSpace total;
  const std::vector<ServerId> server_ids = list_sharing_servers(id);
  const uint64_t count = server_ids.size();
  for (const ServerId other_id : server_ids) {
    const ServerEntry& other = servers_[other_id];
    share.free_bytes = std::min(share.free_bytes, other.file_system_free_bytes / count);
    share.free_inode_count = std::min(share.free_inode_count, other.free_inode_count / count);
    share.reclaimed_time = std::min(share.reclaimed_time, other.reclaimed_time);
    share.last_grant_time = std::max(share.last_grant_time, other.last_grant_time);
    share.is_reclaiming |= other.is_reclaiming;
    total.granted_bytes += other.granted_bytes;
    total.unsampled_bytes += other.unsampled_bytes;
    total.charged_replica_count += other.charged_replica_count;
    total.spare_bytes += other.spare_bytes;
    total.copy_bytes += other.copy_bytes;
    total.replacement_bytes += other.replacement_bytes;
  }
  for (const auto field : {&ServerSpace::granted_bytes, &ServerSpace::unsampled_bytes,
                           &ServerSpace::copy_bytes, &ServerSpace::replacement_bytes,
                           &ServerSpace::spare_bytes, &ServerSpace::charged_replica_count}) {
    share.*field = std::max(share.*field, total.*field / count);
  }
  return share;
}

void SpaceLedger::record_replica_size(ServerId server_id, const pb::ReplicaSize& size) {
  const std::pair key(size.file_id(), size.stripe());
  if (Move* move = find_value(servers_[server_id].moves, key)) {
    move->copied_bytes = size.stored_bytes();
  }
  FileSpace* file = find_value(files_, size.file_id());
  if (file == nullptr) return;
  const auto replica = find_writable_replica(file->placement, size.stripe(), server_id);
  if (!replica) return;
  if (replica->state == pb::REPLICA_IN_SYNC) {
    file->stored_bytes[size.stripe()] = size.stored_bytes();
    update_spare_charges(*file);
  }
  auto& replica_bytes = servers_[server_id].replica_bytes;
  if (size.stored_bytes() >= kMinTrackedReplicaBytes || replica_bytes.contains(key)) {
    replica_bytes[key] = size.stored_bytes();
  }
}

// The replicas of a failed server are spread over the other servers of their files. Each of those
// therefore keeps space for its share of them, and for at least one whole replica. The share of
// files with one replica on the server is rounded up to a whole one.
void SpaceLedger::update_replica_charges(ServerId server_id) {
  ServerEntry& server = servers_[server_id];
  uint64_t largest_bytes = 0;
  uint64_t share_bytes = 0;
  uint64_t rounding_bytes = 0;
  absl::btree_map<FileId, uint64_t> largest_bytes_by_file;  // Only with several disks.
  server.copy_bytes = 0;
  for (const auto& [key, move] : server.moves) {
    if (files_.contains(key.first)) continue;
    server.copy_bytes += subtract_saturating(move.byte_count, move.copied_bytes);
  }
  for (auto entry = server.replica_bytes.begin(); entry != server.replica_bytes.end();) {
    const auto [file_id, stripe] = entry->first;
    const FileSpace* file = find_file(file_id);
    const auto replica =
        file != nullptr ? find_writable_replica(file->placement, stripe, server_id) : std::nullopt;
    if (!replica ||
        (replica->state == pb::REPLICA_IN_SYNC && entry->second < kMinTrackedReplicaBytes)) {
      entry = server.replica_bytes.erase(entry);
      continue;
    }
    uint64_t byte_count = (entry++)->second;
    if (replica->state == pb::REPLICA_SYNCING) {
      const uint64_t missing_bytes =
          subtract_saturating(get_stored_bytes(*file, stripe), byte_count);
      server.copy_bytes += missing_bytes;
      byte_count += missing_bytes;
    } else {
      // An estimate for a sparse file can exceed all that the server stores.
      byte_count = std::min(byte_count, server.used_bytes);
    }
    if (file->target_count == 0) continue;
    largest_bytes = std::max(largest_bytes, byte_count);
    if (!server.disks.empty()) {
      uint64_t& file_bytes = largest_bytes_by_file[file_id];
      file_bytes = std::max(file_bytes, byte_count);
    }
    const auto share = static_cast<uint64_t>(byte_count / file->get_target_count(server_id));
    share_bytes += share;
    if (file->get_replica_count(server_id) == 1) {
      rounding_bytes = std::max(rounding_bytes, subtract_saturating(byte_count, share));
    }
  }
  server.max_replacement_bytes = largest_bytes + largest_bytes / kReplacementBytesPerMarginByte;
  server.replacement_bytes = std::max(largest_bytes, share_bytes + rounding_bytes);
  server.replacement_bytes += server.replacement_bytes / kReplacementBytesPerMarginByte;
  if (server.disks.empty()) return;
  std::vector<uint64_t> sizes(server.spare_sizes.begin(), server.spare_sizes.end());
  for (const auto& entry : largest_bytes_by_file) sizes.push_back(entry.second);
  server.replacement_bytes += estimate_fragmented_bytes(get_replacement_reserve(server_id),
                                                        std::move(sizes), server.disks.size());
}

pb::ReplacementReserve SpaceLedger::get_replacement_reserve(ServerId id) const {
  const ServerEntry& server = servers_.at(id);
  pb::ReplacementReserve reserve;
  reserve.set_total_bytes(server.replacement_bytes + server.spare_bytes);
  reserve.set_max_replica_bytes(std::max(
      server.max_replacement_bytes, server.spare_sizes.empty() ? 0 : *server.spare_sizes.rbegin()));
  return reserve;
}

uint64_t SpaceLedger::get_reported_bytes(ServerId id, FileId file_id, uint32_t stripe) const {
  if (id >= servers_.size()) return 0;
  const uint64_t* byte_count = find_value(servers_[id].replica_bytes, std::pair(file_id, stripe));
  return byte_count != nullptr ? *byte_count : 0;
}

uint64_t SpaceLedger::get_replica_bytes(FileId file_id, uint32_t stripe) const {
  const FileSpace* file = find_file(file_id);
  return file != nullptr ? get_stored_bytes(*file, stripe) : 0;
}

}  // namespace leasefs::metadata
