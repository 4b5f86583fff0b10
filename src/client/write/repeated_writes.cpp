#include "client/write/repeated_writes.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxRemainderRangeCount = 4 * kMaxLostRangeCount;

}  // namespace

void LostTransaction::Remainder::intersect_ranges(const Remainder& other) {
  RangeSet common_ranges;
  for (const ByteRange range : other.ranges.get_ranges()) {
    const RangeSet overlap = ranges.intersect(range);
    for (const ByteRange part : overlap.get_ranges()) common_ranges.add_range(part);
  }
  ranges = std::move(common_ranges);
  ranges.fill_shortest_gaps(kMaxRemainderRangeCount);
  if (strided_ranges && other.strided_ranges) {
    strided_ranges->intersect_ranges(*other.strided_ranges);
  }
}

void RepeatedWrites::record_write(ByteRange range, uint64_t transaction_number) {
  if (range_log_) range_log_->record_write(range, transaction_number);
  for (Entry& entry : entries_) {
    if (entry.remainder.is_empty()) continue;
    const RangeSet overlap = entry.loss->ranges.intersect(range);
    if (overlap.is_empty()) continue;
    for (const ByteRange part : overlap.get_ranges()) {
      const uint64_t checksum = compute_range_checksum(part);
      entry.remainder.range_checksum -= checksum;
      entry.unmerged_checksum += checksum;
    }
    entry.remainder.ranges.remove_range(range);
    entry.remainder.ranges.fill_shortest_gaps(kMaxRemainderRangeCount);
    if (auto& ranges = entry.remainder.strided_ranges) ranges->remove_range(range);
    entry.transaction_number = transaction_number;
  }
}

void RepeatedWrites::record_commit(uint64_t transaction_number) {
  if (range_log_) range_log_->record_commit(transaction_number);
  for (Entry& entry : entries_) {
    // Other handles may have reduced it since this one was opened.
    LostTransaction::Remainder& shared = entry.loss->remainder;
    if (entry.transaction_number != transaction_number || shared.is_empty()) continue;
    if (entry.remainder.is_empty()) {
      shared = entry.remainder;
    } else {
      shared.intersect_ranges(entry.remainder);
      shared.range_checksum -= std::exchange(entry.unmerged_checksum, 0);
    }
    if (shared.is_empty()) entry.on_repeated();
  }
}

}  // namespace leasefs::client
