// Converts a batch between its original and its compressed form.
#pragma once

#include "protocol/compression/payload_compressor.h"

namespace leasefs {

struct EncodedBatch {
  pb::Batch descriptor;
  BufferList payload;
};

// `batch` must be valid and uncompressed. It stays unchanged if no block shrinks.
void compress_encoded_batch(EncodedBatch& batch, uint32_t stripe_unit,
                            size_t max_block_size = kDefaultCompressedBlockSize);

// Leaves an uncompressed `batch` unchanged. Fails as decode_batch() and decompress_block() do.
Status decompress_encoded_batch(EncodedBatch& batch);

}  // namespace leasefs
