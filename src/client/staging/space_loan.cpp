#include "client/staging/space_loan.h"

#include <algorithm>
#include <map>

namespace leasefs::client {
namespace {

// For the batch that exhausts a credit, and for one in the drain that follows the revocation.
constexpr int64_t kFramingReserve = 2 * SpaceGrant::kBytesPerBatch;
// Concurrent write calls may exceed a grant by the framing of a few batches.
constexpr int64_t kMaxOverdraft = kMiB;

leasefs_staging_credits* get_credits(const Buffer& memory) {
  return reinterpret_cast<leasefs_staging_credits*>(memory.data());
}

// Returns the cost of a record on each of its stripes.
std::map<uint32_t, int64_t> compute_record_costs(Striping striping, ByteRange range) {
  std::map<uint32_t, int64_t> costs;
  for (uint64_t offset = range.offset; offset < range.end;) {
    const uint64_t part_length = striping.get_length_in_unit(offset, range.end - offset);
    costs[striping.get_stripe(offset)] +=
        static_cast<int64_t>(leasefs_compute_record_cost(part_length, striping.data_shard_count));
    offset += part_length;
  }
  return costs;
}

}  // namespace

size_t SpaceLoan::get_memory_size(Striping striping) {
  return sizeof(leasefs_staging_credits) + striping.stripe_count * sizeof(int64_t);
}

SpaceLoan::SpaceLoan(SpaceGrant& grant, Striping striping)
    : grant_(grant), striping_(striping), memory_(Buffer::allocate(get_memory_size(striping))) {
  *get_credits(memory_) = {};
}

bool SpaceLoan::lend_unused_space() {
  const std::vector<int64_t> unused_bytes = grant_.list_unused_bytes(striping_.stripe_count);
  if (std::ranges::min(unused_bytes) < -kMaxOverdraft) return false;
  for (uint32_t stripe = 0; stripe < striping_.stripe_count; ++stripe) {
    __atomic_store_n(get_credit(stripe), unused_bytes[stripe] - kFramingReserve, __ATOMIC_RELAXED);
  }
  // Positions are compared only within an authorization.
  __atomic_store_n(&get_credits(memory_)->position, 0, __ATOMIC_RELAXED);
  // The limit leaves room for the positions of refused calls.
  max_position_ = std::min<uint64_t>(grant_.get_quota().get_unused_bytes(), INT64_MAX);
  is_overdrawn_ = false;
  return true;
}

bool SpaceLoan::has_credit(ByteRange range) const {
  return has_quota_credit(*get_credits(memory_), range.end - range.offset) &&
         std::ranges::all_of(compute_record_costs(striping_, range), [this](const auto& entry) {
           return __atomic_load_n(get_credit(entry.first), __ATOMIC_RELAXED) >= entry.second;
         });
}

bool SpaceLoan::has_quota_credit(const leasefs_staging_credits& credits, uint64_t length) const {
  return length <= max_position_ &&
         LEASEFS_STAGING_LOAD(credits.position) <= max_position_ - length;
}

void SpaceLoan::assign_share(leasefs_staging_credits& credits, int64_t share_count) {
  move_quota_credit(credits, share_count, 0);
  for (uint32_t stripe = 0; stripe < striping_.stripe_count; ++stripe) {
    move_stripe_credit(credits, stripe, share_count, 0);
  }
}

void SpaceLoan::refill_share(leasefs_staging_credits& credits, int64_t share_count,
                             ByteRange range) {
  const uint64_t length = range.end - range.offset;
  if (!has_quota_credit(credits, length)) move_quota_credit(credits, share_count, length);
  for (const auto [stripe, cost] : compute_record_costs(striping_, range)) {
    if (LEASEFS_STAGING_LOAD(leasefs_get_stripe_credits(&credits)[stripe]) < cost) {
      move_stripe_credit(credits, stripe, share_count, cost);
    }
  }
}

// The client's threads take credit concurrently.
void SpaceLoan::move_stripe_credit(leasefs_staging_credits& credits, uint32_t stripe,
                                   int64_t share_count, int64_t min_size) {
  int64_t size = std::max(LEASEFS_STAGING_LOAD(*get_credit(stripe)) / share_count, min_size);
  if (__atomic_sub_fetch(get_credit(stripe), size, __ATOMIC_RELAXED) < 0) size = 0;
  __atomic_store_n(leasefs_get_stripe_credits(&credits) + stripe, size, __ATOMIC_RELAXED);
}

void SpaceLoan::move_quota_credit(leasefs_staging_credits& credits, int64_t share_count,
                                  uint64_t min_size) {
  const uint64_t remaining_size = max_position_ - std::min(read_position(), max_position_);
  uint64_t size = std::max(remaining_size / share_count, min_size);
  if (__atomic_add_fetch(&get_credits(memory_)->position, size, __ATOMIC_SEQ_CST) > max_position_)
    size = 0;
  __atomic_store_n(&credits.position, max_position_ - size, __ATOMIC_RELAXED);
}

void SpaceLoan::charge_batch(uint32_t stripe) {
  constexpr int64_t kCost = SpaceGrant::kBytesPerBatch;
  if (__atomic_sub_fetch(get_credit(stripe), kCost, __ATOMIC_RELAXED) < 0) is_overdrawn_ = true;
}

uint64_t SpaceLoan::read_position() const {
  return __atomic_load_n(&get_credits(memory_)->position, __ATOMIC_SEQ_CST);
}

int64_t* SpaceLoan::get_credit(uint32_t stripe) const {
  return leasefs_get_stripe_credits(get_credits(memory_)) + stripe;
}

}  // namespace leasefs::client
