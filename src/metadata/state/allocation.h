// How much of a file is data, as far as its commits tell. See journal/holes.md.
#pragma once

#include <absl/numeric/int128.h>

#include <algorithm>
#include <cstdint>

namespace leasefs::metadata {

// The metadata server knows no extents, so it presumes that each written byte fills a hole, and
// that a truncate removes holes first. Zeros describe a dense, uncompressed file.
struct Allocation {
  uint64_t hole_bytes = 0;   // A lower bound.
  uint64_t saved_bytes = 0;  // By compression; an estimate.
  // Committed beyond the size, by a client that has understated it. They imply hole_bytes == 0.
  uint64_t excess_bytes = 0;

  bool operator==(const Allocation&) const = default;
  // Estimates what one mirror of a file of `size` bytes stores.
  [[nodiscard]] uint64_t get_stored_bytes(uint64_t size) const {
    const uint64_t data_bytes = size - std::min(hole_bytes, size);
    return data_bytes - std::min(saved_bytes, data_bytes);
  }

  // The file goes from `old_size` to `new_size` bytes, and gains `written_bytes` of data.
  void record_change(uint64_t old_size, uint64_t new_size, uint64_t written_bytes = 0,
                     uint64_t compressed_bytes = 0) {
    const absl::uint128 total_bytes =
        absl::uint128(old_size - std::min(hole_bytes, old_size)) + excess_bytes + written_bytes;
    const absl::uint128 total_saved_bytes =
        std::min(total_bytes, absl::uint128(saved_bytes) +
                                  (written_bytes - std::min(compressed_bytes, written_bytes)));
    const auto data_bytes = static_cast<uint64_t>(std::min<absl::uint128>(total_bytes, new_size));
    hole_bytes = new_size - data_bytes;
    excess_bytes =
        new_size < old_size ? 0 : excess_bytes - std::min(excess_bytes, new_size - old_size);
    saved_bytes =
        data_bytes == 0 ? 0 : static_cast<uint64_t>(total_saved_bytes * data_bytes / total_bytes);
  }
  // The file has `byte_count` more bytes of data than its commits have reported.
  void add_unreported_bytes(uint64_t byte_count) {
    const uint64_t filled_bytes = std::min(hole_bytes, byte_count);
    hole_bytes -= filled_bytes;
    excess_bytes += byte_count - filled_bytes;
  }
};

}  // namespace leasefs::metadata
