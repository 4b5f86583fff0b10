#include "data/index/payload_table.h"

#include <algorithm>
#include <numeric>

namespace leasefs::data {
namespace {

uint64_t estimate_stored_length(const PayloadPointer& payload, uint64_t length) {
  if (!payload || payload->blocks.is_empty()) return length;
  return length * payload->size / payload->get_original_size() + 1;
}

}  // namespace

PayloadPointer make_lost_fragment(StoredFragment fragment) {
  fragment.rows = {};
  return std::make_shared<StoredPayload>(
      StoredPayload{.position = StoredPayload::kLostPosition,
                    .size = fragment.get_payload_size(),
                    .chunk_checksums = {0},
                    .fragment = std::make_shared<StoredFragment>(std::move(fragment))});
}

bool FragmentRows::lacks_cells() const {
  bool result = false;
  visit_rows(rows, [&](uint32_t row) { result |= payload->fragment->lacks_cell(row); });
  return result;
}

uint32_t PayloadTable::add_reference(const PayloadPointer& payload, ByteRange range,
                                     uint32_t payload_offset) {
  const auto [entry, is_new] = numbers_.try_emplace(payload.get(), slots_.size());
  if (is_new) {
    if (free_numbers_.empty()) {
      slots_.emplace_back();
    } else {
      entry->second = free_numbers_.back();
      free_numbers_.pop_back();
    }
    Slot& slot = slots_[entry->second] = {.payload = payload};
    if (payload && payload->fragment) {
      slot.row_reference_counts.resize(payload->fragment->geometry.get_row_count());
    }
    count_payload(entry->second, 1);
  }
  Slot& slot = slots_[entry->second];
  slot.file_range = slot.file_range.get_hull(range);
  count_extent(slot, payload_offset, range.end - range.offset, 1);
  return entry->second;
}

void PayloadTable::remove_reference(uint32_t number, uint32_t payload_offset, uint32_t length) {
  Slot& slot = slots_[number];
  count_extent(slot, payload_offset, length, -1);
  if (slot.reference_count > 0) return;
  count_payload(number, -1);
  numbers_.erase(slot.payload.get());
  slot = {};
  free_numbers_.push_back(number);
}

void PayloadTable::replace_payload(const PayloadReplacement& replacement) {
  const auto entry = numbers_.extract(replacement.old_payload.get());
  if (!entry) return;
  const uint32_t number = entry.mapped();
  Slot& slot = slots_[number];
  revise_segment(slot.payload, slot.file_range.end);
  count_payload(number, -1);
  slot.payload = replacement.new_payload;
  LEASEFS_CHECK(numbers_.emplace(slot.payload.get(), number).second);
  count_payload(number, 1);
  revise_segment(slot.payload, slot.file_range.end);
}

void PayloadTable::count_payload(uint32_t number, int sign) {
  const Slot& slot = slots_[number];
  const PayloadPointer& payload = slot.payload;
  SegmentEntry& segment = segments_[get_segment_start(payload)];
  segment.use.extent_count += sign * slot.reference_count;
  if (payload && payload->fragment) {
    // Even a fragment without bytes keeps its segment, whose index has its extents.
    segment.use.stored_bytes += sign;
    for (uint32_t row = 0; row < slot.row_reference_counts.size(); ++row) {
      if (slot.row_reference_counts[row] > 0) count_live_row(*payload, row, sign);
    }
  } else if (payload && payload->position == StoredPayload::kLostPosition) {
    lost_count_ += sign;
  }
  if (sign > 0) {
    segment.payload_numbers.insert(number);
  } else if (segment.payload_numbers.erase(number); segment.payload_numbers.empty()) {
    segments_.erase(get_segment_start(payload));
  }
}

void PayloadTable::count_extent(Slot& slot, uint32_t payload_offset, uint32_t length, int sign) {
  SegmentUse& use = segments_.at(get_segment_start(slot.payload)).use;
  slot.reference_count += sign;
  use.extent_count += sign;
  if (slot.row_reference_counts.empty()) {
    use.stored_bytes += sign * estimate_stored_length(slot.payload, length);
    return;
  }
  const ByteRange rows =
      slot.payload->fragment->find_rows({payload_offset, payload_offset + length});
  for (uint32_t row = rows.offset; row < rows.end; ++row) {
    uint32_t& count = slot.row_reference_counts[row];
    if (std::exchange(count, count + sign) == 0 || count == 0) {
      count_live_row(*slot.payload, row, sign);
    }
  }
}

void PayloadTable::count_live_row(const StoredPayload& payload, uint32_t row, int sign) {
  if (payload.fragment->lacks_cell(row)) {
    lost_count_ += sign;
    return;
  }
  segments_.at(payload.segment ? payload.segment->id.start : kNoSegment).use.stored_bytes +=
      sign * int64_t{payload.fragment->get_cell_size(row)};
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

FragmentRowsList PayloadTable::list_fragments(std::optional<uint64_t> start) const {
  std::vector<uint32_t> numbers;
  if (!start) {
    numbers.resize(slots_.size());
    std::iota(numbers.begin(), numbers.end(), 0);
  } else if (const auto found = segments_.find(*start); found != segments_.end()) {
    numbers.assign(found->second.payload_numbers.begin(), found->second.payload_numbers.end());
  }
  std::erase_if(numbers,
                [this](uint32_t number) { return slots_[number].row_reference_counts.empty(); });
  std::ranges::sort(numbers, {}, [this](uint32_t number) {
    return std::pair(slots_[number].payload->position, number);
  });
  FragmentRowsList fragments;
  for (const uint32_t number : numbers) {
    const Slot& slot = slots_[number];
    RangeSet& rows = fragments.emplace_back(slot.payload).rows;
    for (uint32_t row = 0; row < slot.row_reference_counts.size(); ++row) {
      if (slot.row_reference_counts[row] > 0) rows.add_range({row, row + 1});
    }
  }
  return fragments;
}

}  // namespace leasefs::data
