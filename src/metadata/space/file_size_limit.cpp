#include "metadata/space/file_size_limit.h"

#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"
#include "metadata/space/replacement_space.h"

namespace leasefs::metadata {
namespace {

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

// Returns the space that `replica_count` replicas of equal size can fill on the disks.
uint64_t compute_fillable_bytes(const pb::SpaceReport& report, uint32_t replica_count) {
  if (report.disks().empty()) return UINT64_MAX;
  uint64_t total_bytes = 0;
  for (const pb::DiskFreeSpace& disk : report.disks()) total_bytes += disk.unreserved_bytes();
  // Each disk loses less than one replica, so this size fits.
  const uint64_t min_size = total_bytes / (replica_count + report.disks_size());
  if (min_size == 0) return 0;
  std::vector<uint64_t> sizes;
  for (const pb::DiskFreeSpace& disk : report.disks()) {
    for (uint64_t count = disk.unreserved_bytes() / min_size; count > 0; --count) {
      sizes.push_back(disk.unreserved_bytes() / count);
    }
  }
  const auto size = sizes.end() - replica_count;
  std::ranges::nth_element(sizes, size);
  return *size * replica_count;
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
  std::vector<Member> members;
  for (const Candidate& candidate : candidates) {
    const double count = candidate.replica_count;
    const double incoming_count =
        target_count > 0 ? std::clamp(max_count / target_count, 1.0, count) : 0;
    const SpaceLedger::ServerSpace share = term.space_ledger.get_share(candidate.server_id);
    const uint64_t free_bytes =
        std::min(subtract_saturating(share.free_bytes, share.copy_bytes + share.replacement_bytes +
                                                           share.spare_bytes),
                 compute_fillable_bytes(servers.get_server(candidate.server_id).report.space(),
                                        static_cast<uint32_t>(std::ceil(count + incoming_count))));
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

}  // namespace

uint64_t limit_file_size(const Term& term, const DataServers& servers, uint64_t max_bytes) {
  const uint32_t mirror_count = term.options.mirror_count;
  std::vector<Candidate> candidates = servers.get_candidates();
  if (count_domains(candidates) < mirror_count) return max_bytes;
  std::vector<Member> members = list_members(term, servers, std::move(candidates));
  double stripe_count = 0;
  for (const Member& member : members) stripe_count += member.replica_count / mirror_count;
  double file_bytes = 0;
  while (true) {
    const auto fullest = std::ranges::min_element(members, {}, &Member::get_max_replica_bytes);
    const Member source = *fullest;
    members.erase(fullest);
    file_bytes = std::max(file_bytes, stripe_count * source.get_max_replica_bytes());
    if (file_bytes >= max_bytes) return max_bytes;
    if (members.empty() || !move_replicas(source, members, mirror_count)) {
      return static_cast<uint64_t>(file_bytes);
    }
  }
}

}  // namespace leasefs::metadata
