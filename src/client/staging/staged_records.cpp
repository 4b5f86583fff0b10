#include "client/staging/staged_records.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "protocol/range_set.h"

namespace leasefs::client {
namespace {

// Appends the parts of `cluster` that are not overwritten to `result`, by offset.
void append_visible_parts(std::span<StagedRecord> cluster, std::vector<StagedRecord>& result) {
  std::ranges::sort(cluster, {}, &StagedRecord::order);
  const size_t first_index = result.size();
  RangeSet covered;
  for (const StagedRecord& record : cluster | std::views::reverse) {
    const auto append_part = [&](ByteRange range) {
      if (range.is_empty()) return;
      StagedRecord& part = result.emplace_back(record);
      part.bytes += range.offset - record.offset;
      part.offset = range.offset;
      part.length = range.end - range.offset;
    };
    const RangeSet hidden = covered.intersect(record.get_range());
    uint64_t offset = record.offset;
    for (const ByteRange range : hidden.get_ranges()) {
      append_part({std::exchange(offset, range.end), range.offset});
    }
    append_part({offset, record.get_range().end});
    covered.add_range(record.get_range());
  }
  std::ranges::sort(std::span(result).subspan(first_index), {}, &StagedRecord::offset);
}

}  // namespace

void resolve_overlaps(std::vector<StagedRecord>& records) {
  if (!std::ranges::is_sorted(records, {}, &StagedRecord::offset)) {
    std::ranges::sort(records, {}, &StagedRecord::offset);
  }
  const auto overlaps = [](const StagedRecord& first, const StagedRecord& second) {
    return second.offset < first.get_range().end;
  };
  if (std::ranges::adjacent_find(records, overlaps) == records.end()) return;
  std::vector<StagedRecord> result;
  for (std::span rest(records); !rest.empty();) {
    size_t count = 1;
    for (uint64_t end = rest[0].get_range().end; count < rest.size() && rest[count].offset < end;) {
      end = std::max(end, rest[count++].get_range().end);
    }
    if (count == 1) {
      result.push_back(rest[0]);
    } else {
      append_visible_parts(rest.first(count), result);
    }
    rest = rest.subspan(count);
  }
  records = std::move(result);
}

}  // namespace leasefs::client
