#include "metadata/state/stripe_usage.h"

#include <algorithm>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// True if the file was created while the cluster had too few failure domains.
bool has_irregular_ring_stripes(const File& file) {
  const StripeMap& stripes = file.placement.stripes;
  return stripes.get_explicit_stripes().size() < stripes.size() &&
         stripes.get_window().replica_count != file.mirror_count;
}

}  // namespace

bool is_stripe_regular(const File& file, const StripePlacement& stripe) {
  return stripe.replicas.size() == file.mirror_count &&
         std::ranges::all_of(stripe.replicas, [](const ReplicaPlacement& replica) {
           return replica.state == pb::REPLICA_IN_SYNC;
         });
}

bool is_file_regular(const File& file) {
  return !has_irregular_ring_stripes(file) &&
         std::ranges::all_of(file.placement.stripes.get_explicit_stripes(), [&](const auto& entry) {
           return is_stripe_regular(file, entry.value);
         });
}

bool is_stripe_used(const File& file, uint32_t stripe) {
  return file.is_restored || file.stripes[stripe].version > 0 ||
         !is_stripe_regular(file, file.placement.stripes[stripe]);
}

StripeList list_used_stripes(const File& file) {
  StripeList stripes;
  if (file.is_restored || has_irregular_ring_stripes(file)) {
    for (uint32_t stripe = 0; stripe < file.stripes.size(); ++stripe) {
      if (is_stripe_used(file, stripe)) stripes.push_back(stripe);
    }
    return stripes;
  }
  for (const auto& entry : file.stripes.get_entries()) stripes.push_back(entry.index);
  for (const auto& [stripe, placement] : file.placement.stripes.get_explicit_stripes()) {
    if (!is_stripe_regular(file, placement) && file.stripes[stripe].version == 0) {
      stripes.push_back(stripe);
    }
  }
  normalize_stripe_list(stripes);
  return stripes;
}

bool may_have_uncommitted_batches(const File& file) {
  return !file.writer_ids.empty() || !file.aborted_layout_ids.empty();
}

}  // namespace leasefs::metadata
