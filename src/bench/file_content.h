// The bytes that benchmarks write: a pure function of seed, generation, file and offset.
#pragma once

#include <memory>
#include <string>
#include <string_view>

#include "protocol/segments.h"

namespace leasefs::bench {

// Every file is a rotation of one ChaCha20 stream with a prime period, so writes and comparisons
// use the stream in place. A misplaced range goes undetected only if it moved by a multiple of the
// period, which no multiple of a stripe unit or record below 16 million of them is.
// With a data file, the stream is that file instead, rotated by multiples of 8 bytes.
class FileContent {
 public:
  static constexpr uint64_t kPeriod = 16'777'259;
  static constexpr uint64_t kMaxRangeLength = 16 * kMiB;

  // One period, followed by its repetition for kMaxRangeLength bytes.
  using Stream = std::shared_ptr<const std::string>;

  // The period of a data file is far above a compressed block, so repetitions gain nothing.
  static Result<Stream> load_data_file(const std::string& path);

  FileContent(uint64_t seed, uint64_t generation, Stream data_file = nullptr);

  // `range` has at most kMaxRangeLength bytes.
  [[nodiscard]] std::string_view get_bytes(uint64_t file_index, ByteRange range) const;

 private:
  Stream stream_;
  uint64_t rotation_ = 0;
  uint64_t file_rotation_;
};

}  // namespace leasefs::bench
