#include "protocol/stripe_map.h"

#include <algorithm>
#include <numeric>

namespace leasefs {

StripeMap::StripeMap(std::span<const StripePlacement> stripes) : explicit_stripes_(stripes.size()) {
  explicit_stripes_.reserve_entries(stripes.size());
  for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) set_stripe(stripe, stripes[stripe]);
}

// NOLINTNEXTLINE(readability-const-return-type)
const StripePlacement StripeMap::operator[](uint32_t stripe) const {
  StripePlacement placement{.changed_epoch = 1};
  if (const StripePlacement* stored = explicit_stripes_.find_element(stripe)) {
    placement = *stored;
  } else if (ring_ != nullptr) {
    auto& replicas = placement.replicas;
    replicas.reserve(window_.replica_count);
    ring_->visit_servers(window_, stripe, [&](ServerId id) {
      const auto shard_index = static_cast<uint32_t>(ring_->has_groups() ? replicas.size() : 0);
      replicas.push_back({.server_id = id, .shard_index = shard_index});
    });
  }
  return placement;
}

StripePlacement& StripeMap::edit_stripe(uint32_t stripe) {
  StripePlacement current = (*this)[stripe];
  return explicit_stripes_.edit_element(stripe) = std::move(current);
}

StripeList StripeMap::find_stripes(ServerId server_id) const {
  StripeList stripes;
  if (ring_ != nullptr) {
    for (const uint32_t stripe : ring_->find_stripes(window_, size(), server_id)) {
      if (explicit_stripes_.find_element(stripe) == nullptr) stripes.push_back(stripe);
    }
  }
  for (const auto& [stripe, placement] : get_explicit_stripes()) {
    if (std::ranges::count(placement.replicas, server_id, &ReplicaPlacement::server_id) > 0) {
      stripes.push_back(stripe);
    }
  }
  normalize_stripe_list(stripes);
  return stripes;
}

std::vector<ServerId> StripeMap::list_servers() const {
  std::vector<uint32_t> counts = count_writable_replicas();
  for (const auto& entry : get_explicit_stripes()) {
    for (const ReplicaPlacement& replica : entry.value.replicas) {
      if (replica.server_id >= counts.size()) counts.resize(replica.server_id + 1);
      ++counts[replica.server_id];
    }
  }
  std::vector<ServerId> server_ids;
  for (ServerId server_id = 0; server_id < counts.size(); ++server_id) {
    if (counts[server_id] > 0) server_ids.push_back(server_id);
  }
  return server_ids;
}

bool StripeMap::has_server(ServerId server_id) const {
  if (ring_ == nullptr || ring_->has_groups()) return !find_stripes(server_id).empty();
  // Every round names each of the ring's servers, and one of these rounds has no explicit stripe.
  const uint64_t stripe_count = (get_explicit_stripes().size() + 1) * ring_->get_slot_count();
  if (size() <= stripe_count) return !find_stripes(server_id).empty();
  return !ring_->find_stripes(window_, ring_->get_slot_count(), server_id).empty() ||
         std::ranges::any_of(get_explicit_stripes(), [&](const auto& entry) {
           return std::ranges::count(entry.value.replicas, server_id,
                                     &ReplicaPlacement::server_id) > 0;
         });
}

std::vector<uint32_t> StripeMap::count_writable_replicas() const {
  std::vector<uint32_t> counts;
  const auto get_count = [&](ServerId id) -> uint32_t& {
    if (id >= counts.size()) counts.resize(id + 1);
    return counts[id];
  };
  if (ring_ != nullptr) {
    // A complete round uses each slot once for each replica.
    const uint32_t round_count = ring_->has_groups() ? 0 : size() / ring_->get_slot_count();
    for (uint32_t slot = 0; round_count > 0 && slot < ring_->get_slot_count(); ++slot) {
      get_count(ring_->get_server_id(slot)) += round_count * window_.replica_count;
    }
    for (uint32_t stripe = round_count * ring_->get_slot_count(); stripe < size(); ++stripe) {
      ring_->visit_servers(window_, stripe, [&](ServerId id) { ++get_count(id); });
    }
  }
  for (const auto& [stripe, placement] : get_explicit_stripes()) {
    if (ring_ != nullptr) ring_->visit_servers(window_, stripe, [&](ServerId id) { --counts[id]; });
    for (const ReplicaPlacement& replica : placement.replicas) {
      if (replica.is_writable()) ++get_count(replica.server_id);
    }
  }
  return counts;
}

bool StripeMap::operator==(const StripeMap& other) const {
  return size() == other.size() && find_changed_stripes(*this, other).empty();
}

StripeList find_changed_stripes(const StripeMap& left, const StripeMap& right) {
  StripeList stripes;
  if (left.get_ring() == right.get_ring() && left.get_window() == right.get_window()) {
    for (const StripeMap* map : {&left, &right}) {
      for (const auto& entry : map->get_explicit_stripes()) stripes.push_back(entry.index);
    }
    normalize_stripe_list(stripes);
  } else {
    stripes = list_all_stripes(left.size());
  }
  const auto equal = std::ranges::remove_if(
      stripes, [&](uint32_t stripe) { return left[stripe] == right[stripe]; });
  stripes.erase(equal.begin(), equal.end());
  return stripes;
}

void normalize_stripe_list(StripeList& stripes) {
  if (!std::ranges::is_sorted(stripes)) std::ranges::sort(stripes);
  stripes.erase(std::ranges::unique(stripes).begin(), stripes.end());
}

StripeList list_all_stripes(size_t stripe_count) {
  StripeList stripes(stripe_count);
  std::iota(stripes.begin(), stripes.end(), 0);
  return stripes;
}

}  // namespace leasefs
