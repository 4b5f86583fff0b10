#include "data/index/stored_fragment.h"

namespace leasefs::data {

StoredFragment StoredFragment::create(BatchId batch_id, const pb::Fragment& message,
                                      BlockTable blocks) {
  const auto geometry = FragmentGeometry::from_message(message);
  return {.batch_id = batch_id,
          .geometry = geometry,
          .shard_index = message.shard_index(),
          .blocks = std::move(blocks),
          .row_checksums = {message.row_checksums().begin(), message.row_checksums().end()},
          .rows = RangeSet({{0, geometry.get_row_count()}})};
}

pb::Fragment StoredFragment::encode() const {
  pb::Fragment message = geometry.encode(shard_index);
  message.mutable_row_checksums()->Add(row_checksums.begin(), row_checksums.end());
  return message;
}

ByteRange StoredFragment::find_rows(ByteRange range) const {
  if (blocks.is_empty()) return geometry.find_rows(range);
  const PayloadBlock first = blocks.get_block(blocks.find_block(range.offset));
  const PayloadBlock last = blocks.get_block(blocks.find_block(range.end - 1));
  return geometry.find_rows(
      {first.stored_offset + (first.is_compressed() ? 0 : range.offset - first.original_offset),
       last.stored_offset +
           (last.is_compressed() ? last.stored_size : range.end - last.original_offset)});
}

ByteRange StoredFragment::find_original_range(uint32_t row) const {
  const uint64_t start = uint64_t{row} * geometry.get_row_size();
  const ByteRange stored{start,
                         std::min<uint64_t>(start + geometry.get_row_size(), geometry.batch_size)};
  if (blocks.is_empty()) return stored;
  ByteRange original;
  for (size_t index = 0; index < blocks.get_block_count(); ++index) {
    const PayloadBlock block = blocks.get_block(index);
    const ByteRange overlap =
        stored.intersect({block.stored_offset, block.stored_offset + block.stored_size});
    if (overlap.is_empty()) continue;
    const uint64_t shift = block.original_offset - block.stored_offset;
    original = original.get_hull(block.is_compressed()
                                     ? ByteRange{block.original_offset, block.get_original_end()}
                                     : ByteRange{overlap.offset + shift, overlap.end + shift});
  }
  return original;
}

uint32_t StoredFragment::sum_cell_sizes(const RangeSet& selected_rows) const {
  uint32_t size = 0;
  for (const ByteRange range : selected_rows.get_ranges()) {
    size += geometry.sum_cell_sizes(shard_index, range);
  }
  return size;
}

std::optional<uint32_t> StoredFragment::find_cell(uint32_t row) const {
  uint32_t cell_count = 0;
  for (const ByteRange range : rows.get_ranges()) {
    if (row < range.offset) break;
    if (row < range.end) return (cell_count + row - range.offset) * kCellSize;
    cell_count += range.end - range.offset;
  }
  return std::nullopt;
}

}  // namespace leasefs::data
