#include "protocol/placement.h"

#include <algorithm>
#include <numeric>

namespace leasefs {

pb::Placement encode_placement(const Placement& placement) {
  pb::Placement message;
  message.set_epoch(placement.epoch);
  message.set_stripe_unit(placement.stripe_unit);
  message.set_compression(placement.compression);
  const bool has_changed = std::ranges::any_of(
      placement.stripes, [](const StripePlacement& stripe) { return stripe.changed_epoch != 1; });
  const bool is_in_sync = std::ranges::all_of(placement.stripes, [](const StripePlacement& stripe) {
    return std::ranges::all_of(stripe.replicas, [](ReplicaPlacement replica) {
      return replica.state == pb::REPLICA_IN_SYNC;
    });
  });
  for (const StripePlacement& stripe : placement.stripes) {
    message.add_replica_counts(stripe.replicas.size());
    if (has_changed) message.add_changed_epochs(stripe.changed_epoch);
    for (const ReplicaPlacement& replica : stripe.replicas) {
      message.add_server_ids(replica.server_id);
      if (!is_in_sync) message.add_states(replica.state);
    }
  }
  return message;
}

Result<Placement> decode_placement(const pb::Placement& message) {
  const auto& counts = message.replica_counts();
  const int64_t replica_count = std::accumulate(counts.begin(), counts.end(), int64_t{0});
  const bool has_changed = !message.changed_epochs().empty();
  const bool is_in_sync = message.states().empty();
  if (message.stripe_unit() < kMinStripeUnit || message.stripe_unit() > kMaxStripeUnit ||
      counts.empty() || counts.size() > static_cast<int>(kMaxStripeCount) ||
      (has_changed && message.changed_epochs_size() != counts.size()) ||
      message.server_ids_size() != replica_count ||
      (!is_in_sync && message.states_size() != replica_count) ||
      !std::ranges::all_of(message.states(), pb::ReplicaState_IsValid)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed placement: stripe_unit={}, stripe_count={}, replica_count={}",
                      message.stripe_unit(), counts.size(), replica_count);
  }
  Placement placement{.epoch = message.epoch(),
                      .stripe_unit = message.stripe_unit(),
                      .compression = message.compression()};
  placement.stripes.resize(counts.size());
  int entry_index = 0;
  for (int stripe = 0; stripe < counts.size(); ++stripe) {
    placement.stripes[stripe].changed_epoch = has_changed ? message.changed_epochs(stripe) : 1;
    for (uint32_t mirror = 0; mirror < counts[stripe]; ++mirror, ++entry_index) {
      placement.stripes[stripe].replicas.push_back(
          {message.server_ids(entry_index),
           is_in_sync ? pb::REPLICA_IN_SYNC : message.states(entry_index)});
    }
  }
  return placement;
}

}  // namespace leasefs
