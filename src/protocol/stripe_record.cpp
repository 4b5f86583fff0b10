#include "protocol/stripe_record.h"

#include <algorithm>

#include "protocol/packed_counts.h"

namespace leasefs {

void append_stripe_record(const StripeRecord& record, pb::StripeRecords& message) {
  append_stripe_records({&record, 1}, message);
}

void append_stripe_records(std::span<const StripeRecord> records, pb::StripeRecords& message) {
  if (records.empty()) return;
  const int count = static_cast<int>(records.size());
  const auto append_field = [&](auto& values, auto member) {
    values.Reserve(values.size() + count);
    std::ranges::transform(records, values.AddNAlreadyReserved(count), member);
  };
  append_field(*message.mutable_kinds(), &StripeRecord::kind);
  append_field(*message.mutable_first_operands(), &StripeRecord::first_operand);
  append_field(*message.mutable_second_operands(), &StripeRecord::second_operand);
  append_field(*message.mutable_batch_counts(), &StripeRecord::batch_count);
  if (!message.restore_numbers().empty() || records.back().restore_number != 0) {
    message.mutable_restore_numbers()->Resize(message.kinds_size() - count, 0);
    append_field(*message.mutable_restore_numbers(), &StripeRecord::restore_number);
  }
  message.set_stripe_unit(records.back().stripe_unit);
  message.set_stripe_count(records.back().stripe_count);
  message.set_file_version(records.back().file_version);
  message.set_migrated_file_id(records.back().migrated_file_id);
}

Result<std::vector<StripeRecord>> decode_stripe_records(const pb::StripeRecords& message) {
  const int record_count = message.kinds_size();
  const bool has_restore_numbers = !message.restore_numbers().empty();
  if (message.first_operands_size() != record_count ||
      message.second_operands_size() != record_count ||
      message.batch_counts_size() != record_count ||
      (has_restore_numbers && message.restore_numbers_size() != record_count) ||
      !std::ranges::all_of(message.kinds(), pb::RecordKind_IsValid)) {
    return make_error(ErrorCode::kInvalidArgument, "malformed stripe records: record_count={}",
                      record_count);
  }
  std::vector<StripeRecord> records;
  records.reserve(record_count);
  for (int index = 0; index < record_count; ++index) {
    records.push_back(
        {message.kinds(index), message.batch_counts(index), message.first_operands(index),
         message.second_operands(index), message.stripe_unit(),
         static_cast<uint16_t>(message.stripe_count()),
         static_cast<uint16_t>(has_restore_numbers ? message.restore_numbers(index) : 0),
         message.file_version(), message.migrated_file_id()});
  }
  return records;
}

Status expand_shared_records(pb::FileUpdate& update) {
  ASSIGN_OR_RETURN(const auto shared_records, decode_stripe_records(update.shared_records()));
  update.clear_shared_records();
  std::vector<StripeRecord> records;
  for (pb::ReplicaUpdate& replica : *update.mutable_replicas()) {
    ASSIGN_OR_RETURN(const auto selection,
                     unpack_counts(replica.record_selection(), shared_records.size()));
    replica.clear_record_selection();
    records.clear();
    for (const auto [index, count] : selection) {
      records.emplace_back(shared_records[index]).batch_count = count - 1;
    }
    if (!records.empty()) append_stripe_records(records, *replica.mutable_records());
  }
  return {};
}

}  // namespace leasefs
