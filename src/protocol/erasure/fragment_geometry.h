// How the stored bytes of a batch are divided among the shards. See journal/fragment-format.md.
#pragma once

#include <algorithm>

#include "common/checksum.h"
#include "common/units.h"
#include "protocol/data.pb.h"
#include "protocol/redundancy_scheme.h"
#include "protocol/segments.h"

namespace leasefs {

// So a cell keeps the checksum that it has in the batch.
inline constexpr uint32_t kCellSize = kChecksumChunkSize;
// The cells of the last row start at multiples of the size of a vector register.
inline constexpr uint32_t kCellAlignment = 64;

// The payload of a shard that has no bytes of a batch.
inline constexpr std::string_view kEmptyFragmentPayload{"\0", 1};

// Bit `i` stands for the shard with index `i`.
using ShardMask = uint64_t;
static_assert(kMaxShardCount < 64);

constexpr ShardMask get_shard_bit(uint32_t shard_index) {
  return ShardMask{1} << shard_index;
}

// The batch is cut into *cells*, which go to the data shards in turn. A *row* has one cell of each
// shard, and is encoded on its own. The last row has smaller cells, so that all shards get equal
// shares. Its last data cells may be shorter than the first, or empty, and count as padded with
// zeros; the parity cells are as long as the first. A batch of at most kCellSize bytes is one cell,
// so it is stored, in effect, as parity_shard_count + 1 mirrors. A shard's *fragment* is the
// concatenation of its cells, or kEmptyFragmentPayload.
struct FragmentGeometry {
  RedundancyScheme scheme;
  uint32_t batch_size = 0;  // As stored, that is after compression.

  // Does not check the values.
  static FragmentGeometry from_message(const pb::Fragment& message) {
    return {{message.data_shard_count(), message.parity_shard_count()}, message.batch_size()};
  }
  // Leaves the row checksums empty.
  [[nodiscard]] pb::Fragment encode(uint32_t shard_index) const {
    pb::Fragment message;
    message.set_data_shard_count(scheme.data_shard_count);
    message.set_parity_shard_count(scheme.parity_shard_count);
    message.set_shard_index(shard_index);
    message.set_batch_size(batch_size);
    return message;
  }

  [[nodiscard]] uint32_t get_row_size() const { return scheme.data_shard_count * kCellSize; }
  [[nodiscard]] uint32_t get_row_count() const { return find_rows({0, batch_size}).end; }
  // Returns the rows that hold the bytes `range` of the batch, which must not be empty.
  [[nodiscard]] ByteRange find_rows(ByteRange range) const {
    return {range.offset / get_row_size(), (range.end - 1) / get_row_size() + 1};
  }
  // The distance between the data cells of `row` in the batch.
  [[nodiscard]] uint32_t get_cell_stride(uint32_t row) const {
    const uint32_t remainder = batch_size - row * get_row_size();
    if (remainder >= get_row_size() || batch_size <= kCellSize) return kCellSize;
    return round_up(remainder, uint64_t{scheme.data_shard_count} * kCellAlignment) /
           scheme.data_shard_count;
  }
  [[nodiscard]] uint32_t get_cell_size(uint32_t shard_index, uint32_t row) const {
    const uint32_t stride = get_cell_stride(row);
    const uint32_t offset =
        row * get_row_size() + (shard_index < scheme.data_shard_count ? shard_index * stride : 0);
    return offset < batch_size ? std::min(batch_size - offset, stride) : 0;
  }
  // Returns the total size of a shard's cells in `rows`, which must not be empty.
  [[nodiscard]] uint32_t sum_cell_sizes(uint32_t shard_index, ByteRange rows) const {
    return (rows.end - rows.offset - 1) * kCellSize + get_cell_size(shard_index, rows.end - 1);
  }
  [[nodiscard]] uint32_t get_fragment_size(uint32_t shard_index) const {
    return std::max(sum_cell_sizes(shard_index, {0, get_row_count()}), 1U);
  }

  bool operator==(const FragmentGeometry&) const = default;
};

}  // namespace leasefs
