// The bytes that benchmarks write: a pure function of seed, generation, file and offset.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/segments.h"

namespace leasefs::bench {

// Every file is a rotation of one ChaCha20 stream with a prime period, so writes and comparisons
// use the stream in place. A misplaced range goes undetected only if it moved by a multiple of the
// period, which no multiple of a stripe unit or record below 16 million of them is.
class FileContent {
 public:
  static constexpr uint64_t kPeriod = 16'777'259;
  static constexpr uint64_t kMaxRangeLength = 16 * kMiB;

  FileContent(uint64_t seed, uint64_t generation);

  // `range` has at most kMaxRangeLength bytes.
  [[nodiscard]] std::string_view get_bytes(uint64_t file_index, ByteRange range) const;

 private:
  std::vector<char> stream_;  // One period, followed by its first kMaxRangeLength bytes.
};

}  // namespace leasefs::bench
