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

}  // namespace

uint64_t compute_range_checksum(ByteRange range) {
  return hash_offset(range.end) - hash_offset(range.offset);
}

}  // namespace leasefs
