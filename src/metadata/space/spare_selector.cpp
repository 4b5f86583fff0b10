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

bool SpareSelector::can_replace(const StripePlacement& stripe, ServerId mirror_id,
                                ServerId server_id, Demand demand) const {
  const RegisteredServer& server = servers_.get_server(server_id);
  const auto excludes_server = [&](const ReplicaPlacement& replica) {
    if (!replica.is_writable()) return false;
    if (replica.server_id == mirror_id) return server_id == mirror_id;
    return servers_.get_server(replica.server_id).domain_index == server.domain_index;
  };
  return server.is_up() && !term_.state.get_server(server_id).is_draining() &&
         std::ranges::none_of(stripe.replicas, excludes_server) &&
         ledger_.get_server(server_id).free_bytes >=
             std::min(demand.byte_count, demand.min_free_bytes);
}

uint64_t SpareSelector::get_room(ServerId server_id, const SpaceLedger::FileSpace& space) const {
  SpaceLedger::ServerSpace share = ledger_.get_share(server_id);
  if (space.has_spare(server_id)) share.spare_bytes -= space.spare_bytes;
  return subtract_saturating(share.get_grantable_bytes(0), share.get_charged_bytes());
}

std::optional<ServerId> SpareSelector::find_spare(const SpaceLedger::FileSpace& space,
                                                  ServerId mirror_id, Demand demand) {
  const StripePlacement stripe = space.placement.stripes[0];
  std::optional<ServerId> spare_id;
  uint64_t max_room = 0;
  for (const ServerId server_id : space.spare_ids) {
    if (!can_replace(stripe, mirror_id, server_id, demand)) continue;
    spare_id = server_id;
    max_room = get_room(server_id, space);
    if (max_room >= demand.byte_count) return spare_id;
  }
  const size_t server_count = servers_.get_servers().size();
  for (size_t count = 0, fitting_count = 0;
       count < server_count && fitting_count < kComparedServerCount; ++count) {
    const auto server_id = static_cast<ServerId>(next_server_index_++ % server_count + 1);
    if (!can_replace(stripe, mirror_id, server_id, demand)) continue;
    const uint64_t room = get_room(server_id, space);
    const bool fits = room >= demand.byte_count;
    if (fits) ++fitting_count;
    // The present spare may still have room for what has been granted.
    if (spare_id && (room <= max_room || (!fits && space.has_spare(*spare_id)))) continue;
    spare_id = server_id;
    max_room = room;
  }
  return spare_id;
}

void SpareSelector::select_spares(const File& file, uint64_t added_bytes) {
  if (file.stripes.size() > 1 || file.mirror_count < 2) return;
  const SpaceLedger::FileSpace& space = *ledger_.find_file(file.id);
  Demand demand{.byte_count = space.spare_bytes + added_bytes, .min_free_bytes = UINT64_MAX};
  for (const auto [mirror_id, count] : space.replica_counts) {
    demand.min_free_bytes = std::min(
        demand.min_free_bytes, ledger_.get_server(mirror_id).free_bytes / kMirrorBytesPerSpareByte);
  }
  const StripePlacement stripe = space.placement.stripes[0];
  std::vector<ServerId> spare_ids;
  for (const SpaceLedger::ReplicaCount mirror : space.replica_counts) {
    const auto is_replacement = [&](ServerId spare_id) {
      return can_replace(stripe, mirror.server_id, spare_id, demand);
    };
    if (std::ranges::any_of(spare_ids, is_replacement)) continue;
    if (const auto spare_id = find_spare(space, mirror.server_id, demand)) {
      spare_ids.push_back(*spare_id);
    }
  }
  ledger_.set_spares(file.id, std::move(spare_ids));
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
    if (ledger_.find_file(file.id) != nullptr) select_spares(file, 0);
  }
  next_file_id_ = position == file_ids.end() ? 0 : *position;
}

}  // namespace leasefs::metadata
