#include "protocol/packed_counts.h"

#include <bit>
#include <climits>
#include <cstring>
#include <utility>

#include "common/units.h"

namespace leasefs {
namespace {

constexpr uint32_t kWordBits = 64;
constexpr uint32_t kMaxCountBits = 32;
static_assert(std::endian::native == std::endian::little);

}  // namespace

pb::PackedCounts pack_counts(std::span<const IndexedCount> counts) {
  pb::PackedCounts message;
  uint32_t used_bits = 0;
  for (const IndexedCount& entry : counts) used_bits |= entry.count;
  if (used_bits == 0) return message;
  const uint32_t width = std::bit_ceil<uint32_t>(std::bit_width(used_bits));
  const uint32_t first_index = counts.front().index;
  const uint64_t bit_count = (uint64_t{counts.back().index} - first_index + 1) * width;
  std::string& bytes = *message.mutable_bits();
  bytes.resize(round_up(bit_count, kWordBits) / CHAR_BIT);
  char* const destination = bytes.data();
  uint64_t word = 0;
  uint64_t word_index = 0;
  for (const auto [index, count] : counts) {
    const uint64_t position = uint64_t{index - first_index} * width;
    if (std::exchange(word_index, position / kWordBits) != word_index) word = 0;
    word |= uint64_t{count} << position % kWordBits;
    std::memcpy(destination + word_index * sizeof(word), &word, sizeof(word));
  }
  bytes.resize(round_up(bit_count, CHAR_BIT) / CHAR_BIT);
  message.set_first_index(first_index);
  message.set_bit_width(width);
  return message;
}

Result<std::vector<IndexedCount>> unpack_counts(const pb::PackedCounts& message,
                                                size_t index_limit) {
  const std::string& bytes = message.bits();
  if (bytes.empty()) return {};
  const uint32_t width = message.bit_width();
  const auto make_format_error = [&] {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} bytes of counts with bit_width {} from index {}; expected a width of 1, "
                      "2, 4, 8, 16 or 32, and indexes below {}",
                      bytes.size(), width, message.first_index(), index_limit);
  };
  // The last byte has up to 7 counts of padding.
  if (!std::has_single_bit(width) || width > kMaxCountBits ||
      bytes.size() * CHAR_BIT % width != 0 ||
      message.first_index() + bytes.size() * CHAR_BIT / width >=
          std::min<uint64_t>(index_limit + CHAR_BIT, UINT32_MAX)) {
    return make_format_error();
  }
  std::vector<IndexedCount> counts(bytes.size() * CHAR_BIT / width);
  IndexedCount* end = counts.data();
  const uint64_t mask = (uint64_t{1} << width) - 1;
  const uint32_t counts_per_word = kWordBits / width;
  uint32_t first_word_index = message.first_index();
  for (size_t offset = 0; offset < bytes.size(); offset += sizeof(uint64_t)) {
    uint64_t word = 0;
    std::memcpy(&word, bytes.data() + offset, std::min(sizeof(word), bytes.size() - offset));
    for (uint32_t index = first_word_index; word != 0; word >>= width, ++index) {
      *end = {index, static_cast<uint32_t>(word & mask)};
      end += (word & mask) != 0 ? 1 : 0;
    }
    first_word_index += counts_per_word;
  }
  counts.resize(end - counts.data());
  if (!counts.empty() && counts.back().index >= index_limit) return make_format_error();
  return counts;
}

}  // namespace leasefs
