#include "bench/file_content.h"

#include <sodium.h>

#include <algorithm>
#include <array>

namespace leasefs::bench {
namespace {

// The period divided by the golden ratio, which spreads the rotations of any number of files.
constexpr uint64_t kFileRotation = 10'368'917;

}  // namespace

FileContent::FileContent(uint64_t seed, uint64_t generation) : stream_(kPeriod + kMaxRangeLength) {
  LEASEFS_CHECK(sodium_init() >= 0);
  const std::array<uint64_t, randombytes_SEEDBYTES / sizeof(uint64_t)> key{seed, generation};
  randombytes_buf_deterministic(stream_.data(), kPeriod,
                                reinterpret_cast<const unsigned char*>(key.data()));
  std::copy_n(stream_.begin(), kMaxRangeLength, stream_.begin() + kPeriod);
}

std::string_view FileContent::get_bytes(uint64_t file_index, ByteRange range) const {
  const uint64_t length = range.end - range.offset;
  LEASEFS_CHECK(length <= kMaxRangeLength);
  return {&stream_[(range.offset + file_index % kPeriod * kFileRotation) % kPeriod], length};
}

}  // namespace leasefs::bench
