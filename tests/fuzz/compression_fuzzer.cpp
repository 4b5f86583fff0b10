// Any block, block table or piece map gives an error or bytes of the stated size, and a block that
// was changed after its compression never gives other bytes than the original ones.
#include <fuzzer/FuzzedDataProvider.h>

#include "protocol/compression/piece_map.h"

namespace leasefs {
namespace {

constexpr size_t kMaxOriginalSize = 4 * kMaxCompressedBlockSize;

// Raw bytes almost never have a valid checksum, so the input drives the encoder.
std::string consume_block(FuzzedDataProvider& input) {
  const std::string pattern = input.ConsumeRandomLengthString(200) + "x";
  std::string original(input.ConsumeIntegralInRange<size_t>(0, 3000), 0);
  for (size_t index = 0; index < original.size(); ++index) {
    original[index] = static_cast<char>(pattern[index % pattern.size()] + index / 500);
  }
  const auto width =
      input.PickValueInArray({ValueWidth::kBytes, ValueWidth::kFour, ValueWidth::kEight});
  std::vector<char> buffer(original.size());
  const std::optional<size_t> size = compress_block(original, width, buffer.data());
  if (!size) return original;
  std::vector<char> stored(buffer.begin(), buffer.begin() + static_cast<ptrdiff_t>(*size));
  const int change_count = input.ConsumeIntegralInRange(0, 3);
  for (int count = 0; count < change_count; ++count) {
    stored[input.ConsumeIntegralInRange<size_t>(0, *size - 1)] = input.ConsumeIntegral<char>();
  }
  const Status status = decompress_block({stored.data(), stored.size()}, buffer);
  LEASEFS_CHECK(status ? std::ranges::equal(buffer, original) : change_count > 0);
  return {stored.begin(), stored.end()};
}

void check_piece_map(const pb::PieceMap& map, std::string_view payload) {
  uint64_t size = 0;
  for (const uint32_t length : map.lengths()) size += length;
  size = std::clamp<uint64_t>(size, 1, kMaxOriginalSize);
  const Result<Buffer> expanded = expand_pieces(map, payload, size);
  const Result<CompressedPayload> repacked = repack_pieces(map, payload, size);
  if (!expanded) return;
  LEASEFS_CHECK(expanded->size() == size && repacked);
  pb::Batch message;
  repacked->blocks.store_in(message);
  const BlockTable blocks = BlockTable::decode(message.blocks(), repacked->bytes.size()).value();
  const Buffer restored = blocks.is_empty()
                              ? repacked->bytes
                              : decompress_payload(repacked->bytes.get_view(), blocks).value();
  LEASEFS_CHECK(restored.get_view() == expanded->get_view());
}

void check_generated_framing(FuzzedDataProvider input) {
  pb::PieceMap map;
  pb::BlockTable table;
  std::string payload;
  while (input.remaining_bytes() > 0 && map.lengths_size() < 16) {
    const int number = input.ConsumeIntegralInRange(0, map.stored_sizes_size() + 1);
    uint32_t length = input.ConsumeIntegralInRange<uint32_t>(0, 3000);
    if (number == 0 || number > map.stored_sizes_size()) {
      const std::string bytes = consume_block(input);
      const size_t original_size =
          number == 0 ? bytes.size() : get_original_size(bytes).value_or(length);
      if (number == 0 || input.ConsumeBool()) length = original_size;
      if (number > 0) map.add_stored_sizes(bytes.size());
      table.add_original_sizes(original_size);
      table.add_stored_sizes(bytes.size());
      payload += bytes;
    }
    map.add_lengths(length);
    map.add_block_numbers(number);
    map.add_offsets(input.ConsumeBool() ? input.ConsumeIntegral<uint16_t>() : 0);
  }
  check_piece_map(map, payload);
  if (const auto blocks = BlockTable::decode(table, payload.size());
      blocks && !blocks->is_empty()) {
    std::ignore = decompress_payload(payload, *blocks);
  }
}

void check_raw_framing(std::string_view bytes) {
  if (const Result<size_t> size = get_original_size(bytes)) {
    std::vector<char> output(*size);
    std::ignore = decompress_block(bytes, output);
  }
  const std::string message(bytes.substr(0, bytes.size() / 2));
  const std::string_view payload = bytes.substr(message.size());
  if (pb::PieceMap map; map.ParseFromString(message)) check_piece_map(map, payload);
  if (pb::BlockTable table; table.ParseFromString(message)) {
    const auto blocks = BlockTable::decode(table, payload.size());
    if (blocks && !blocks->is_empty()) std::ignore = decompress_payload(payload, *blocks);
  }
}

}  // namespace
}  // namespace leasefs

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  leasefs::check_raw_framing({reinterpret_cast<const char*>(data), size});
  leasefs::check_generated_framing(FuzzedDataProvider(data, size));
  return 0;
}
