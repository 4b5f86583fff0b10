#include "protocol/compression/payload_compressor.h"

#include "common/checksum.h"

namespace leasefs {
namespace {

// A selection costs as much as compressing about 16 KiB.
constexpr size_t kBytesPerWidthSelection = 256 * kKiB;

}  // namespace

void PayloadCompressor::append_bytes(std::string_view bytes) {
  while (!bytes.empty()) {
    // Equal sizes leave no short block at the end.
    const size_t block_count = round_up(bytes.size(), max_block_size_) / max_block_size_;
    const std::string_view block =
        bytes.substr(0, round_up(bytes.size(), block_count) / block_count);
    LEASEFS_CHECK(block.size() <= bytes_.size() - stored_size_);
    std::optional<size_t> stored_size = compress_next_block(block);
    was_compressed_ = stored_size.has_value();
    if (!stored_size) stored_size = block.copy(bytes_.data() + stored_size_, block.size());
    finish_block(block.size(), *stored_size);
    bytes.remove_prefix(block.size());
  }
}

std::optional<size_t> PayloadCompressor::compress_next_block(std::string_view block) {
  if (block.size() < kMinCompressedBlockSize) return {};
  if (!was_compressed_ && !is_likely_compressible(block)) return {};
  if (bytes_since_selection_ >= kBytesPerWidthSelection) {
    width_ = select_value_width(block);
    bytes_since_selection_ = 0;
  }
  bytes_since_selection_ += block.size();
  return compress_block(block, width_, bytes_.data() + stored_size_);
}

void PayloadCompressor::append_stored_block(std::string_view stored, size_t original_size) {
  LEASEFS_CHECK(stored.size() <= bytes_.size() - stored_size_);
  finish_block(original_size, stored.copy(bytes_.data() + stored_size_, stored.size()));
}

void PayloadCompressor::finish_block(size_t original_size, size_t stored_size) {
  blocks_.append_block(original_size, stored_size);
  stored_size_ += stored_size;
}

CompressedPayload PayloadCompressor::take_payload() {
  if (stored_size_ == bytes_.size()) blocks_ = {};
  bytes_.resize(stored_size_);
  return {bytes_, std::move(blocks_), compute_chunk_checksums({bytes_})};
}

Result<Buffer> decompress_payload(std::string_view stored, const BlockTable& blocks) {
  Buffer output = Buffer::allocate(blocks.get_original_size(stored.size()));
  for (size_t index = 0; index < blocks.get_block_count(); ++index) {
    const PayloadBlock block = blocks.get_block(index);
    const std::string_view source = stored.substr(block.stored_offset, block.stored_size);
    char* target = output.data() + block.original_offset;
    if (block.is_compressed()) {
      RETURN_IF_ERROR(decompress_block(source, {target, block.original_size}));
    } else {
      source.copy(target, source.size());
    }
  }
  return output;
}

}  // namespace leasefs
