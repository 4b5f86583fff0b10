// The part of an authorization that lets callers use a layout's space grant and quota. It keeps the
// credits of the client's own buffers, and gives shares of them to the buffers in shared memory,
// whose contents it does not trust.
#pragma once

#include "client/staging/staging_format.h"
#include "client/write/space_grant.h"
#include "common/buffer.h"

namespace leasefs::client {

class SpaceLoan {
 public:
  static size_t get_memory_size(Striping striping);

  SpaceLoan(SpaceGrant& grant, Striping striping);

  [[nodiscard]] const Buffer& get_memory() const { return memory_; }
  // Sets the credits to the unused part of the grant. No buffer is authorized meanwhile. Returns
  // false if earlier records have exceeded the grant, which only overwritten credits allow.
  [[nodiscard]] bool lend_unused_space();
  [[nodiscard]] bool has_credit(ByteRange range) const;
  // Sets `credits` to one of `share_count` equal parts of the remaining ones.
  void assign_share(leasefs_staging_credits& credits, int64_t share_count);
  // Replaces those of `credits` that do not cover `range`, if the remaining ones allow that.
  void refill_share(leasefs_staging_credits& credits, int64_t share_count, ByteRange range);
  // Call it for each new batch, whose framing no record has paid for.
  void charge_batch(uint32_t stripe);
  // True if the credit of a stripe has not covered such a batch. One more drain is still covered.
  [[nodiscard]] bool is_overdrawn() const { return is_overdrawn_; }

  [[nodiscard]] uint64_t read_position() const;
  [[nodiscard]] uint64_t get_max_position() const { return max_position_; }

 private:
  [[nodiscard]] int64_t* get_credit(uint32_t stripe) const;
  [[nodiscard]] bool has_quota_credit(const leasefs_staging_credits& credits,
                                      uint64_t length) const;
  // These two take at least `min_size`, or nothing.
  void move_stripe_credit(leasefs_staging_credits& credits, uint32_t stripe, int64_t share_count,
                          int64_t min_size);
  void move_quota_credit(leasefs_staging_credits& credits, int64_t share_count, uint64_t min_size);

  SpaceGrant& grant_;
  Striping striping_;
  Buffer memory_;
  uint64_t max_position_ = 0;
  bool is_overdrawn_ = false;
};

}  // namespace leasefs::client
