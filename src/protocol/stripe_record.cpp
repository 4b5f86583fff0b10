#include "protocol/stripe_record.h"

#include <algorithm>

namespace leasefs {

void append_stripe_record(const StripeRecord& record, pb::StripeRecords& message) {
  append_stripe_records({&record, 1}, message);
}

void append_stripe_records(std::span<const StripeRecord> records, pb::StripeRecords& message) {
  if (records.empty()) return;
  const auto append_field = [&](auto& values, auto member) {
    const int count = static_cast<int>(records.size());
    values.Reserve(values.size() + count);
    std::ranges::transform(records, values.AddNAlreadyReserved(count), member);
  };
  append_field(*message.mutable_kinds(), &StripeRecord::kind);
  append_field(*message.mutable_first_operands(), &StripeRecord::first_operand);
  append_field(*message.mutable_second_operands(), &StripeRecord::second_operand);
  append_field(*message.mutable_batch_counts(), &StripeRecord::batch_count);
  append_field(*message.mutable_used_stripe_counts(), &StripeRecord::used_stripe_count);
}

Result<std::vector<StripeRecord>> decode_stripe_records(const pb::StripeRecords& message) {
  const int record_count = message.kinds_size();
  const bool has_stripe_counts = !message.used_stripe_counts().empty();
  if (message.first_operands_size() != record_count ||
      message.second_operands_size() != record_count ||
      message.batch_counts_size() != record_count ||
      (has_stripe_counts && message.used_stripe_counts_size() != record_count) ||
      !std::ranges::all_of(message.kinds(), pb::RecordKind_IsValid)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed stripe records: record_count={}",
                      record_count);
  }
  std::vector<StripeRecord> records;
  records.reserve(record_count);
  for (int index = 0; index < record_count; ++index) {
    records.push_back({message.kinds(index), message.batch_counts(index),
                       message.first_operands(index), message.second_operands(index),
                       has_stripe_counts ? message.used_stripe_counts(index) : 0});
  }
  return records;
}

}  // namespace leasefs
