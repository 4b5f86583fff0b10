// Lossless compression of one self-describing block. docs/design/formats.md has its byte layout.
// All functions are thread-safe.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "common/result.h"
#include "common/units.h"

namespace leasefs {

// The limits of a compressed block's original size.
inline constexpr size_t kMinCompressedBlockSize = 64;
inline constexpr size_t kMaxCompressedBlockSize = 64 * kKiB;

// The width of the values that a block is presumed to hold. For 4 and 8, byte `i` of each value
// goes to plane `i`, as its difference from the previous value's. A wrong alignment or another
// byte order only permutes the planes.
enum class ValueWidth : uint8_t { kBytes = 1, kFour = 4, kEight = 8 };

// Returns false if small samples of `bytes` resemble random data. Takes about 1% of a copy's time.
bool is_likely_compressible(std::string_view bytes);

// Returns the width with which a sample of `block` compresses best.
ValueWidth select_value_width(std::string_view block);

// Writes to `output`, which has room for block.size() bytes, and returns the stored size. Returns
// nullopt if the size of `block` is outside the limits or shrinks by less than 1/16.
std::optional<size_t> compress_block(std::string_view block, ValueWidth width, char* output);

// Returns the original size that the header of `stored` states, which is within the limits.
Result<size_t> get_original_size(std::string_view stored);

// Fails with kCorrupt unless `stored` is a block of output.size() original bytes that match its
// checksum. `stored` may be arbitrary. After a failure, the content of `output` is undefined.
Status decompress_block(std::string_view stored, std::span<char> output);

}  // namespace leasefs
