#include "protocol/compression/block_table.h"

#include <algorithm>

#include "protocol/compression/block_codec.h"
#include "protocol/limits.h"

namespace leasefs {

Result<BlockTable> BlockTable::decode(const pb::BlockTable& message, size_t stored_size) {
  const int block_count = message.original_sizes_size();
  if (block_count != message.stored_sizes_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed block table: {} original_sizes and {} stored_sizes", block_count,
                      message.stored_sizes_size());
  }
  BlockTable table;
  uint64_t original_end = 0;
  for (int index = 0; index < block_count; ++index) {
    const PayloadBlock block{.original_size = message.original_sizes(index),
                             .stored_size = message.stored_sizes(index)};
    original_end += block.original_size;
    if (block.stored_size == 0 || block.stored_size > block.original_size ||
        original_end > kMaxTransferSize ||
        (block.is_compressed() && (block.original_size < kMinCompressedBlockSize ||
                                   block.original_size > kMaxCompressedBlockSize))) {
      return make_error(ErrorCode::kInvalidArgument,
                        "malformed block table: block {} has original_size={} and stored_size={}, "
                        "and ends at {} (limit {})",
                        index, block.original_size, block.stored_size, original_end,
                        kMaxTransferSize);
    }
    table.append_block(block.original_size, block.stored_size);
  }
  if (!table.is_empty() && table.ends_.back().stored != stored_size) {
    return make_error(ErrorCode::kInvalidArgument,
                      "malformed block table: blocks total {} bytes, payload_size={}",
                      table.ends_.back().stored, stored_size);
  }
  table.ends_.shrink_to_fit();
  return table;
}

pb::BlockTable BlockTable::encode() const {
  pb::BlockTable message;
  for (size_t index = 0; index < ends_.size(); ++index) {
    const PayloadBlock block = get_block(index);
    message.add_original_sizes(block.original_size);
    message.add_stored_sizes(block.stored_size);
  }
  return message;
}

void BlockTable::append_block(uint32_t original_size, uint32_t stored_size) {
  const BlockEnd start = is_empty() ? BlockEnd() : ends_.back();
  if (stored_size == original_size && !is_empty() && !get_block(ends_.size() - 1).is_compressed()) {
    ends_.pop_back();
  }
  ends_.push_back({start.original + original_size, start.stored + stored_size});
}

PayloadBlock BlockTable::get_block(size_t index) const {
  const BlockEnd start = index == 0 ? BlockEnd() : ends_[index - 1];
  const BlockEnd end = ends_[index];
  return {start.original, end.original - start.original, start.stored, end.stored - start.stored};
}

size_t BlockTable::find_block(uint32_t original_offset) const {
  return std::ranges::upper_bound(ends_, original_offset, {}, &BlockEnd::original) - ends_.begin();
}

}  // namespace leasefs
