// How the original bytes of a payload map to its stored bytes.
#pragma once

#include <vector>

#include "common/result.h"
#include "protocol/data.pb.h"

namespace leasefs {

// A compressed block, or a run of bytes that are stored unchanged. Offsets are within the payload.
struct PayloadBlock {
  uint32_t original_offset = 0;
  uint32_t original_size = 0;
  uint32_t stored_offset = 0;
  uint32_t stored_size = 0;

  [[nodiscard]] bool is_compressed() const { return stored_size < original_size; }
  [[nodiscard]] uint32_t get_original_end() const { return original_offset + original_size; }
};

// Empty for a payload that is stored unchanged.
class BlockTable {
 public:
  // Checks the limits, and that the blocks total `stored_size` bytes. Fails with kInvalidArgument.
  static Result<BlockTable> decode(const pb::BlockTable& message, size_t stored_size);
  // Sets the field `blocks` of `message`, unless the table is empty.
  template <typename Message>
  void store_in(Message& message) const {
    if (!is_empty()) *message.mutable_blocks() = encode();
  }

  // Merges consecutive uncompressed runs.
  void append_block(uint32_t original_size, uint32_t stored_size);

  [[nodiscard]] bool is_empty() const { return ends_.empty(); }
  [[nodiscard]] size_t get_block_count() const { return ends_.size(); }
  [[nodiscard]] PayloadBlock get_block(size_t index) const;
  // Returns the index of the block that contains `original_offset`.
  [[nodiscard]] size_t find_block(uint32_t original_offset) const;
  // Of a payload of `stored_size` bytes that has this table.
  [[nodiscard]] size_t get_original_size(size_t stored_size) const {
    return is_empty() ? stored_size : ends_.back().original;
  }

 private:
  struct BlockEnd {
    uint32_t original = 0;
    uint32_t stored = 0;
  };

  [[nodiscard]] pb::BlockTable encode() const;

  std::vector<BlockEnd> ends_;
};

}  // namespace leasefs
