#include "protocol/write_pattern.h"

#include <algorithm>
#include <numeric>

namespace leasefs {
namespace {

constexpr int kMaxOverlapStepCount = 256;

uint64_t get_block_start(const WritePattern& pattern, uint64_t offset) {
  return offset - (offset - pattern.origin) % pattern.period;
}

// Returns the distance after which both patterns repeat, or kMaxFileSize if that is less.
uint64_t compute_common_period(const WritePattern& first, const WritePattern& second) {
  if (first.period == second.period) return first.period;
  const uint64_t factor = first.period / std::gcd(first.period, second.period);
  return factor > kMaxFileSize / second.period ? kMaxFileSize : factor * second.period;
}

// `first_offset` and `second_offset` lie in rows of their patterns. If the rows of those two blocks
// interleave without overlap, returns the end of the block that ends first; else 0.
uint64_t skip_interleaved_rows(const WritePattern& first, uint64_t first_offset,
                               const WritePattern& second, uint64_t second_offset) {
  const uint64_t stride = first.row_stride;
  if (stride != second.row_stride) return 0;
  const uint64_t first_start = get_block_start(first, first_offset);
  const uint64_t second_start = get_block_start(second, second_offset);
  const uint64_t distance = (second_start % stride + stride - first_start % stride) % stride;
  if (distance < first.row_length || distance + second.row_length > stride) return 0;
  return std::min(first_start + first.get_block_length(), second_start + second.get_block_length());
}

}  // namespace

ByteRange WritePattern::find_next_range(uint64_t offset) const {
  offset = std::max(offset, window.offset);
  if (offset >= window.end) return {};
  const uint64_t block_start = get_block_start(*this, offset);
  uint64_t row_index = (offset - block_start) / row_stride;
  if ((offset - block_start) % row_stride >= row_length) ++row_index;
  const uint64_t row_start =
      block_start + (row_index < row_count ? row_index * row_stride : period);
  return ByteRange{row_start, row_start + row_length}.intersect({offset, window.end});
}

bool WritePattern::contains(ByteRange range) const {
  return find_next_range(range.offset).intersect(range) == range;
}

bool WritePattern::has_same_rows(const WritePattern& other) const {
  return origin == other.origin && row_length == other.row_length &&
         row_stride == other.row_stride && row_count == other.row_count && period == other.period;
}

std::optional<uint64_t> find_first_overlap(const WritePattern& first, const WritePattern& second) {
  const ByteRange window = first.window.intersect(second.window);
  if (window.is_empty()) return std::nullopt;
  const uint64_t end = std::min(window.end, window.offset + compute_common_period(first, second));
  uint64_t offset = window.offset;
  for (int step_count = 0; offset < end; ++step_count) {
    if (step_count == kMaxOverlapStepCount) return offset;
    const ByteRange first_range = first.find_next_range(offset);
    if (first_range.is_empty()) break;
    const ByteRange second_range = second.find_next_range(first_range.offset);
    if (second_range.is_empty()) break;
    if (second_range.offset < first_range.end) return second_range.offset;
    offset = std::max(second_range.offset, skip_interleaved_rows(first, first_range.offset, second,
                                                                 second_range.offset));
  }
  return std::nullopt;
}

pb::WritePattern encode_pattern(const WritePattern& pattern) {
  pb::WritePattern message;
  message.set_origin(pattern.origin);
  message.set_row_length(pattern.row_length);
  message.set_row_stride(pattern.row_stride);
  message.set_row_count(pattern.row_count);
  message.set_period(pattern.period);
  *message.mutable_window() = encode_range(pattern.window);
  return message;
}

Result<WritePattern> decode_pattern(const pb::WritePattern& message) {
  const WritePattern pattern{message.origin(),     message.row_length(),
                             message.row_stride(), message.row_count(),
                             message.period(),     decode_range(message.window())};
  if (pattern.row_length == 0 || pattern.row_count == 0 ||
      pattern.row_stride < pattern.row_length || pattern.period < pattern.row_stride ||
      pattern.period > kMaxFileSize ||
      pattern.row_count - 1 > (pattern.period - pattern.row_length) / pattern.row_stride ||
      pattern.window.is_empty() || pattern.origin > pattern.window.offset) {
    return make_error(ErrorCode::kInvalidArgument,
                      "invalid write pattern: origin {}, row_length {}, row_stride {}, row_count "
                      "{}, period {}, window [{}, {})",
                      pattern.origin, pattern.row_length, pattern.row_stride, pattern.row_count,
                      pattern.period, pattern.window.offset, pattern.window.end);
  }
  return pattern;
}

}  // namespace leasefs
