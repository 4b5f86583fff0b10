#include "protocol/compression/block_codec.h"

#include <zstd.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <memory>

#include "common/checksum.h"
#include "common/memory_reserve.h"
#include "common/thread_instance.h"

namespace leasefs {
namespace {

// See journal/compression.md for the alternatives.
constexpr int kZstdLevel = 1;
constexpr uint8_t kZstdCodec = 1;
constexpr size_t kMaxPlaneCount = 8;
// A smaller gain does not repay the decompression of a whole block for each small read.
constexpr size_t kOriginalBytesPerSavedByte = 16;

constexpr size_t kProbeSize = 256;
constexpr size_t kProbeInterval = 64 * kKiB;
constexpr size_t kMaxTrialSize = 4 * kKiB;

// Followed by one 16-bit stored size per plane, the planes, and the bytes after the last value.
struct BlockHeader {
  uint32_t checksum;     // Of the original bytes.
  uint16_t last_offset;  // The original size minus 1.
  uint8_t codec;
  uint8_t plane_count;
};
static_assert(sizeof(BlockHeader) == 8);

struct Scratch {
  std::array<char, kMaxCompressedBlockSize> bytes;
};

struct Compressor {
  std::unique_ptr<ZSTD_CCtx, decltype(&ZSTD_freeCCtx)> context{
      allocate_with_reserve(ZSTD_createCCtx), ZSTD_freeCCtx};
};

struct Decompressor {
  std::unique_ptr<ZSTD_DCtx, decltype(&ZSTD_freeDCtx)> context{
      allocate_with_reserve(ZSTD_createDCtx), ZSTD_freeDCtx};
};

char* get_thread_scratch() {
  return get_thread_instance<Scratch>().bytes.data();
}

// Returns nullopt if the frame does not fit into `output`.
std::optional<size_t> compress_frame(std::string_view bytes, std::span<char> output) {
  const auto& context = get_thread_instance<Compressor>().context;
  LEASEFS_CHECK(context != nullptr);
  const size_t size = ZSTD_compressCCtx(context.get(), output.data(), output.size(), bytes.data(),
                                        bytes.size(), kZstdLevel);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  return size;
}

// Accepts exactly one frame of the current zstd format, whose decoder allocates no memory.
bool decompress_frame(std::string_view frame, std::span<char> output) {
  const auto& context = get_thread_instance<Decompressor>().context;
  LEASEFS_CHECK(context != nullptr);
  uint32_t magic = 0;
  frame.copy(reinterpret_cast<char*>(&magic), sizeof(magic));
  return magic == ZSTD_MAGICNUMBER &&
         ZSTD_findFrameCompressedSize(frame.data(), frame.size()) == frame.size() &&
         ZSTD_decompressDCtx(context.get(), output.data(), output.size(), frame.data(),
                             frame.size()) == output.size();
}

// The loops are written so that the compiler vectorizes them.
template <typename Value>
void split_values(const char* __restrict values, size_t value_count, char* __restrict planes) {
  for (size_t plane = 0; plane < sizeof(Value); ++plane)
    planes[plane * value_count] = values[plane];
  for (size_t index = 1; index < value_count; ++index) {
    std::array<Value, 2> pair;
    std::memcpy(pair.data(), values + (index - 1) * sizeof(Value), sizeof(Value));
    std::memcpy(pair.data() + 1, values + index * sizeof(Value), sizeof(Value));
    for (size_t plane = 0; plane < sizeof(Value); ++plane) {
      planes[plane * value_count + index] =
          static_cast<char>((pair[1] >> 8 * plane) - (pair[0] >> 8 * plane));
    }
  }
}

template <typename Value>
void join_values(const char* __restrict planes, size_t value_count, char* __restrict values) {
  for (size_t index = 0; index < value_count; ++index) {
    Value differences = 0;
    for (size_t plane = 0; plane < sizeof(Value); ++plane) {
      differences |= Value{static_cast<uint8_t>(planes[plane * value_count + index])} << 8 * plane;
    }
    std::memcpy(values + index * sizeof(Value), &differences, sizeof(Value));
  }
  using Bytes [[gnu::vector_size(sizeof(Value))]] = uint8_t;
  Bytes sum{};
  for (size_t index = 0; index < value_count; ++index) {
    Bytes differences;
    std::memcpy(&differences, values + index * sizeof(Value), sizeof(Value));
    sum += differences;
    std::memcpy(values + index * sizeof(Value), &sum, sizeof(Value));
  }
}

// Returns the planes of the whole values in `block`, which stay valid until the thread's next call.
std::string_view split_into_planes(std::string_view block, ValueWidth width) {
  if (width == ValueWidth::kBytes) return block;
  const size_t value_count = block.size() / static_cast<size_t>(width);
  char* planes = get_thread_scratch();
  (width == ValueWidth::kFour ? split_values<uint32_t>
                              : split_values<uint64_t>)(block.data(), value_count, planes);
  return {planes, value_count * static_cast<size_t>(width)};
}

// In numbers and text, many bytes are close to the byte 8 positions earlier; in random data, 2.7%.
bool has_similar_bytes(std::string_view probe) {
  constexpr size_t kDistance = 8;
  constexpr uint8_t kMaxDifference = 3;
  constexpr size_t kBytesPerSimilarByte = 11;
  uint32_t similar_count = 0;
  for (size_t index = kDistance; index < probe.size(); ++index) {
    const auto difference =
        static_cast<uint8_t>(probe[index] - probe[index - kDistance] + kMaxDifference);
    similar_count += difference <= 2 * kMaxDifference ? 1 : 0;
  }
  return similar_count * kBytesPerSimilarByte > probe.size();
}

std::string_view get_middle(std::string_view bytes, size_t max_size) {
  return bytes.substr((bytes.size() - std::min(bytes.size(), max_size)) / 2, max_size);
}

Result<BlockHeader> read_block_header(std::string_view stored) {
  BlockHeader header{};
  stored.copy(reinterpret_cast<char*>(&header), sizeof(header));
  const size_t plane_count = header.plane_count;
  if (header.codec != kZstdCodec || (plane_count != 1 && plane_count != 4 && plane_count != 8) ||
      header.last_offset + 1U < kMinCompressedBlockSize ||
      stored.size() < sizeof(header) + plane_count * sizeof(uint16_t)) {
    return make_error(ErrorCode::kCorrupt,
                      "malformed compressed block: stored_size={}, original_size={}, codec={}, "
                      "plane_count={}",
                      stored.size(), header.last_offset + 1, header.codec, plane_count);
  }
  return header;
}

}  // namespace

bool is_likely_compressible(std::string_view bytes) {
  for (size_t offset = 0; offset < bytes.size(); offset += kProbeInterval) {
    if (has_similar_bytes(get_middle(bytes.substr(offset, kProbeInterval), kProbeSize)))
      return true;
  }
  return false;
}

ValueWidth select_value_width(std::string_view block) {
  const std::string_view sample = get_middle(block, kMaxTrialSize);
  std::array<char, kMaxTrialSize> output;
  ValueWidth best_width = ValueWidth::kFour;
  size_t best_size = SIZE_MAX;
  for (const ValueWidth width : {ValueWidth::kFour, ValueWidth::kEight, ValueWidth::kBytes}) {
    if (sample.size() < static_cast<size_t>(width)) continue;
    const size_t size = compress_frame(split_into_planes(sample, width), output).value_or(SIZE_MAX);
    if (size < best_size) std::tie(best_width, best_size) = std::pair(width, size);
  }
  return best_width;
}

std::optional<size_t> compress_block(std::string_view block, ValueWidth width, char* output) {
  if (block.size() < kMinCompressedBlockSize || block.size() > kMaxCompressedBlockSize) return {};
  const auto plane_count = static_cast<uint8_t>(width);
  const std::string_view planes = split_into_planes(block, width);
  const std::string_view tail = block.substr(planes.size());
  const size_t plane_size = planes.size() / plane_count;
  const size_t max_end = block.size() - block.size() / kOriginalBytesPerSavedByte - tail.size();
  std::array<uint16_t, kMaxPlaneCount> stored_sizes{};
  size_t end = sizeof(BlockHeader) + plane_count * sizeof(uint16_t);
  for (size_t index = 0; index < plane_count; ++index) {
    const std::string_view plane = planes.substr(index * plane_size, plane_size);
    std::optional<size_t> size =
        compress_frame(plane, {output + end, std::min(plane_size - 1, max_end - end)});
    if (!size && plane_size > max_end - end) return {};
    if (!size) size = plane.copy(output + end, plane_size);
    stored_sizes[index] = *size;
    end += *size;
  }
  const BlockHeader header{compute_crc32c(block), static_cast<uint16_t>(block.size() - 1),
                           kZstdCodec, plane_count};
  std::memcpy(output, &header, sizeof(header));
  std::memcpy(output + sizeof(header), stored_sizes.data(), plane_count * sizeof(uint16_t));
  return end + tail.copy(output + end, tail.size());
}

Result<size_t> get_original_size(std::string_view stored) {
  ASSIGN_OR_RETURN(const BlockHeader header, read_block_header(stored));
  return size_t{header.last_offset} + 1;
}

Status decompress_block(std::string_view stored, std::span<char> output) {
  ASSIGN_OR_RETURN(const BlockHeader header, read_block_header(stored));
  const auto make_block_error = [&](std::string_view problem) {
    return make_error(ErrorCode::kCorrupt, "a compressed block of {} original bytes has {}",
                      output.size(), problem);
  };
  if (header.last_offset + 1U != output.size())
    return make_block_error("another size in its header");
  const size_t plane_count = header.plane_count;
  const size_t plane_size = output.size() / plane_count;
  std::array<uint16_t, kMaxPlaneCount> stored_sizes{};
  stored.remove_prefix(sizeof(header));
  stored.remove_prefix(
      stored.copy(reinterpret_cast<char*>(stored_sizes.data()), plane_count * sizeof(uint16_t)));
  char* planes = plane_count == 1 ? output.data() : get_thread_scratch();
  for (size_t index = 0; index < plane_count; ++index) {
    const size_t size = stored_sizes[index];
    const std::span plane(planes + index * plane_size, plane_size);
    if (size > stored.size()) return make_block_error("a truncated plane");
    if (size == plane_size) {
      stored.copy(plane.data(), size);
    } else if (!decompress_frame(stored.substr(0, size), plane)) {
      return make_block_error("an invalid zstd frame");
    }
    stored.remove_prefix(size);
  }
  if (stored.size() != output.size() % plane_count) return make_block_error("an invalid tail");
  if (plane_count == sizeof(uint32_t)) join_values<uint32_t>(planes, plane_size, output.data());
  if (plane_count == sizeof(uint64_t)) join_values<uint64_t>(planes, plane_size, output.data());
  stored.copy(output.data() + plane_count * plane_size, stored.size());
  if (compute_crc32c({output.data(), output.size()}) == header.checksum) return {};
  return make_block_error("a checksum mismatch");
}

}  // namespace leasefs
