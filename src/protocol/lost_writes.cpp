#include "protocol/lost_writes.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <bit>
#include <span>
#include <tuple>

namespace leasefs {
namespace {

// SipHash-2-4 of the little-endian `offset`, with a key of zeros.
uint64_t hash_offset(uint64_t offset) {
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kKey{};
  const auto input = std::bit_cast<std::array<unsigned char, sizeof(offset)>>(offset);
  std::array<unsigned char, crypto_shorthash_BYTES> output{};
  crypto_shorthash(output.data(), input.data(), input.size(), kKey.data());
  return std::bit_cast<uint64_t>(output);
}

// Invalid rows count as the whole range.
bool has_rows(const pb::LostWrite& write) {
  return write.row_length() > 0 && write.row_length() < write.stride() &&
         write.stride() <= kMaxFileSize;
}

// A total order, so that all metadata servers keep the same writes.
auto get_size_rank(const pb::LostWrite& write) {
  return std::tuple(estimate_byte_count(write), write.range().offset(), write.stamp(),
                    write.range().end(), write.stride(), write.row_length(), write.row_offset());
}

bool is_inside_row(ByteRange range, const pb::LostWrite& write) {
  if (!has_rows(write) || range.offset < std::max(write.range().offset(), write.row_offset()) ||
      range.end > write.range().end()) {
    return false;
  }
  const uint64_t phase = (range.offset - write.row_offset()) % write.stride();
  return phase + (range.end - range.offset) <= write.row_length();
}

bool is_covered(const pb::LostWrite& write, const RangeSet& ranges) {
  const RangeSet overlap = ranges.intersect(decode_range(write.range()));
  uint64_t offset = find_next_row_byte(write, write.range().offset());
  for (const ByteRange range : overlap.get_ranges()) {
    if (range.offset > offset) break;
    offset = find_next_row_byte(write, range.end);
  }
  return offset >= write.range().end();
}

// Moves the nonredundant writes to the front and returns their count, or 0 if that exceeds
// kMaxLostRangeCount.
size_t partition_by_redundancy(std::span<pb::LostWrite> writes) {
  // A write follows those that can make it redundant.
  std::ranges::sort(writes, std::greater(), [](const pb::LostWrite& write) {
    return std::tuple(write.stamp(), get_size_rank(write));
  });
  RangeSet covered_ranges;
  size_t count = 0;
  for (pb::LostWrite& write : writes) {
    const ByteRange range = decode_range(write.range());
    if (is_covered(write, covered_ranges) ||
        std::ranges::any_of(writes.first(count), [&](const pb::LostWrite& other) {
          return is_inside_row(range, other);
        })) {
      continue;
    }
    if (count == kMaxLostRangeCount) return 0;
    if (!has_rows(write)) covered_ranges.add_range(range);
    write.Swap(&writes[count++]);
  }
  return count;
}

}  // namespace

void limit_lost_writes(std::vector<pb::LostWrite>& writes) {
  if (writes.size() <= kMaxLostRangeCount) return;
  const size_t nonredundant_count = partition_by_redundancy(writes);
  std::ranges::sort(std::span(writes).subspan(nonredundant_count), std::greater(), get_size_rank);
  writes.resize(kMaxLostRangeCount);
}

uint64_t find_next_row_byte(const pb::LostWrite& write, uint64_t offset) {
  if (!has_rows(write)) return offset;
  if (offset < write.row_offset()) return write.row_offset();
  const uint64_t phase = (offset - write.row_offset()) % write.stride();
  return phase < write.row_length() ? offset : offset - phase + write.stride();
}

uint64_t estimate_byte_count(const pb::LostWrite& write) {
  const uint64_t length = write.range().end() - write.range().offset();
  if (!has_rows(write)) return length;
  return (length / write.stride() * write.row_length()) +
         std::min(length % write.stride(), write.row_length());
}

uint64_t compute_range_checksum(ByteRange range) {
  return hash_offset(range.end) - hash_offset(range.offset);
}

}  // namespace leasefs
