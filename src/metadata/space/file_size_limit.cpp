#include "metadata/space/file_size_limit.h"

#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"
#include "metadata/space/replacement_space.h"

namespace leasefs::metadata {
namespace {

// For the batch headers and records in a replica that is written sequentially.
constexpr double kDataBytesPerOverheadByte = 128;

// One server of the file.
struct Member {
  uint32_t domain_index = 0;
  double replica_count = 0;   // With its expected share of the moves.
  double incoming_count = 0;  // The replicas for which it keeps space.
  double free_bytes = 0;

  // The server is full when each replica has this size.
  [[nodiscard]] double get_max_replica_bytes() const {
    return free_bytes / (std::ceil(replica_count) + incoming_count);
  }
};

// Returns, by server, the size of the replicas that are being written, which bounds the reserve for
// their replacement. replacement_bytes includes a closed file until the next heartbeat.
absl::flat_hash_map<ServerId, uint64_t> sum_written_replica_bytes(const Term& term) {
  absl::flat_hash_map<ServerId, uint64_t> sums;
  for (const auto& [file_id, file] : term.space_ledger.get_files()) {
    if (file.target_count == 0) continue;
    for (const auto& [stripe, byte_count] : file.stored_bytes) {
      if (stripe >= file.placement.stripes.size()) continue;
      const StripePlacement placement = file.placement.stripes[stripe];
      for (const ReplicaPlacement& replica : placement.replicas) {
        if (replica.is_writable()) sums[replica.server_id] += byte_count;
      }
    }
  }
  return sums;
}

// Returns the space that `replica_count` replicas of equal size can fill on the disks, if those
// keep at most `max_reserved_bytes` of their reserve. `other_replica_bytes` is the largest replica
// of another file in that reserve.
uint64_t compute_fillable_bytes(const pb::SpaceReport& report, uint32_t replica_count,
                                uint64_t max_reserved_bytes, uint64_t other_replica_bytes) {
  if (report.disks().empty()) return UINT64_MAX;
  const double reserved_fraction =
      max_reserved_bytes < report.reserved_bytes()
          ? static_cast<double>(max_reserved_bytes) / report.reserved_bytes()
          : 1;
  std::vector<uint64_t> disk_sizes;
  for (const pb::DiskFreeSpace& disk : report.disks()) {
    const uint64_t reserved_bytes = subtract_saturating(disk.free_bytes(), disk.unreserved_bytes());
    disk_sizes.push_back(subtract_saturating(
        disk.free_bytes(), static_cast<uint64_t>(reserved_bytes * reserved_fraction)));
  }
  // A reserve for replicas of two sizes grows by the smaller size for each disk but one; see
  // estimate_fragmented_bytes(). It is divided into parts of the larger size, which can fill one
  // disk while the others keep a remainder. Either size bounds that loss, so the better one counts.
  const size_t remainder_count = disk_sizes.size() - 1;
  const uint64_t replica_bytes =
      compute_max_replica_bytes(disk_sizes, replica_count + 2 * remainder_count);
  if (other_replica_bytes > 0) {
    const uint64_t part_bytes = max_reserved_bytes + remainder_count * other_replica_bytes;
    for (uint64_t& size : disk_sizes) size = subtract_saturating(size, part_bytes);
  }
  return std::max(replica_bytes, compute_max_replica_bytes(disk_sizes, replica_count)) *
         replica_count;
}

std::vector<Member> list_members(const Term& term, const DataServers& servers,
                                 std::vector<Candidate> candidates) {
  count_default_replicas(candidates, term.options.mirror_count);
  std::erase_if(candidates, [](const Candidate& entry) { return entry.replica_count == 0; });
  std::vector<uint32_t> domain_indexes;
  domain_indexes.reserve(candidates.size());
  for (const Candidate& candidate : candidates) domain_indexes.push_back(candidate.domain_index);
  const size_t target_count = count_replacement_targets(domain_indexes, term.options.mirror_count);
  const double max_count =
      std::ranges::max(candidates, {}, &Candidate::replica_count).replica_count;
  auto written_bytes = sum_written_replica_bytes(term);
  std::vector<Member> members;
  for (const Candidate& candidate : candidates) {
    const double count = candidate.replica_count;
    const double incoming_count =
        target_count > 0 ? std::clamp(max_count / target_count, 1.0, count) : 0;
    const SpaceLedger::ServerSpace share = term.space_ledger.get_share(candidate.server_id);
    const uint64_t reserved_bytes =
        share.spare_bytes + std::min(share.replacement_bytes, written_bytes[candidate.server_id]);
    const uint64_t other_replica_bytes = std::min(
        target_count > 0 ? reserved_bytes : 0,
        term.space_ledger.get_replacement_reserve(candidate.server_id).max_replica_bytes());
    const uint64_t free_bytes =
        std::min(subtract_saturating(share.free_bytes, share.copy_bytes + reserved_bytes),
                 compute_fillable_bytes(servers.get_server(candidate.server_id).report.space(),
                                        static_cast<uint32_t>(std::ceil(count + incoming_count)),
                                        reserved_bytes, other_replica_bytes));
    members.push_back(
        {candidate.domain_index, count, incoming_count, static_cast<double>(free_bytes)});
  }
  return members;
}

// Moves the replicas of `source`, which is full, to `targets`. Returns false if they may not fit.
bool move_replicas(const Member& source, std::vector<Member>& targets, uint32_t mirror_count) {
  const double replica_bytes = std::max(1.0, source.get_max_replica_bytes());
  const auto count_moves = [replica_bytes](const Member& target) {
    const double free_count =
        target.free_bytes / replica_bytes - target.replica_count - target.incoming_count;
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
  const bool stays_in_domain = domain_counts.size() < mirror_count;
  double total_count = own_count;
  double excluded_count = 0;
  if (!stays_in_domain) {
    // The other mirrors may lie in the emptiest domains.
    const auto excluded_end = domain_counts.begin() + (mirror_count - 1);
    std::ranges::nth_element(domain_counts, excluded_end, std::greater());
    for (auto count = domain_counts.begin(); count != domain_counts.end(); ++count) {
      total_count += count->value_or(0);
      if (count < excluded_end) excluded_count += count->value_or(0);
    }
  }
  if (total_count - excluded_count < source.replica_count) return false;
  for (Member& target : targets) {
    if (stays_in_domain && target.domain_index != source.domain_index) continue;
    target.replica_count += source.replica_count * count_moves(target) / total_count;
  }
  return true;
}

// Returns the size of a file whose `stripe_count` stripes have `space_bytes` together.
uint64_t subtract_overhead(double space_bytes, double stripe_count, uint64_t stripe_unit,
                           bool has_reserve) {
  double replica_bytes = space_bytes / stripe_count / (1 + 1 / kDataBytesPerOverheadByte);
  // A disk that holds only the reserve needs the margin for all of its bytes.
  if (has_reserve) replica_bytes /= 1 + 1.0 / kReplacementBytesPerMarginByte;
  // The first stripe is ahead of the others by up to one stripe unit.
  const double remainder_bytes = std::fmod(replica_bytes, stripe_unit);
  return static_cast<uint64_t>((replica_bytes - remainder_bytes) * stripe_count + remainder_bytes);
}

}  // namespace

uint64_t limit_file_size(const Term& term, const DataServers& servers, uint64_t max_bytes) {
  const uint32_t mirror_count = term.options.mirror_count;
  std::vector<Candidate> candidates = servers.get_candidates();
  if (count_domains(candidates) < mirror_count) return max_bytes;
  std::vector<Member> members = list_members(term, servers, std::move(candidates));
  double stripe_count = 0;
  for (const Member& member : members) stripe_count += member.replica_count / mirror_count;
  const bool has_reserve = members.front().incoming_count > 0;
  double file_bytes = 0;
  while (true) {
    const auto fullest = std::ranges::min_element(members, {}, &Member::get_max_replica_bytes);
    const Member source = *fullest;
    members.erase(fullest);
    file_bytes = std::max(file_bytes, stripe_count * source.get_max_replica_bytes());
    if (file_bytes >= max_bytes || members.empty() ||
        !move_replicas(source, members, mirror_count)) {
      return subtract_overhead(std::min<double>(file_bytes, max_bytes), stripe_count,
                               term.options.stripe_unit, has_reserve);
    }
  }
}

}  // namespace leasefs::metadata
