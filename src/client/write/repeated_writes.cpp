#include "client/write/repeated_writes.h"

namespace leasefs::client {

void RepeatedWrites::record_write(ByteRange range, uint64_t transaction_number) {
  if (range_log_) range_log_->record_write(range, transaction_number);
  for (Entry& entry : entries_) {
    if (entry.remainder.is_empty()) continue;
    const RangeSet overlap = entry.loss->ranges.intersect(range);
    if (overlap.is_empty()) continue;
    for (const ByteRange part : overlap.get_ranges()) {
      entry.remainder.range_checksum -= compute_range_checksum(part);
    }
    entry.remainder.ranges.remove_range(range);
    entry.remainder.ranges.fill_shortest_gaps(4 * kMaxLostRangeCount);
    if (auto& ranges = entry.remainder.strided_ranges) ranges->remove_range(range);
    entry.transaction_number = transaction_number;
  }
}

void RepeatedWrites::record_commit(uint64_t transaction_number) {
  if (range_log_) range_log_->record_commit(transaction_number);
  for (const Entry& entry : entries_) {
    if (entry.transaction_number != transaction_number || entry.loss->remainder.is_empty())
      continue;
    entry.loss->remainder = entry.remainder;
    if (entry.remainder.is_empty()) entry.on_repeated();
  }
}

}  // namespace leasefs::client
