#include "metadata/space/spare_selector.h"

#include <algorithm>

#include "common/arithmetic.h"

namespace leasefs::metadata {
namespace {

// A server with less than this fraction of the mirrors' free space does not limit the file, just as
// it gets no stripes of new files. Otherwise two new servers could not relieve a full cluster.
constexpr uint64_t kMirrorBytesPerSpareByte = 20;
// The spare is the emptiest of the next this many servers with room.
constexpr size_t kComparedServerCount = 4;
constexpr Duration kReviewInterval = 200ms;
// On a full cluster, the review of a file visits every server.
constexpr size_t kMaxVisitsPerReview = 32'768;

}  // namespace

bool SpareSelector::can_replace(const SpaceLedger::FileSpace& space, ServerId mirror_id,
                                ServerId server_id) const {
  return servers_.can_replace(space.placement.scheme, space.placement.stripes[0], mirror_id,
                              server_id);
}

bool SpareSelector::is_candidate(const SpaceLedger::FileSpace& space, ServerId mirror_id,
                                 ServerId server_id, Demand demand) const {
  return servers_.get_server(server_id).is_up() && can_replace(space, mirror_id, server_id) &&
         (ledger_.get_server(server_id).free_bytes >= demand.min_free_bytes ||
          get_room(server_id, space) >= demand.byte_count);
}

bool SpareSelector::is_replica_too_large(FileId file_id, ServerId server_id) const {
  const SpaceLedger::ServerSpace& server = ledger_.get_server(server_id);
  return server.has_report && std::min(server.free_bytes, ledger_.get_max_disk_bytes(server_id)) <
                                  ledger_.get_replica_bytes(file_id, 0);
}

int64_t SpareSelector::get_room(ServerId server_id, const SpaceLedger::FileSpace& space) const {
  SpaceLedger::ServerSpace share = ledger_.get_spare_share(server_id, space);
  const uint64_t missing_bytes =
      std::max(subtract_saturating(share.copy_bytes + share.replacement_bytes + share.spare_bytes,
                                   share.free_bytes),
               subtract_saturating(space.spare_bytes, ledger_.get_max_disk_bytes(server_id)));
  return static_cast<int64_t>(share.get_grantable_bytes(0)) -
         static_cast<int64_t>(share.get_charged_bytes() + missing_bytes);
}

std::optional<ServerId> SpareSelector::find_spare(const SpaceLedger::FileSpace& space,
                                                  ServerId mirror_id, Demand demand) {
  std::optional<ServerId> spare_id;
  int64_t max_room = 0;
  for (const ServerId server_id : space.spare_ids) {
    if (!is_candidate(space, mirror_id, server_id, demand)) continue;
    spare_id = server_id;
    max_room = get_room(server_id, space);
    const pb::SpaceReport& report = servers_.get_server(server_id).report.space();
    // Its reserve may block the replicas on one disk, although the server has room.
    const bool may_block_disk =
        ledger_.is_short(server_id, term_.get_time()) && !report.disks().empty();
    if (max_room >= demand.byte_count && !may_block_disk) return spare_id;
    if (may_block_disk) max_room = std::min<int64_t>(max_room, report.min_disk_free_bytes());
  }
  const size_t server_count = servers_.get_servers().size();
  for (size_t count = 0, fitting_count = 0;
       count < server_count && fitting_count < kComparedServerCount; ++count) {
    const auto server_id = static_cast<ServerId>(next_server_index_++ % server_count + 1);
    if (!is_candidate(space, mirror_id, server_id, demand)) continue;
    const int64_t room = get_room(server_id, space);
    const bool fits = room >= demand.byte_count;
    if (fits) ++fitting_count;
    // The present spare may still have room for what has been granted.
    if (spare_id && (room <= max_room || (!fits && space.has_spare(*spare_id)))) continue;
    spare_id = server_id;
    max_room = room;
  }
  return spare_id;
}

// The failure of a server must not make a write fail for the sake of a second failure.
std::optional<ServerId> SpareSelector::find_absent_spare(const File& file, ServerId mirror_id,
                                                         ServerId full_server_id,
                                                         Demand demand) const {
  const SpaceLedger::FileSpace& space = *ledger_.find_file(file.id);
  std::optional<ServerId> spare_id = full_server_id;
  for (const RegisteredServer& server : servers_.get_servers()) {
    const bool has_report = ledger_.get_server(server.id).has_report;
    if ((server.is_up() && has_report) || !can_replace(space, mirror_id, server.id)) continue;
    // In a new term, a write waits until the server has reported its space or is down.
    if (has_report ? get_room(server.id, space) >= demand.byte_count
                   : server.health != Health::kDown) {
      return server.id;
    }
    // The last report of a failed mirror counts the file's own replica as used space.
    if (!has_report || is_replica_too_large(file.id, full_server_id)) spare_id.reset();
  }
  return spare_id;
}

void SpareSelector::select_spares(const File& file, uint64_t added_bytes) {
  if (file.stripes.size() > 1 || file.get_replica_count() < 2) return;
  const SpaceLedger::FileSpace& space = *ledger_.find_file(file.id);
  // A full server that the file is leaving must not make other full servers count as spares.
  std::vector<uint64_t> free_bytes;
  free_bytes.reserve(space.replica_counts.size());
  for (const auto [mirror_id, count] : space.replica_counts) {
    free_bytes.push_back(ledger_.get_server(mirror_id).free_bytes);
  }
  std::ranges::sort(free_bytes, std::greater());
  free_bytes.resize(std::min<size_t>(free_bytes.size(), file.get_replica_count()));
  const Demand demand{
      .byte_count = static_cast<int64_t>(added_bytes),
      .min_free_bytes = free_bytes.empty() ? 0 : free_bytes.back() / kMirrorBytesPerSpareByte};
  std::vector<ServerId> spare_ids;
  for (const SpaceLedger::ReplicaCount mirror : space.replica_counts) {
    const auto is_replacement = [&](ServerId spare_id) {
      return can_replace(space, mirror.server_id, spare_id);
    };
    if (std::ranges::any_of(spare_ids, is_replacement)) continue;
    std::optional<ServerId> spare_id = find_spare(space, mirror.server_id, demand);
    if (spare_id && get_room(*spare_id, space) < demand.byte_count) {
      spare_id = find_absent_spare(file, mirror.server_id, *spare_id, demand);
    }
    if (spare_id) spare_ids.push_back(*spare_id);
  }
  ledger_.set_spares(file.id, std::move(spare_ids));
}

void SpareSelector::reselect_spares(ServerId server_id) {
  if (ledger_.get_server(server_id).spare_bytes == 0) return;
  for (const FileId file_id : term_.state.written_file_ids) {
    const SpaceLedger::FileSpace* space = ledger_.find_file(file_id);
    if (space != nullptr && space->has_spare(server_id)) {
      select_spares(term_.state.files.at(file_id), 0);
    }
  }
}

void SpareSelector::review_spares() {
  const ClusterTime now = term_.get_time();
  if (now < next_review_time_) return;
  next_review_time_ = now + kReviewInterval.count();
  const auto& file_ids = term_.state.written_file_ids;
  auto position = file_ids.lower_bound(next_file_id_);
  for (size_t count = 0; position != file_ids.end() && count < kMaxVisitsPerReview; ++position) {
    const File& file = term_.state.files.at(*position);
    count += file.stripes.size() == 1 ? servers_.get_servers().size() : 1;
    const SpaceLedger::FileSpace* space = ledger_.find_file(file.id);
    if (space == nullptr) continue;
    select_spares(file, 0);
    // Such a spare would only block other files. The file's next grant selects it again.
    const auto is_too_small = [&](ServerId id) { return is_replica_too_large(file.id, id); };
    std::vector<ServerId> spare_ids = space->spare_ids;
    if (std::erase_if(spare_ids, is_too_small) > 0) {
      ledger_.set_spares(file.id, std::move(spare_ids));
    }
  }
  next_file_id_ = position == file_ids.end() ? 0 : *position;
}

}  // namespace leasefs::metadata
