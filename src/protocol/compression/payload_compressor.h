// Builds and expands payloads that consist of compressed blocks and uncompressed runs.
#pragma once

#include "common/buffer.h"
#include "protocol/compression/block_codec.h"
#include "protocol/compression/block_table.h"

namespace leasefs {

// A small read decompresses one block. See journal/compression.md.
inline constexpr size_t kDefaultCompressedBlockSize = 32 * kKiB;

struct CompressedPayload {
  Buffer bytes;
  BlockTable blocks;                      // Empty if no block is compressed.
  std::vector<uint32_t> chunk_checksums;  // Of `bytes`.
};

class PayloadCompressor {
 public:
  // The appended blocks and bytes must total `original_size`.
  explicit PayloadCompressor(size_t original_size,
                             size_t max_block_size = kDefaultCompressedBlockSize)
      : bytes_(Buffer::allocate(original_size)), max_block_size_(max_block_size) {}

  // Divides `bytes` into new blocks, and compresses those that shrink.
  void append_bytes(std::string_view bytes);
  // `stored` is a compressed block, and is shorter than `original_size`.
  void append_stored_block(std::string_view stored, size_t original_size);
  CompressedPayload take_payload();

 private:
  std::optional<size_t> compress_next_block(std::string_view block);
  void finish_block(size_t original_size, size_t stored_size);

  Buffer bytes_;
  size_t max_block_size_;
  size_t stored_size_ = 0;
  BlockTable blocks_;
  ValueWidth width_ = ValueWidth::kFour;
  size_t bytes_since_selection_ = SIZE_MAX;
  bool was_compressed_ = false;  // The previous block.
};

// `blocks` is not empty and describes `stored`. Fails with kCorrupt.
Result<Buffer> decompress_payload(std::string_view stored, const BlockTable& blocks);

}  // namespace leasefs
