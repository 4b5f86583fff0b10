#include "metadata/state/pending_records.h"

#include "metadata/state/state.h"

namespace leasefs::metadata {

std::vector<StripeRecord> list_pending_records(const File& file, const Stripe& stripe) {
  std::vector<StripeRecord> records;
  records.reserve(stripe.records.size());
  for (const auto [row, batch_count] : stripe.records) {
    records.emplace_back(file.record_table[row]).batch_count = batch_count;
  }
  return records;
}

void set_pending_records(File& file, Stripe& stripe, std::span<const StripeRecord> records) {
  stripe.records.clear();
  for (const StripeRecord& record : records) {
    stripe.records.push_back({static_cast<uint32_t>(file.record_table.size()), record.batch_count});
    file.record_table.emplace_back(record).batch_count = 0;
  }
}

void compact_record_table(File& file) {
  size_t record_count = 0;
  for (const auto& entry : file.stripes.get_entries()) record_count += entry.value.records.size();
  if (file.record_table.size() <= 2 * record_count) return;

  constexpr uint32_t kUnused = UINT32_MAX;
  std::vector<uint32_t> new_rows(file.record_table.size(), kUnused);
  for (const auto& entry : file.stripes.get_entries()) {
    for (const PendingRecord& record : entry.value.records) new_rows[record.row] = 0;
  }
  std::vector<StripeRecord> table;
  for (size_t row = 0; row < new_rows.size(); ++row) {
    if (new_rows[row] == kUnused) continue;
    new_rows[row] = table.size();
    table.push_back(file.record_table[row]);
  }
  file.record_table = std::move(table);
  for (const auto& entry : file.stripes.get_entries()) {
    for (PendingRecord& record : file.stripes.edit_element(entry.index).records) {
      record.row = new_rows[record.row];
    }
  }
}

}  // namespace leasefs::metadata
