// The records that advance a stripe's version. Replicas apply them in version order.
#pragma once

#include <span>
#include <vector>

#include "protocol/control.pb.h"
#include "protocol/limits.h"

namespace leasefs {

// RECORD_COMMIT:   batches 0 to batch_count - 1 of transaction `argument` of layout `subject`
//                  become visible.
// RECORD_ABORT:    the uncommitted batches, present and future, of the layouts with ids from
//                  `subject` to max(subject, argument) inclusive are discarded.
// RECORD_TRUNCATE: visible bytes at or beyond offset `subject` are discarded, and tickets below
//                  epoch `argument` are refused from then on.
struct StripeRecord {
  pb::RecordKind kind = pb::RECORD_COMMIT;
  uint32_t batch_count = 0;
  uint64_t subject = 0;
  uint64_t argument = 0;

  bool operator==(const StripeRecord&) const = default;
};

void append_stripe_record(const StripeRecord& record, pb::StripeRecords& message);
void append_stripe_records(std::span<const StripeRecord> records, pb::StripeRecords& message);
Result<std::vector<StripeRecord>> decode_stripe_records(const pb::StripeRecords& message);

}  // namespace leasefs
