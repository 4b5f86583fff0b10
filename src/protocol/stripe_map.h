// The replicas of each stripe of a file. A stripe takes memory only if it is *explicit*: if the
// file has no server ring, or the stripe has been changed since the ring placed it.
#pragma once

#include <iterator>

#include "common/sparse_array.h"
#include "protocol/server_ring.h"

namespace leasefs {

struct ReplicaPlacement {
  ServerId server_id = 0;
  pb::ReplicaState state = pb::REPLICA_IN_SYNC;
  uint32_t shard_index = 0;

  [[nodiscard]] bool is_writable() const { return state != pb::REPLICA_RETIRED; }
  [[nodiscard]] bool is_in_sync() const { return state == pb::REPLICA_IN_SYNC; }
  bool operator==(const ReplicaPlacement&) const = default;
};

struct StripePlacement {
  // At most one per server. Those of an erasure-coded stripe start with one for each shard index,
  // in that order. An index may have further replicas, and may have none that is writable.
  absl::InlinedVector<ReplicaPlacement, 2> replicas;
  // The last epoch in which a server started to receive this stripe's writes. Acknowledgements
  // under an earlier epoch must be confirmed again.
  uint64_t changed_epoch = 0;

  bool operator==(const StripePlacement&) const = default;
};

class StripeMap {
 public:
  class Iterator {
   public:
    using value_type = StripePlacement;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    Iterator(const StripeMap& map, uint32_t stripe) : map_(&map), stripe_(stripe) {}

    StripePlacement operator*() const { return (*map_)[stripe_]; }
    Iterator& operator++() {
      ++stripe_;
      return *this;
    }
    Iterator operator++(int) { return {*map_, stripe_++}; }
    bool operator==(const Iterator&) const = default;

   private:
    const StripeMap* map_ = nullptr;
    uint32_t stripe_ = 0;
  };

  StripeMap() = default;
  // Every stripe is explicit.
  explicit StripeMap(std::span<const StripePlacement> stripes);
  // With a null `ring`, the caller must set every stripe.
  StripeMap(std::shared_ptr<const ServerRing> ring, RingWindow window, uint32_t stripe_count)
      : ring_(std::move(ring)), window_(window), explicit_stripes_(stripe_count) {}

  [[nodiscard]] size_t size() const { return explicit_stripes_.size(); }
  [[nodiscard]] Iterator begin() const { return {*this, 0}; }
  [[nodiscard]] Iterator end() const { return {*this, static_cast<uint32_t>(size())}; }
  // The result is a copy. It is const so that an attempt to change it does not compile.
  // NOLINTNEXTLINE(readability-const-return-type)
  const StripePlacement operator[](uint32_t stripe) const;
  // Makes `stripe` explicit. The reference is valid until the next call.
  StripePlacement& edit_stripe(uint32_t stripe);
  void set_stripe(uint32_t stripe, StripePlacement placement) {
    explicit_stripes_.edit_element(stripe) = std::move(placement);
  }
  void reserve_explicit_stripes(size_t count) { explicit_stripes_.reserve_entries(count); }

  // Returns the stripes that have a replica on `server_id`.
  [[nodiscard]] StripeList find_stripes(ServerId server_id) const;
  // Returns the servers that have a replica, in ascending order, without visiting each stripe.
  [[nodiscard]] std::vector<ServerId> list_servers() const;
  // As !find_stripes().empty(), without visiting each stripe.
  [[nodiscard]] bool has_server(ServerId server_id) const;
  // Returns the number of writable replicas by server id, without visiting each stripe.
  [[nodiscard]] std::vector<uint32_t> count_writable_replicas() const;
  // Every other stripe has get_window().replica_count replicas in sync, and a changed_epoch of 1.
  [[nodiscard]] std::span<const SparseArray<StripePlacement>::Entry> get_explicit_stripes() const {
    return explicit_stripes_.get_entries();
  }
  [[nodiscard]] const std::shared_ptr<const ServerRing>& get_ring() const { return ring_; }
  [[nodiscard]] RingWindow get_window() const { return window_; }

  // Compares the replicas, however they are represented.
  bool operator==(const StripeMap& other) const;

 private:
  std::shared_ptr<const ServerRing> ring_;
  RingWindow window_;
  SparseArray<StripePlacement> explicit_stripes_;
};

// Returns the stripes whose placements differ. Both maps must have the same size.
StripeList find_changed_stripes(const StripeMap& left, const StripeMap& right);
// Sorts `stripes` and removes duplicates.
void normalize_stripe_list(StripeList& stripes);
StripeList list_all_stripes(size_t stripe_count);

}  // namespace leasefs
