#include "protocol/lost_writes.h"

#include <sodium.h>

#include <array>
#include <bit>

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

}  // namespace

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
