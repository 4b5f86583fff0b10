// Decodes a reply whose payload holds stored blocks, of which the receiver may need only parts.
#pragma once

#include "protocol/compression/payload_compressor.h"

namespace leasefs {

// Returns the `original_size` bytes that `map` and `payload` describe. Both may be arbitrary.
// Fails with kCorrupt.
Result<Buffer> expand_pieces(const pb::PieceMap& map, std::string_view payload,
                             size_t original_size);

// Like expand_pieces(), but returns a payload to store. Whole blocks are taken over without
// decompression, and the other bytes are compressed again.
Result<CompressedPayload> repack_pieces(const pb::PieceMap& map, std::string_view payload,
                                        size_t original_size);

}  // namespace leasefs
