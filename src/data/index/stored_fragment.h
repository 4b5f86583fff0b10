// What a shard knows about its fragment of an erasure-coded batch.
#pragma once

#include <optional>

#include "protocol/batch.h"
#include "protocol/erasure/fragment_geometry.h"
#include "protocol/range_set.h"

namespace leasefs::data {

// Extents refer to the original bytes of the whole batch. The payload is the concatenation of this
// shard's cells of `rows`, or kEmptyFragmentPayload. A row that no visible extent needs is garbage.
// All shards have the same extents, so each frees such rows without asking the others.
struct StoredFragment {
  BatchId batch_id;
  FragmentGeometry geometry;
  uint32_t shard_index = 0;
  BlockTable blocks;                    // Of the whole batch.
  std::vector<uint32_t> row_checksums;  // Likewise.
  RangeSet rows;

  // The result has all rows. `message` must be valid, and `blocks` belong to it.
  static StoredFragment create(BatchId batch_id, const pb::Fragment& message, BlockTable blocks);
  [[nodiscard]] pb::Fragment encode() const;

  [[nodiscard]] uint32_t get_original_size() const {
    return blocks.get_original_size(geometry.batch_size);
  }
  // Returns the rows that a read of the original bytes `range`, which must not be empty, needs.
  [[nodiscard]] ByteRange find_rows(ByteRange range) const;
  // Returns the original bytes whose read needs `row`.
  [[nodiscard]] ByteRange find_original_range(uint32_t row) const;

  [[nodiscard]] uint32_t get_cell_size(uint32_t row) const {
    return geometry.get_cell_size(shard_index, row);
  }
  [[nodiscard]] uint32_t sum_cell_sizes(const RangeSet& selected_rows) const;
  [[nodiscard]] uint32_t get_payload_size() const { return std::max(sum_cell_sizes(rows), 1U); }
  // Returns the offset of the cell of `row` in the payload, or nullopt if it is not stored.
  [[nodiscard]] std::optional<uint32_t> find_cell(uint32_t row) const;
  // True if the cell of `row` has bytes, and they are not stored.
  [[nodiscard]] bool lacks_cell(uint32_t row) const {
    return get_cell_size(row) > 0 && !find_cell(row);
  }
};
using FragmentPointer = std::shared_ptr<const StoredFragment>;

// Invokes `visit` with each row of `rows`, in ascending order.
template <typename Visitor>
void visit_rows(const RangeSet& rows, Visitor visit) {
  for (const ByteRange range : rows.get_ranges()) {
    for (uint32_t row = range.offset; row < range.end; ++row) visit(row);
  }
}

}  // namespace leasefs::data
