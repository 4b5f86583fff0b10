#include "protocol/compression/batch_compression.h"

#include "common/checksum.h"
#include "protocol/batch.h"

namespace leasefs {

void compress_encoded_batch(EncodedBatch& batch, uint32_t stripe_unit, size_t max_block_size) {
  const Buffer original = make_contiguous(batch.payload);
  const std::vector<Extent> extents = decode_batch(batch.descriptor, original.size()).value();
  PayloadCompressor compressor(original.size(), max_block_size);
  // A READ usually covers one stripe unit, so a block ends with a unit unless it would be tiny.
  const size_t min_run_size = max_block_size / 4;
  size_t start = 0;
  size_t end = 0;
  for (size_t index = 0; index < extents.size(); ++index) {
    end += extents[index].length;
    if (index + 1 == extents.size() ||
        (end - start >= min_run_size &&
         extents[index].offset / stripe_unit != extents[index + 1].offset / stripe_unit)) {
      compressor.append_bytes(original.get_view().substr(start, end - start));
      start = end;
    }
  }
  const CompressedPayload compressed = compressor.take_payload();
  if (compressed.blocks.is_empty()) return;
  batch = {encode_batch(get_batch_id(batch.descriptor), extents, compressed.chunk_checksums,
                        compressed.blocks),
           {compressed.bytes}};
}

Status decompress_encoded_batch(EncodedBatch& batch) {
  const Buffer stored = make_contiguous(batch.payload);
  ASSIGN_OR_RETURN(const auto extents, decode_batch(batch.descriptor, stored.size()));
  ASSIGN_OR_RETURN(const auto blocks, BlockTable::decode(batch.descriptor.blocks(), stored.size()));
  if (blocks.is_empty()) return {};
  ASSIGN_OR_RETURN(const Buffer original, decompress_payload(stored.get_view(), blocks));
  batch = {
      encode_batch(get_batch_id(batch.descriptor), extents, compute_chunk_checksums({original})),
      {original}};
  return {};
}

}  // namespace leasefs
