#include "metadata/placement/move_budget.h"

#include <algorithm>
#include <ranges>

namespace leasefs::metadata {
namespace {

constexpr uint64_t kReservePercent = 10;
// For the checksums and the group headers.
constexpr uint64_t kCopiedBytesPerOverheadByte = 128;
// For the log's header, the padding, the manifest and the stripe records.
constexpr uint64_t kOverheadBytesPerCopy = 24 * kKiB;
// A written byte adds at most one to the room for replacements; see get_usable_bytes().
constexpr uint64_t kReservedBytesPerChargedByte = 2;

// The capacity would include what other programs store on the same file system.
uint64_t get_unreserved_bytes(const Term& term, const RegisteredServer& server,
                              uint64_t extra_kept_bytes = 0) {
  const uint64_t free_bytes = server.report.free_bytes();
  const SpaceLedger::ServerSpace& space = term.space_ledger.get_server(server.id);
  const uint64_t reserve_bytes =
      std::max((server.report.used_bytes() + free_bytes) / 100 * kReservePercent,
               space.replacement_bytes + space.spare_bytes + extra_kept_bytes);
  return free_bytes - std::min(free_bytes, reserve_bytes);
}

uint64_t limit_bytes(absl::uint128 bytes, uint64_t limit) {
  return static_cast<uint64_t>(std::min<absl::uint128>(bytes, limit));
}

struct DrainSpace {
  uint64_t needed_bytes = 0;
  uint64_t available_bytes = 0;

  // `scope` qualifies "the draining servers" in the error message.
  [[nodiscard]] Status check_fit(std::string_view scope) const {
    if (needed_bytes <= available_bytes) return {};
    return make_error(ErrorCode::kNoSpace,
                      "the draining servers{} hold {}, and the others have room for {} above their "
                      "reserve of {}% and the room for replacing replicas that are being written",
                      scope, format_size(needed_bytes), format_size(available_bytes),
                      kReservePercent);
  }
};

// Estimates the bytes on `server` that cannot leave its failure domain, because their files need a
// mirror in each of the `domain_count` domains.
uint64_t estimate_confined_bytes(const State& state, const RegisteredServer& server,
                                 size_t domain_count) {
  const ServerReplicas& replicas = state.replicas.get_replicas(server.id);
  if (replicas.colocated_stripe_count > 0) return 0;
  uint64_t bytes = estimate_stored_bytes(state, server);
  for (const absl::uint128 unconfined_bytes :
       replicas.estimated_bytes_by_mirror_count | std::views::take(domain_count)) {
    bytes -= limit_bytes(unconfined_bytes, bytes);
  }
  return bytes;
}

// A file with as many mirrors as there are remaining failure domains needs a replica of each stripe
// in each of them. So a domain must receive the size of those files, minus what it has of them.
// The sums give that size only if each stripe has one replica per mirror, in different domains.
Status check_required_domains(const State& state, const DataServers& servers,
                              const absl::flat_hash_map<uint32_t, DrainSpace>& domain_spaces) {
  const size_t mirror_count = domain_spaces.size();
  if (mirror_count == 0 || mirror_count > kMaxMirrorCount ||
      state.replicas.get_irregular_file_ids().find_next(0) != 0) {
    return {};
  }
  absl::uint128 total_bytes = 0;
  absl::uint128 overestimated_bytes = 0;                       // On the draining servers.
  absl::flat_hash_map<uint32_t, absl::uint128> present_bytes;  // By domain index.
  for (const RegisteredServer& server : servers.get_servers()) {
    const ServerReplicas& replicas = state.replicas.get_replicas(server.id);
    const bool is_draining = state.get_server(server.id).is_draining();
    if (is_draining && replicas.replica_count == 0) continue;
    if (!server.is_up() || replicas.colocated_stripe_count > 0) return {};
    const absl::uint128 bytes = replicas.estimated_bytes_by_mirror_count[mirror_count];
    total_bytes += bytes;
    if (is_draining) {
      overestimated_bytes += replicas.estimated_bytes - estimate_stored_bytes(state, server);
    } else {
      present_bytes[server.domain_index] += bytes;
    }
  }
  for (const RegisteredServer& server : servers.get_servers()) {
    if (state.get_server(server.id).is_draining()) continue;
    absl::uint128 missing_bytes = total_bytes / mirror_count;
    missing_bytes -=
        std::min(missing_bytes, present_bytes[server.domain_index] + overestimated_bytes);
    const DrainSpace space{limit_bytes(missing_bytes, UINT64_MAX),
                           domain_spaces.at(server.domain_index).available_bytes};
    if (space.needed_bytes <= space.available_bytes) continue;
    return make_error(ErrorCode::kNoSpace,
                      "the failure domain of {} must receive {} from the draining servers, and has "
                      "room for {} above its reserve of {}% and the room for replacing replicas "
                      "that are being written",
                      state.get_server(server.id).name(), format_size(space.needed_bytes),
                      format_size(space.available_bytes), kReservePercent);
  }
  return {};
}

}  // namespace

uint64_t CopyAmount::estimate_overhead_bytes() const {
  return byte_count / kCopiedBytesPerOverheadByte + copy_count * kOverheadBytesPerCopy;
}

bool has_move_budget(const Term& term, const RegisteredServer& server, CopyAmount amount,
                     uint64_t charged_bytes) {
  const ServerReplicas& replicas = term.state.replicas.get_replicas(server.id);
  amount.byte_count += limit_bytes(replicas.syncing_bytes, server.report.free_bytes());
  amount.copy_count += replicas.syncing_count;
  const uint64_t extra_kept_bytes =
      amount.estimate_overhead_bytes() + charged_bytes * kReservedBytesPerChargedByte;
  return amount.byte_count <= get_unreserved_bytes(term, server, extra_kept_bytes);
}

uint64_t get_max_replica_bytes(const RegisteredServer& server) {
  if (server.report.disks_size() <= 1) return UINT64_MAX;
  // Directories on one file system each report a share of its free space; this value has all of it.
  uint64_t max_bytes = server.report.space().min_disk_free_bytes();
  for (const pb::DiskStatus& disk : server.report.disks()) {
    if (disk.state() == pb::DISK_UP) max_bytes = std::max(max_bytes, disk.free_bytes());
  }
  return max_bytes;
}

// A sparse file is smaller than its size, but no server stores more than it uses.
uint64_t estimate_stored_bytes(const State& state, const RegisteredServer& server) {
  return limit_bytes(state.replicas.get_replicas(server.id).estimated_bytes,
                     server.is_up() ? server.report.used_bytes() : kMaxFileSize);
}

Status check_drain_space(const Term& term, const DataServers& servers) {
  const State& state = term.state;
  DrainSpace total_space;
  // Of the failure domains that remain after the drains, by index.
  absl::flat_hash_map<uint32_t, DrainSpace> domain_spaces;
  std::vector<const RegisteredServer*> draining_servers;
  for (const RegisteredServer& server : servers.get_servers()) {
    if (!state.get_server(server.id).is_draining()) {
      const uint64_t bytes =
          server.is_up() && !server.report.is_full() ? get_unreserved_bytes(term, server) : 0;
      total_space.available_bytes += bytes;
      domain_spaces[server.domain_index].available_bytes += bytes;
    } else if (server.is_up()) {
      total_space.needed_bytes += estimate_stored_bytes(state, server);
      draining_servers.push_back(&server);
    }
  }
  RETURN_IF_ERROR(total_space.check_fit(""));
  for (const RegisteredServer* server : draining_servers) {
    DrainSpace* space = find_value(domain_spaces, server->domain_index);
    if (space == nullptr) continue;
    space->needed_bytes += estimate_confined_bytes(state, *server, domain_spaces.size());
    RETURN_IF_ERROR(
        space->check_fit(" of failure domain " + state.get_server(server->id).failure_domain()));
  }
  return check_required_domains(state, servers, domain_spaces);
}

}  // namespace leasefs::metadata
