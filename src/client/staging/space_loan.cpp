#include "client/staging/space_loan.h"

#include <algorithm>

#include "client/staging/staging_format.h"

namespace leasefs::client {
namespace {

// For the batch that exhausts a credit, and for one in the drain that follows the revocation.
constexpr int64_t kFramingReserve = 2 * SpaceGrant::kBytesPerBatch;
// Concurrent write calls may exceed a grant by the framing of a few batches.
constexpr int64_t kMaxOverdraft = kMiB;

leasefs_staging_credits* get_credits(const Buffer& memory) {
  return reinterpret_cast<leasefs_staging_credits*>(memory.data());
}

}  // namespace

size_t SpaceLoan::get_memory_size(Striping striping) {
  return sizeof(leasefs_staging_credits) + striping.stripe_count * sizeof(int64_t);
}

SpaceLoan::SpaceLoan(SpaceGrant& grant, Striping striping, Buffer memory)
    : grant_(grant), striping_(striping), memory_(std::move(memory)) {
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
  max_position_ = grant_.get_quota().get_unused_bytes();
  is_overdrawn_ = false;
  return true;
}

bool SpaceLoan::has_credit(ByteRange range) const {
  const uint64_t length = range.end - range.offset;
  if (length > max_position_ || read_position() > max_position_ - length) return false;
  for (uint64_t offset = range.offset; offset < range.end;) {
    const uint64_t part_length = striping_.get_length_in_unit(offset, range.end - offset);
    if (std::cmp_less(__atomic_load_n(get_credit(striping_.get_stripe(offset)), __ATOMIC_RELAXED),
                      leasefs_compute_record_cost(part_length, striping_.data_shard_count))) {
      return false;
    }
    offset += part_length;
  }
  return true;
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
