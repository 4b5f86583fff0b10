// The part of an authorization that lets callers use a layout's space grant and quota. It keeps the
// credits of staging_format.h, whose contents it does not trust.
#pragma once

#include "client/write/space_grant.h"
#include "common/buffer.h"

namespace leasefs::client {

class SpaceLoan {
 public:
  static size_t get_memory_size(Striping striping);

  SpaceLoan(SpaceGrant& grant, Striping striping, Buffer memory);

  [[nodiscard]] const Buffer& get_memory() const { return memory_; }
  // Sets the credits to the unused part of the grant. No buffer is authorized meanwhile. Returns
  // false if earlier records have exceeded the grant, which only overwritten credits allow.
  [[nodiscard]] bool lend_unused_space();
  [[nodiscard]] bool has_credit(ByteRange range) const;
  // Call it for each new batch, whose framing no record has paid for.
  void charge_batch(uint32_t stripe);
  // True if the credit of a stripe has not covered such a batch. One more drain is still covered.
  [[nodiscard]] bool is_overdrawn() const { return is_overdrawn_; }

  [[nodiscard]] uint64_t read_position() const;
  [[nodiscard]] uint64_t get_max_position() const { return max_position_; }

 private:
  [[nodiscard]] int64_t* get_credit(uint32_t stripe) const;

  SpaceGrant& grant_;
  Striping striping_;
  Buffer memory_;
  uint64_t max_position_ = 0;
  bool is_overdrawn_ = false;
};

}  // namespace leasefs::client
