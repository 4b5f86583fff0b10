#include "metadata/space/capacity_model.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "common/arithmetic.h"
#include "metadata/placement/slot_allocation.h"
#include "metadata/space/replacement_space.h"
#include "protocol/disk_selection.h"
#include "protocol/striping_options.h"

namespace leasefs::metadata {
namespace {

// For the batch headers and records in a replica that is written sequentially.
constexpr double kDataBytesPerOverheadByte = 128;
// A grant needs room for the whole call, and for its reserve, on each disk of a server with
// several. A mount splits calls above 1 MiB.
constexpr uint64_t kCallMarginBytes = 2 * kMiB;

// One server of the file. All replicas of the file grow at the same rate.
struct Member {
  ServerId server_id = 0;
  uint32_t domain_index = 0;
  double replica_count = 0;   // With its expected share of the moves.
  double incoming_count = 0;  // The replicas of a failed server for which it keeps space.
  // Without what copies and the replacement reserves of other files need.
  uint64_t free_bytes = 0;
  std::vector<uint64_t> disk_sizes;  // Likewise; empty with one disk.
  uint64_t other_replica_bytes = 0;  // The largest replica in those reserves.
  double max_replica_bytes = 0;      // The server is full when each replica has this size.

  [[nodiscard]] uint32_t get_own_count() const {
    return static_cast<uint32_t>(std::ceil(replica_count));
  }
  void update_max_replica_bytes();
};

void Member::update_max_replica_bytes() {
  const double count = get_own_count() + incoming_count;
  max_replica_bytes = static_cast<double>(free_bytes) / count;
  if (disk_sizes.empty()) return;
  // A reserve for replicas of two sizes leaves a remainder on each disk but one, and is divided
  // into parts of the larger size; see estimate_fragmented_bytes().
  const size_t remainder_count = other_replica_bytes > 0 ? 2 * (disk_sizes.size() - 1) : 0;
  const auto slot_count = static_cast<uint32_t>(std::ceil(count));
  uint64_t byte_count = compute_max_replica_bytes(disk_sizes, slot_count + remainder_count);
  if (remainder_count > 0) {
    std::vector<uint64_t> sizes = disk_sizes;
    for (uint64_t& size : sizes)
      size = subtract_saturating(size, sizes.size() * other_replica_bytes);
    byte_count = std::max(byte_count, compute_max_replica_bytes(sizes, slot_count));
  }
  byte_count = std::min(byte_count, compute_min_replica_share(disk_sizes, get_own_count()));
  max_replica_bytes = std::min(max_replica_bytes, static_cast<double>(byte_count));
}

// Returns, by server, the size of the replicas that are being written, which bounds the reserve for
// their replacement. replacement_bytes includes a closed file until the next heartbeat.
absl::flat_hash_map<ServerId, uint64_t> sum_written_replica_bytes(const SpaceLedger& ledger) {
  absl::flat_hash_map<ServerId, uint64_t> sums;
  for (const auto& [file_id, file] : ledger.get_files()) {
    if (file.target_count == 0) continue;
    for (const auto& [stripe, byte_count] : file.stored_bytes) {
      const StripePlacement placement = file.placement.stripes[stripe];
      for (const ReplicaPlacement& replica : placement.replicas) {
        if (replica.is_writable()) sums[replica.server_id] += byte_count;
      }
    }
  }
  return sums;
}

// Completes `members`, which have their server_id and replica_count. Their free_bytes are those
// that the server is about to free. Returns the target count of the file; see FileSpace.
size_t measure_members(const SpaceLedger& ledger, const DataServers& servers,
                       RedundancyScheme scheme, bool has_reserve, std::vector<Member>& members) {
  std::vector<uint32_t> domain_indexes;
  for (Member& member : members) {
    member.domain_index = servers.get_server(member.server_id).domain_index;
  }
  members = split_domains(std::move(members), scheme);
  std::ranges::transform(members, std::back_inserter(domain_indexes), &Member::domain_index);
  const size_t target_count =
      has_reserve ? count_replacement_targets(domain_indexes, scheme.get_replica_count()) : 0;
  const double max_count = std::ranges::max(members, {}, &Member::replica_count).replica_count;
  auto written_bytes = sum_written_replica_bytes(ledger);
  for (Member& member : members) {
    const ServerId id = member.server_id;
    const SpaceLedger::ServerSpace share = ledger.get_share(id);
    const uint64_t reserved_bytes =
        share.spare_bytes + std::min(share.replacement_bytes, written_bytes[id]);
    if (target_count > 0) {
      member.incoming_count = std::clamp(max_count / target_count, 1.0, member.replica_count);
      member.other_replica_bytes =
          std::min(reserved_bytes, ledger.get_replacement_reserve(id).max_replica_bytes());
    }
    const pb::SpaceReport& report = servers.get_server(id).report.space();
    for (const pb::DiskFreeSpace& disk : report.disks()) {
      const uint64_t disk_reserved_bytes =
          subtract_saturating(disk.free_bytes(), disk.unreserved_bytes());
      member.disk_sizes.push_back(
          subtract_saturating(disk.free_bytes() + member.free_bytes / report.disks_size(),
                              std::min(disk_reserved_bytes, reserved_bytes) + kCallMarginBytes +
                                  share.unsampled_bytes / report.disks_size()));
    }
    member.free_bytes =
        subtract_saturating(member.free_bytes + share.free_bytes,
                            share.unsampled_bytes + share.copy_bytes + reserved_bytes);
    member.update_max_replica_bytes();
  }
  return target_count;
}

// Moves the replicas of `source`, which is full, to `targets`. Returns false if they may not fit.
bool move_replicas(const Member& source, std::vector<Member>& targets, uint32_t set_size) {
  const double replica_bytes = std::max(1.0, source.max_replica_bytes);
  const auto count_moves = [replica_bytes](const Member& target) {
    const double free_count = (target.replica_count + target.incoming_count) *
                              (target.max_replica_bytes / replica_bytes - 1);
    return std::max(0.0, std::floor(free_count / SpaceLedger::kTargetBytesPerMovedByte));
  };
  const uint32_t max_index = std::ranges::max(targets, {}, &Member::domain_index).domain_index;
  std::vector<std::optional<double>> domain_counts(std::max(max_index, source.domain_index) + 1);
  for (const Member& target : targets) {
    std::optional<double>& count = domain_counts[target.domain_index];
    count = count.value_or(0) + count_moves(target);
  }
  const double own_count = std::exchange(domain_counts[source.domain_index], {}).value_or(0);
  std::erase(domain_counts, std::nullopt);
  const bool stays_in_domain = domain_counts.size() < set_size;
  double total_count = own_count;
  double excluded_count = 0;
  if (!stays_in_domain) {
    // The other mirrors may lie in the emptiest domains.
    const auto excluded_end = domain_counts.begin() + (set_size - 1);
    std::ranges::nth_element(domain_counts, excluded_end, std::greater());
    for (auto count = domain_counts.begin(); count != domain_counts.end(); ++count) {
      total_count += count->value_or(0);
      if (count < excluded_end) excluded_count += count->value_or(0);
    }
  }
  if (total_count - excluded_count < source.replica_count) return false;
  for (Member& target : targets) {
    if (stays_in_domain && target.domain_index != source.domain_index) continue;
    const uint32_t previous_count = target.get_own_count();
    target.replica_count += source.replica_count * count_moves(target) / total_count;
    if (target.get_own_count() > previous_count) target.update_max_replica_bytes();
  }
  return true;
}

// Returns the size of each replica when a server is full whose replicas cannot move.
double compute_final_replica_bytes(std::vector<Member> members, uint32_t set_size, bool may_move) {
  double replica_bytes = 0;
  while (true) {
    const auto fullest = std::ranges::min_element(members, {}, &Member::max_replica_bytes);
    const Member source = std::move(*fullest);
    members.erase(fullest);
    replica_bytes = std::max(replica_bytes, source.max_replica_bytes);
    if (!may_move || members.empty() || !move_replicas(source, members, set_size)) {
      return replica_bytes;
    }
  }
}

// Returns the size of a file whose `stripe_count` stripes have `space_bytes` together.
uint64_t subtract_overhead(double space_bytes, Striping striping, bool has_reserve) {
  const double stripe_count = striping.stripe_count;
  // Each shard has the framing of the whole batch.
  double replica_bytes =
      space_bytes / stripe_count / (1 + striping.data_shard_count / kDataBytesPerOverheadByte);
  // A disk that holds only the reserve needs the margin for all of its bytes.
  if (has_reserve) replica_bytes /= 1 + 1.0 / kReplacementBytesPerMarginByte;
  // The first stripe is ahead of the others by up to one stripe unit.
  const double remainder_bytes = std::fmod(replica_bytes, striping.stripe_unit);
  return static_cast<uint64_t>((replica_bytes - remainder_bytes) * stripe_count + remainder_bytes);
}

// `members` are as for measure_members().
uint64_t compute_file_bytes(const SpaceLedger& ledger, const DataServers& servers,
                            std::vector<Member> members, RedundancyScheme scheme,
                            const Striping& striping, bool may_move) {
  if (members.empty()) return 0;
  const uint32_t set_size = scheme.get_replica_count();
  // For a file with one stripe, the spares are members.
  const bool has_one_stripe = striping.stripe_count == 1;
  const size_t target_count = measure_members(ledger, servers, scheme, !has_one_stripe, members);
  std::map<uint32_t, uint64_t> bytes_by_domain;
  for (const Member& member : members) bytes_by_domain[member.domain_index] += member.free_bytes;
  const uint64_t usable_bytes =
      get_usable_bytes(compute_mirrored_bytes(bytes_by_domain, set_size), target_count);
  const bool has_reserve = target_count > 0 || members.size() > set_size * striping.stripe_count;
  const double replica_bytes =
      compute_final_replica_bytes(std::move(members), set_size, may_move && !has_one_stripe);
  return subtract_overhead(std::min<double>(replica_bytes * striping.stripe_count, usable_bytes) *
                               scheme.data_shard_count,
                           striping, has_reserve);
}

std::optional<uint64_t> find_file_limit(const pb::SpaceReport& report, FileId file_id) {
  const auto& limits = report.file_limits();
  const auto found = std::ranges::lower_bound(limits, file_id, {}, &pb::FileFreeSpace::file_id);
  if (found == limits.end() || found->file_id() != file_id) return std::nullopt;
  return found->free_bytes();
}

}  // namespace

SpaceLedger::ServerSpace CapacityModel::get_file_share(ServerId server_id, FileId file_id) const {
  SpaceLedger::ServerSpace share = ledger_.get_share(server_id);
  const pb::SpaceReport& report = servers_.get_server(server_id).report.space();
  if (report.disks().empty()) return share;
  const uint64_t free_bytes =
      find_file_limit(report, file_id).value_or(report.min_disk_free_bytes());
  // What the server has yet to assign to a disk may go to any.
  const SpaceLedger::ServerSpace& server = ledger_.get_server(server_id);
  const uint64_t unassigned_bytes =
      subtract_saturating(server.replacement_bytes + server.spare_bytes, report.reserved_bytes()) +
      subtract_saturating(server.copy_bytes, server.reported_copy_bytes) / report.disks_size();
  share.disk_limit_bytes = std::min(subtract_saturating(free_bytes, unassigned_bytes),
                                    ledger_.get_max_growth_bytes(server_id, file_id));
  return share;
}

uint64_t CapacityModel::get_available_bytes(ServerId server_id, FileId file_id) const {
  const SpaceLedger::ServerSpace server = get_file_share(server_id, file_id);
  return subtract_saturating(
      server.get_grantable_bytes(ledger_.find_file(file_id)->get_target_count(server_id)),
      server.get_charged_bytes());
}

bool CapacityModel::has_disk_limit(ServerId server_id, FileId file_id) const {
  const pb::SpaceReport& report = servers_.get_server(server_id).report.space();
  return !report.is_unbalanced() || find_file_limit(report, file_id);
}

CapacityModel::ClusterSpace CapacityModel::compute_cluster_space(
    const pb::StripingOptions& striping) const {
  const pb::StripingOptions effective =
      apply_default_striping(striping, term_.options.mirror_count, term_.options.stripe_unit);
  const RedundancyScheme scheme = get_scheme(effective);
  const uint32_t set_size = scheme.get_replica_count();
  std::vector<Candidate> usable_servers;
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (!server.is_up() || term_.state.get_server(server.id).is_draining()) continue;
    usable_servers.push_back({server.id, server.domain_index});
  }
  std::map<uint32_t, uint64_t> capacity_bytes;  // Both by failure domain.
  std::map<uint32_t, uint64_t> free_bytes;
  for (const Candidate& usable : split_domains(std::move(usable_servers), scheme)) {
    const RegisteredServer& server = servers_.get_server(usable.server_id);
    capacity_bytes[usable.domain_index] += server.report.capacity_bytes();
    free_bytes[usable.domain_index] +=
        server.report.is_full() ? 0 : ledger_.get_share(server.id).free_bytes;
  }
  ClusterSpace space{
      .capacity_bytes = compute_mirrored_bytes(capacity_bytes, set_size) * scheme.data_shard_count,
      .free_bytes = compute_mirrored_bytes(free_bytes, set_size) * scheme.data_shard_count};
  std::vector<Candidate> candidates = split_domains(servers_.get_candidates(), scheme);
  if (count_domains(candidates) < set_size) return space;
  count_default_replicas(candidates, scheme);
  std::vector<Member> members;
  uint32_t replica_count = 0;
  for (const Candidate& candidate : candidates) {
    if (candidate.replica_count == 0) continue;
    members.push_back({.server_id = candidate.server_id,
                       .replica_count = static_cast<double>(candidate.replica_count)});
    replica_count += candidate.replica_count;
  }
  const Striping file_striping{effective.stripe_unit(), replica_count / set_size,
                               scheme.data_shard_count};
  space.available_bytes =
      std::min(space.free_bytes, compute_file_bytes(ledger_, servers_, std::move(members), scheme,
                                                    file_striping, /*may_move=*/true));
  return space;
}

uint64_t CapacityModel::compute_growth_bytes(const File& file, bool counts_removals) const {
  std::vector<uint32_t> counts = file.placement.stripes.count_writable_replicas();
  counts.resize(term_.state.servers.size() + 1);
  if (const SpaceLedger::FileSpace* space = ledger_.find_file(file.id)) {
    for (const ServerId id : space->spare_ids) ++counts[id];
  }
  std::vector<Member> members;
  for (ServerId id = 1; id < counts.size(); ++id) {
    // The reserves of the others take the replicas of a server that is not up.
    if (counts[id] == 0 || !servers_.get_server(id).is_up()) continue;
    const uint64_t removed_bytes = term_.state.replicas.get_removed_bytes(id);
    members.push_back(
        {.server_id = id,
         .replica_count = static_cast<double>(counts[id]),
         .free_bytes = counts_removals ? ledger_.get_unreported_bytes(id, removed_bytes) : 0});
  }
  // A move would also need room for the bytes that the file has.
  return compute_file_bytes(ledger_, servers_, std::move(members), file.placement.scheme,
                            file.placement.get_striping(),
                            /*may_move=*/get_charged_bytes(file) == 0);
}

}  // namespace leasefs::metadata
