#include "protocol/placement.h"

#include <algorithm>
#include <numeric>

namespace leasefs {
namespace {

void append_stripe(RedundancyScheme scheme, const StripePlacement& stripe, pb::Placement& message) {
  message.add_replica_counts(stripe.replicas.size());
  message.add_changed_epochs(stripe.changed_epoch);
  for (const ReplicaPlacement& replica : stripe.replicas) {
    message.add_server_ids(replica.server_id);
    message.add_states(replica.state);
  }
  if (!scheme.is_erasure_coded()) return;
  for (size_t index = scheme.get_replica_count(); index < stripe.replicas.size(); ++index) {
    message.add_extra_shard_indexes(stripe.replicas[index].shard_index);
  }
}

// `ring` may be null.
Status check_shards(const pb::Placement& message, RedundancyScheme scheme, const ServerRing* ring) {
  const uint32_t shard_count = scheme.is_erasure_coded() ? scheme.get_replica_count() : 0;
  const auto& indexes = message.extra_shard_indexes();
  const auto is_shard_index = [&](uint32_t value) { return value < shard_count; };
  const int64_t extra_count =
      message.server_ids_size() - int64_t{shard_count} * message.replica_counts_size();
  if ((ring == nullptr || ring->get_group_size() == shard_count) &&
      std::ranges::none_of(message.replica_counts(), is_shard_index) &&
      std::ranges::all_of(indexes, is_shard_index) &&
      (shard_count == 0 || indexes.size() == extra_count)) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "malformed placement: its ring or shard indexes do not fit {}",
                    describe_scheme(scheme));
}

Status check_placement(const pb::Placement& message, uint32_t stripe_count) {
  const auto& counts = message.replica_counts();
  const auto& stripes = message.explicit_stripes();
  const int64_t replica_count = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  if (message.stripe_unit() < kMinStripeUnit || message.stripe_unit() > kMaxStripeUnit ||
      stripe_count == 0 || stripe_count > kMaxStripeCount ||
      stripes.size() != (message.has_window() ? counts.size() : 0) ||
      std::ranges::adjacent_find(stripes, std::greater_equal()) != stripes.end() ||
      (!stripes.empty() && *stripes.rbegin() >= stripe_count) ||
      (!message.changed_epochs().empty() && message.changed_epochs_size() != counts.size()) ||
      message.server_ids_size() != replica_count ||
      (!message.states().empty() && message.states_size() != replica_count) ||
      !std::ranges::all_of(message.states(), pb::ReplicaState_IsValid)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed placement: stripe_unit={}, stripe_count={}, replica_count={}",
                      message.stripe_unit(), stripe_count, replica_count);
  }
  return {};
}

}  // namespace

pb::Placement encode_placement(const Placement& placement, PlacementForm form) {
  pb::Placement message;
  message.set_epoch(placement.epoch);
  message.set_stripe_unit(placement.stripe_unit);
  message.set_compression(placement.compression);
  if (placement.scheme != RedundancyScheme())
    *message.mutable_scheme() = encode_scheme(placement.scheme);
  const StripeMap& stripes = placement.stripes;
  if (form == PlacementForm::kExpanded || stripes.get_ring() == nullptr) {
    for (const StripePlacement& stripe : stripes) append_stripe(placement.scheme, stripe, message);
  } else {
    message.mutable_ring()->set_ring_id(stripes.get_ring()->get_id());
    if (form == PlacementForm::kCompact) stripes.get_ring()->encode_ring(*message.mutable_ring());
    *message.mutable_window() = encode_window(stripes.get_window(), stripes.size());
    for (const auto& [index, stripe] : stripes.get_explicit_stripes()) {
      message.add_explicit_stripes(index);
      append_stripe(placement.scheme, stripe, message);
    }
  }
  if (std::ranges::count(message.changed_epochs(), 1U) == message.changed_epochs_size()) {
    message.clear_changed_epochs();
  }
  if (std::ranges::count(message.states(), pb::REPLICA_IN_SYNC) == message.states_size()) {
    message.clear_states();
  }
  return message;
}

Result<Placement> decode_placement(const pb::Placement& message,
                                   std::shared_ptr<const ServerRing> known_ring) {
  const auto& counts = message.replica_counts();
  const bool is_compact = message.has_window();
  const uint32_t stripe_count = is_compact ? message.window().stripe_count() : counts.size();
  RETURN_IF_ERROR(check_placement(message, stripe_count));
  std::shared_ptr<const ServerRing> ring;
  RingWindow window;
  if (is_compact) {
    ring = std::move(known_ring);
    if (ring == nullptr) {
      ASSIGN_OR_RETURN(ring, ServerRing::decode_ring(message.ring()));
    }
    ASSIGN_OR_RETURN(window, ring->decode_window(message.window()));
  }
  ASSIGN_OR_RETURN(const RedundancyScheme scheme, decode_scheme(message.scheme()));
  RETURN_IF_ERROR(check_shards(message, scheme, ring.get()));
  Placement placement{.epoch = message.epoch(),
                      .stripe_unit = message.stripe_unit(),
                      .compression = message.compression(),
                      .scheme = scheme,
                      .stripes = StripeMap(std::move(ring), window, stripe_count)};
  placement.stripes.reserve_explicit_stripes(counts.size());
  int entry_index = 0;
  int extra_index = 0;
  for (int index = 0; index < counts.size(); ++index) {
    StripePlacement stripe{
        .changed_epoch = message.changed_epochs().empty() ? 1 : message.changed_epochs(index)};
    for (uint32_t position = 0; position < counts[index]; ++position, ++entry_index) {
      ReplicaPlacement& replica = stripe.replicas.emplace_back();
      replica.server_id = message.server_ids(entry_index);
      if (!message.states().empty()) replica.state = message.states(entry_index);
      if (!scheme.is_erasure_coded()) continue;
      replica.shard_index = position < scheme.get_replica_count()
                                ? position
                                : message.extra_shard_indexes(extra_index++);
    }
    placement.stripes.set_stripe(is_compact ? message.explicit_stripes(index) : index,
                                 std::move(stripe));
  }
  return placement;
}

}  // namespace leasefs
