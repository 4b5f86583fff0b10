// CRC32C, computed with the processor's vector instructions.
#pragma once

#include <vector>

#include "common/buffer.h"

namespace leasefs {

// File data has one checksum for each chunk of this size; the last chunk may be shorter.
inline constexpr size_t kChecksumChunkSize = 4096;

// Returns the CRC32C of the bytes that gave `previous_crc`, followed by `bytes`.
uint32_t compute_crc32c(std::string_view bytes, uint32_t previous_crc = 0);

// Returns the CRC32C of each chunk of the concatenation of `buffers`.
std::vector<uint32_t> compute_chunk_checksums(const BufferList& buffers);

// Returns true if `checksums` are exactly the chunk checksums of `bytes`.
bool verify_chunk_checksums(std::string_view bytes, std::span<const uint32_t> checksums);

}  // namespace leasefs
