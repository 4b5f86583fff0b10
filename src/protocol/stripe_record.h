// The records that advance a stripe's version. Replicas apply them in version order.
#pragma once

#include <sys/stat.h>

#include <span>
#include <vector>

#include "protocol/control.pb.h"
#include "protocol/limits.h"

namespace leasefs {

// | kind     | first_operand   | second_operand | Effect                                          |
// | COMMIT   | layout id       | transaction    | Batches 0 to batch_count - 1 become visible.    |
// | ABORT    | first layout id | last layout id | Present and future uncommitted batches of these |
// |          |                 | (or 0 for one) | layouts are discarded.                          |
// | TRUNCATE | new size        | epoch          | Visible bytes from the size on are discarded,   |
// |          |                 |                | and tickets below the epoch are refused.        |
// The batch_count of a TRUNCATE is the number of stripes that get it, or 0 if that is unknown.
// A TRUNCATE with epoch 0 records a growth; its batch_count is pb::LastGrowth::generation.
// The batch_count of an ABORT is a pb::LossStatus.
struct StripeRecord {
  pb::RecordKind kind = pb::RECORD_COMMIT;
  uint32_t batch_count = 0;
  uint64_t first_operand = 0;
  uint64_t second_operand = 0;
  // The number of the file's stripes with a version above 0, from which a restore detects a missing
  // stripe. It is 0 if an earlier release has made or stored the record.
  uint32_t used_stripe_count = 0;

  bool operator==(const StripeRecord&) const = default;
};

// These records keep metadata for a restore. They name ids that no layout has, so data servers of
// earlier releases apply them without effect.
constexpr uint64_t kOwnerRecordId = 0;  // COMMIT of no batch; see pb::LastPermissions.
constexpr uint64_t kModeRecordId = 1;   // Likewise, with the number above the mode.
constexpr uint64_t kCountRecordId = 2;  // Likewise; it only carries used_stripe_count.
constexpr int kModeBitCount = 9;

constexpr StripeRecord make_owner_record(uint32_t user_id, uint32_t group_id) {
  return {pb::RECORD_COMMIT, 0, kOwnerRecordId, uint64_t{user_id} << 32 | group_id};
}
constexpr StripeRecord make_mode_record(uint64_t number, uint32_t mode) {
  return {pb::RECORD_COMMIT, 0, kModeRecordId, number << kModeBitCount | (mode & ACCESSPERMS)};
}

void append_stripe_record(const StripeRecord& record, pb::StripeRecords& message);
void append_stripe_records(std::span<const StripeRecord> records, pb::StripeRecords& message);
Result<std::vector<StripeRecord>> decode_stripe_records(const pb::StripeRecords& message);

}  // namespace leasefs
