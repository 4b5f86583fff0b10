#include "data/index/payload_table.h"

#include <algorithm>

namespace leasefs::data {
namespace {

bool is_lost_payload(const PayloadPointer& payload) {
  return payload && payload->position == StoredPayload::kLostPosition;
}

uint64_t estimate_stored_length(const PayloadPointer& payload, uint64_t length) {
  if (!payload || payload->blocks.is_empty()) return length;
  return length * payload->size / payload->get_original_size() + 1;
}

}  // namespace

uint32_t PayloadTable::add_reference(const PayloadPointer& payload, ByteRange range) {
  SegmentEntry& segment = segments_[get_segment_start(payload)];
  const auto [entry, is_new] = numbers_.try_emplace(payload.get(), slots_.size());
  if (is_new) {
    if (free_numbers_.empty()) {
      slots_.emplace_back();
    } else {
      entry->second = free_numbers_.back();
      free_numbers_.pop_back();
    }
    slots_[entry->second] = {.payload = payload};
    segment.payload_numbers.insert(entry->second);
    if (is_lost_payload(payload)) ++lost_count_;
  }
  Slot& slot = slots_[entry->second];
  ++slot.reference_count;
  slot.file_range = slot.file_range.get_hull(range);
  ++segment.use.extent_count;
  segment.use.stored_bytes += estimate_stored_length(payload, range.end - range.offset);
  return entry->second;
}

void PayloadTable::remove_reference(uint32_t number, uint32_t length) {
  Slot& slot = slots_[number];
  const auto segment = segments_.find(get_segment_start(slot.payload));
  SegmentUse& use = segment->second.use;
  --use.extent_count;
  use.stored_bytes -= estimate_stored_length(slot.payload, length);
  if (--slot.reference_count > 0) return;
  segment->second.payload_numbers.erase(number);
  if (use.extent_count == 0) segments_.erase(segment);
  if (is_lost_payload(slot.payload)) --lost_count_;
  numbers_.erase(slot.payload.get());
  slot.payload = nullptr;
  free_numbers_.push_back(number);
}

void PayloadTable::revise_segment(const PayloadPointer& payload, uint64_t end_offset) {
  SegmentEntry& segment = segments_[get_segment_start(payload)];
  segment.use.revision = ++last_revision_;
  segment.end_offset = std::max(segment.end_offset, end_offset);
}

void PayloadTable::revise_segments_beyond(uint64_t offset) {
  ++last_revision_;
  for (auto& [start, segment] : segments_) {
    if (segment.end_offset > offset) segment.use.revision = last_revision_;
  }
}

SegmentUse PayloadTable::get_segment_use(uint64_t start) const {
  const auto found = segments_.find(start);
  return found == segments_.end() ? SegmentUse() : found->second.use;
}

std::vector<ByteRange> PayloadTable::list_file_ranges(const SegmentStarts& starts) const {
  std::vector<ByteRange> ranges;
  for (const uint64_t start : starts) {
    const auto found = segments_.find(start);
    if (found == segments_.end()) continue;
    for (const uint32_t number : found->second.payload_numbers) {
      ranges.push_back(slots_[number].file_range);
    }
  }
  std::ranges::sort(ranges, {}, &ByteRange::offset);
  std::vector<ByteRange> merged;
  for (const ByteRange range : ranges) {
    if (merged.empty() || range.offset > merged.back().end) merged.emplace_back();
    merged.back() = merged.back().get_hull(range);
  }
  return merged;
}

}  // namespace leasefs::data
