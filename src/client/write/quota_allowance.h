// The bytes that one layout may still accept under the quotas of its file. See pb::QuotaGrant.
#pragma once

#include <optional>

#include "protocol/layout.pb.h"
#include "protocol/quota.h"

namespace leasefs::client {

// It also counts without a limit, because a quota may be set while the file is open.
class QuotaAllowance {
 public:
  // The grant answers the last release_unused_bytes(), if there was one.
  void apply_grant(const pb::SpaceGrant& grant) {
    unused_bytes_.reset();
    allocated_end_ = grant.quota().allocated_end();
    epoch_ = grant.quota().epoch();
    if (grant.has_quota()) {
      unused_bytes_ = subtract_saturating(grant.quota().byte_count(), reported_bytes_);
    }
  }
  // Returns the uncommitted bytes, which the layout keeps.
  uint64_t release_unused_bytes() {
    if (unused_bytes_) unused_bytes_ = 0;
    return reported_bytes_ = uncommitted_bytes_;
  }
  void encode_reclaim(pb::ReclaimedSpace& message) const {
    if (unused_bytes_) message.set_quota_bytes(uncommitted_bytes_ + *unused_bytes_);
  }

  // For a write call of `byte_count` bytes within `range`, in the file's `epoch`.
  [[nodiscard]] uint64_t compute_requirement(ByteRange range, uint64_t byte_count,
                                             uint64_t epoch) const {
    return compute_quota_requirement(range, byte_count, epoch <= epoch_ ? allocated_end_ : 0);
  }
  [[nodiscard]] uint64_t get_unused_bytes() const { return unused_bytes_.value_or(UINT64_MAX); }
  [[nodiscard]] bool covers(uint64_t byte_count) const { return byte_count <= get_unused_bytes(); }
  void use_bytes(uint64_t byte_count) {
    if (unused_bytes_) unused_bytes_ = subtract_saturating(*unused_bytes_, byte_count);
  }
  // Used bytes count as uncommitted from when they join a transaction until that is committed.
  void add_uncommitted_bytes(uint64_t byte_count) { uncommitted_bytes_ += byte_count; }
  void remove_uncommitted_bytes(uint64_t byte_count) { uncommitted_bytes_ -= byte_count; }

 private:
  std::optional<uint64_t> unused_bytes_;  // Absent without a limit.
  uint64_t uncommitted_bytes_ = 0;
  uint64_t reported_bytes_ = 0;
  uint64_t allocated_end_ = 0;
  uint64_t epoch_ = 0;
};

}  // namespace leasefs::client
