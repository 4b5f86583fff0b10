// Compressed blocks, payloads and piece maps, with valid and with malformed input.
#include <gtest/gtest.h>

#include "common/checksum.h"
#include "protocol/batch.h"
#include "protocol/compression/batch_compression.h"
#include "protocol/compression/piece_map.h"
#include "unit/data/test_data.h"

namespace leasefs {
namespace {

using data::generate_bytes;
using data::generate_field;
using data::get_error_code;
using data::get_value;

CompressedPayload compress_bytes(std::string_view bytes) {
  PayloadCompressor compressor(bytes.size());
  compressor.append_bytes(bytes);
  return compressor.take_payload();
}

std::string expand_payload(const CompressedPayload& payload) {
  if (payload.blocks.is_empty()) return std::string(payload.bytes.get_view());
  return std::string(
      get_value(decompress_payload(payload.bytes.get_view(), payload.blocks)).get_view());
}

std::string compress_one_block(std::string_view block, ValueWidth width) {
  std::string stored(block.size(), 0);
  stored.resize(compress_block(block, width, stored.data()).value());
  return stored;
}

template <typename Value>
void expect_same_ratio_in_any_order_and_alignment() {
  const std::string field = generate_field<Value>(kMiB, 1);
  const size_t aligned_size = compress_bytes(field).bytes.size();
  EXPECT_LT(aligned_size, kMiB * 2 / 3);
  for (const bool is_big_endian : {false, true}) {
    std::string bytes = field;
    for (auto value = bytes.begin(); is_big_endian && value != bytes.end();
         value += sizeof(Value)) {
      std::reverse(value, value + sizeof(Value));
    }
    for (size_t shift = 0; shift < sizeof(Value); ++shift) {
      const CompressedPayload payload = compress_bytes(std::string_view(bytes).substr(shift));
      EXPECT_TRUE(expand_payload(payload) == bytes.substr(shift));
      EXPECT_NEAR(payload.bytes.size(), aligned_size, aligned_size * 0.02);
    }
  }
}

TEST(CompressionTest, RatioDependsOnNeitherByteOrderNorAlignment) {
  expect_same_ratio_in_any_order_and_alignment<float>();
  expect_same_ratio_in_any_order_and_alignment<double>();
}

TEST(CompressionTest, EverySizeRoundTripsWithEveryWidth) {
  const std::string zeros(kMaxCompressedBlockSize + 1, 0);
  const std::string field = generate_field(zeros.size(), 1);
  std::string stored(zeros.size(), 0);
  for (const ValueWidth width : {ValueWidth::kBytes, ValueWidth::kFour, ValueWidth::kEight}) {
    for (size_t size = 0; size <= zeros.size(); size += size < 300 || size > 65000 ? 1 : 997) {
      for (const std::string& content : {zeros, field}) {
        const std::string block = content.substr(0, size);
        const auto stored_size = compress_block(block, width, stored.data());
        if (size < kMinCompressedBlockSize || size > kMaxCompressedBlockSize) {
          ASSERT_FALSE(stored_size) << size;
        } else if (size >= 300 && content == zeros) {
          ASSERT_TRUE(stored_size) << size;
        }
        if (!stored_size) continue;
        ASSERT_LT(*stored_size, size);
        std::string output(size, '?');
        get_value(decompress_block({stored.data(), *stored_size}, output));
        ASSERT_TRUE(output == block) << size;
      }
    }
  }
}

TEST(CompressionTest, RandomBytesAreStoredUnchangedAlsoBetweenCompressedOnes) {
  const std::string noise = generate_bytes(4 * kMiB, 1);
  EXPECT_FALSE(is_likely_compressible(noise));
  EXPECT_TRUE(compress_bytes(noise).blocks.is_empty());
  const std::string mixed = generate_field(100'000, 2) + noise + std::string(100'001, 'x');
  const CompressedPayload payload = compress_bytes(mixed);
  EXPECT_LT(payload.bytes.size(), noise.size() + 120'000);
  EXPECT_LT(payload.blocks.get_block_count(), 12);
  EXPECT_TRUE(expand_payload(payload) == mixed);
}

TEST(CompressionTest, NoFlippedBitOrTruncationGivesWrongBytes) {
  const std::string block = generate_field(1003, 1);
  for (const ValueWidth width : {ValueWidth::kFour, ValueWidth::kEight}) {
    const std::string stored = compress_one_block(block, width);
    std::string output(block.size(), 0);
    for (size_t bit = 0; bit < stored.size() * 8; ++bit) {
      std::string damaged = stored;
      damaged[bit / 8] = static_cast<char>(damaged[bit / 8] ^ 1 << bit % 8);
      if (decompress_block(damaged, output)) ASSERT_TRUE(output == block) << bit;
      ASSERT_EQ(get_error_code(decompress_block(stored.substr(0, bit / 8), output)),
                ErrorCode::kCorrupt);
    }
    EXPECT_EQ(get_error_code(decompress_block(stored + "x", output)), ErrorCode::kCorrupt);
    output.pop_back();
    EXPECT_EQ(get_error_code(decompress_block(stored, output)), ErrorCode::kCorrupt);
  }
}

TEST(CompressionTest, BlockTableOutsideTheLimitsIsRefused) {
  const auto decode = [](std::vector<uint32_t> original_sizes, std::vector<uint32_t> stored_sizes,
                         size_t payload_size) {
    pb::BlockTable message;
    message.mutable_original_sizes()->Add(original_sizes.begin(), original_sizes.end());
    message.mutable_stored_sizes()->Add(stored_sizes.begin(), stored_sizes.end());
    return BlockTable::decode(message, payload_size).has_value();
  };
  EXPECT_TRUE(decode({65536, 100'000}, {20, 100'000}, 100'020));
  EXPECT_FALSE(decode({65537}, {20}, 20));
  EXPECT_FALSE(decode({63}, {20}, 20));
  EXPECT_FALSE(decode({100}, {101}, 101));
  EXPECT_FALSE(decode({100, 100}, {0, 20}, 20));
  EXPECT_FALSE(decode({100}, {20}, 21));
  EXPECT_FALSE(decode({100, 100}, {20}, 20));
  EXPECT_FALSE(decode(std::vector<uint32_t>(129, 65536), std::vector<uint32_t>(129, 20), 2580));
}

TEST(CompressionTest, BatchRoundTripsAndIsRefusedWithoutItsBlockTable) {
  constexpr uint32_t kLength = 47008;
  const data::TestBatch original({1, 2, 3}, {{5, kLength, 7}, {8 * kMiB, kLength, 8}},
                                 generate_field(2 * uint64_t{kLength}, 1));
  EncodedBatch batch{original.message, {original.payload}};
  compress_encoded_batch(batch, kMiB);
  const size_t stored_size = get_total_size(batch.payload);
  EXPECT_EQ(get_value(decode_batch(batch.descriptor, stored_size)), original.extents);
  EXPECT_EQ(get_value(BlockTable::decode(batch.descriptor.blocks(), stored_size))
                .get_block(2)
                .original_offset,
            kLength);
  pb::Batch older_view = batch.descriptor;
  older_view.clear_blocks();
  EXPECT_EQ(get_error_code(decode_batch(older_view, stored_size)), ErrorCode::kCorrupt);
  get_value(decompress_encoded_batch(batch));
  EXPECT_EQ(batch.descriptor.SerializeAsString(), original.message.SerializeAsString());
  EXPECT_TRUE(batch.payload.front().get_view() == original.payload.get_view());
}

class PieceMapTest : public testing::Test {
 protected:
  PieceMapTest() {
    for (const auto [length, number, offset] :
         {std::array{100U, 1U, 900U}, {3U, 0U, 0U}, {8000U, 2U, 0U}, {7000U, 1U, 0U}}) {
      map_.add_lengths(length);
      map_.add_block_numbers(number);
      map_.add_offsets(offset);
    }
    const std::string first_block = compress_one_block(first_, ValueWidth::kFour);
    map_.add_stored_sizes(first_block.size());
    map_.add_stored_sizes(second_block_.size());
    payload_ = first_block + "abc" + second_block_;
  }

  std::string first_ = generate_field(8000, 1);
  std::string second_ = generate_field(8000, 2);
  std::string second_block_ = compress_one_block(second_, ValueWidth::kEight);
  std::string expected_ = first_.substr(900, 100) + "abc" + second_ + first_.substr(0, 7000);
  pb::PieceMap map_;
  std::string payload_;
};

TEST_F(PieceMapTest, RepackingKeepsWholeBlocksAndCompressesTheRest) {
  EXPECT_TRUE(get_value(expand_pieces(map_, payload_, expected_.size())).get_view() == expected_);
  const CompressedPayload repacked = get_value(repack_pieces(map_, payload_, expected_.size()));
  EXPECT_TRUE(expand_payload(repacked) == expected_);
  EXPECT_NE(repacked.bytes.get_view().find(second_block_), std::string_view::npos);
  EXPECT_LT(repacked.bytes.size(), second_block_.size() + 5000);
  EXPECT_EQ(repacked.chunk_checksums, compute_chunk_checksums({repacked.bytes}));
}

TEST_F(PieceMapTest, MalformedMapIsRefused) {
  const std::vector<void (*)(pb::PieceMap&)> changes = {
      [](pb::PieceMap& map) { map.set_lengths(0, UINT32_MAX); },
      [](pb::PieceMap& map) { map.set_lengths(3, 6999); },
      [](pb::PieceMap& map) { map.set_offsets(0, 7901); },
      [](pb::PieceMap& map) { map.set_offsets(2, UINT32_MAX); },
      [](pb::PieceMap& map) { map.set_block_numbers(0, 2); },
      [](pb::PieceMap& map) { map.set_block_numbers(3, 3); },
      [](pb::PieceMap& map) { map.set_stored_sizes(0, 0); },
      [](pb::PieceMap& map) { map.set_stored_sizes(1, UINT32_MAX); },
      [](pb::PieceMap& map) { map.clear_offsets(); }};
  for (const auto change : changes) {
    pb::PieceMap map = map_;
    change(map);
    EXPECT_EQ(get_error_code(expand_pieces(map, payload_, expected_.size())), ErrorCode::kCorrupt);
    EXPECT_EQ(get_error_code(repack_pieces(map, payload_, expected_.size())), ErrorCode::kCorrupt);
  }
}

}  // namespace
}  // namespace leasefs
