#include <gtest/gtest.h>

#include <bit>
#include <random>

#include "protocol/batch.h"
#include "protocol/erasure/batch_split.h"
#include "protocol/erasure/fragment_map.h"

namespace leasefs {
namespace {

constexpr RedundancyScheme kEightPlusTwo{8, 2};

std::string generate_batch_bytes(size_t size) {
  std::mt19937 generator(size);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

EncodedBatch create_whole_batch(BufferList payload) {
  const std::array extents = {Extent{0, static_cast<uint32_t>(get_total_size(payload)), 5}};
  return {encode_batch({1, 2, 3}, extents, compute_chunk_checksums(payload)), std::move(payload)};
}

// The fragments of one batch.
struct SplitBatch {
  SplitBatch(RedundancyScheme scheme, std::string batch_bytes)
      : bytes(std::move(batch_bytes)),
        geometry{scheme, static_cast<uint32_t>(bytes.size())},
        fragments(split_batch(create_whole_batch({Buffer::copy_from(bytes)}), scheme)) {
    for (const EncodedBatch& fragment : fragments) {
      payloads.emplace_back(concatenate_buffers(fragment.payload).get_view());
    }
  }

  [[nodiscard]] std::optional<std::string> decode_bytes(ShardMask lost_shards) const {
    RowCodec codec(geometry.scheme);
    std::string decoded(size_t{geometry.get_row_count()} * geometry.get_row_size(), 0);
    for (uint32_t row = 0; row < geometry.get_row_count(); ++row) {
      RowCells cells;
      for (uint32_t index = 0; index < payloads.size(); ++index) {
        const size_t size = geometry.get_cell_size(index, row);
        if (size == 0 || (lost_shards & get_shard_bit(index)) != 0) continue;
        cells[index] = std::string_view(payloads[index]).substr(size_t{row} * kCellSize, size);
      }
      if (!codec.decode_row(geometry, row, cells,
                            fragments[0].descriptor.fragment().row_checksums(row),
                            &decoded[size_t{row} * geometry.get_row_size()])) {
        return std::nullopt;
      }
    }
    return decoded.substr(0, bytes.size());
  }

  std::string bytes;
  FragmentGeometry geometry;
  std::vector<EncodedBatch> fragments;
  std::vector<std::string> payloads;
};

TEST(BatchSplitTest, EveryLossOfUpToTheParityCountIsDecoded) {
  for (const RedundancyScheme scheme : {RedundancyScheme{2, 2}, {3, 4}, kEightPlusTwo, {13, 3}}) {
    const size_t row_size = FragmentGeometry{scheme}.get_row_size();
    for (const size_t size : {size_t{1}, size_t{4096}, size_t{4097}, row_size, 2 * row_size + 33}) {
      const SplitBatch batch(scheme, generate_batch_bytes(size));
      for (ShardMask lost = 0; lost < get_shard_bit(scheme.get_replica_count()); ++lost) {
        if (std::cmp_greater(std::popcount(lost), scheme.parity_shard_count)) continue;
        ASSERT_TRUE(batch.decode_bytes(lost) == batch.bytes) << size << " bytes without " << lost;
      }
    }
  }
}

TEST(BatchSplitTest, TheWidestSchemeIsDecoded) {
  const SplitBatch batch({kMaxDataShardCount, kMaxParityShardCount}, generate_batch_bytes(300000));
  EXPECT_TRUE(batch.decode_bytes(0b1011 | get_shard_bit(31)) == batch.bytes);
}

TEST(BatchSplitTest, TooManyLossesOrWrongParityGiveNoBytes) {
  SplitBatch batch(kEightPlusTwo, generate_batch_bytes(100000));
  EXPECT_FALSE(batch.decode_bytes(0b111));
  batch.payloads[8][5000] ^= 1;
  EXPECT_FALSE(batch.decode_bytes(0b1));
  EXPECT_TRUE(batch.decode_bytes(0b1 | get_shard_bit(8)) == batch.bytes);
}

// The code is part of the stored format. Parity shard j has the coefficients 1 / ((k + j) ^ i).
TEST(BatchSplitTest, ParityHasTheStoredCoefficients) {
  std::string bytes(size_t{2} * kCellSize, 0);
  bytes[0] = bytes[kCellSize + 1] = 1;
  const SplitBatch batch({2, 2}, bytes);
  EXPECT_EQ(batch.payloads[2].substr(0, 3), std::string("\x8e\xf4\0", 3));
  EXPECT_EQ(batch.payloads[3].substr(0, 3), std::string("\xf4\x8e\0", 3));
}

TEST(BatchSplitTest, FragmentsAreValidBatchesThatShareTheOriginalMemory) {
  const Buffer payload = Buffer::copy_from(generate_batch_bytes(kMiB));
  const auto fragments = split_batch(create_whole_batch({payload}), kEightPlusTwo);
  ASSERT_EQ(fragments.size(), 10);
  for (const EncodedBatch& fragment : fragments) {
    EXPECT_EQ(get_total_size(fragment.payload), kMiB / 8);
    EXPECT_TRUE(decode_batch(fragment.descriptor, kMiB / 8));
    EXPECT_TRUE(std::ranges::equal(fragment.descriptor.chunk_checksums(),
                                   compute_chunk_checksums(fragment.payload)));
  }
  EXPECT_EQ(fragments[3].payload[1].data(), payload.data() + size_t{11} * kCellSize);
}

TEST(BatchSplitTest, BufferBoundariesDoNotAffectTheFragments) {
  const SplitBatch whole(kEightPlusTwo, generate_batch_bytes(70000));
  const Buffer bytes = Buffer::copy_from(whole.bytes);
  const auto fragments = split_batch(
      create_whole_batch({bytes.get_slice(0, 10), bytes.get_slice(10, 0), bytes.get_slice(10, 5),
                          bytes.get_slice(15, 40945), bytes.get_slice(40960, 29040)}),
      kEightPlusTwo);
  for (size_t index = 0; index < fragments.size(); ++index) {
    EXPECT_TRUE(concatenate_buffers(fragments[index].payload).get_view() == whole.payloads[index]);
  }
}

TEST(BatchSplitTest, ASmallBatchHasBytesOnlyOnOneDataShardAndTheParityShards) {
  std::vector<size_t> sizes;
  for (const std::string& payload :
       SplitBatch(kEightPlusTwo, generate_batch_bytes(3000)).payloads) {
    sizes.push_back(payload.size());
  }
  EXPECT_EQ(sizes, (std::vector<size_t>{3000, 1, 1, 1, 1, 1, 1, 1, 3000, 3000}));
}

TEST(BatchSplitTest, TheShardsOfALargerBatchGetEqualShares) {
  for (const size_t size : {4097, 33000, 47000, 53001}) {
    const SplitBatch batch(kEightPlusTwo, generate_batch_bytes(size));
    for (size_t index = 0; index < batch.fragments.size(); ++index) {
      const EncodedBatch& fragment = batch.fragments[index];
      EXPECT_LE(batch.payloads[index].size(), size / 8 + kCellAlignment);
      EXPECT_TRUE(std::ranges::equal(fragment.descriptor.chunk_checksums(),
                                     compute_chunk_checksums(fragment.payload)));
    }
  }
}

TEST(BatchSplitTest, MalformedFragmentsAreRefused) {
  const EncodedBatch fragment = SplitBatch(kEightPlusTwo, generate_batch_bytes(65536)).fragments[1];
  const auto decode_changed = [&](const std::function<void(pb::Fragment&)>& change) {
    pb::Batch descriptor = fragment.descriptor;
    pb::Fragment message = descriptor.fragment();
    change(message);
    assign_fragment(message, compute_chunk_checksums(fragment.payload), descriptor);
    return decode_batch(descriptor, 8192).has_value();
  };
  EXPECT_TRUE(decode_changed([](pb::Fragment&) {}));
  EXPECT_FALSE(decode_changed([](pb::Fragment& message) { message.set_shard_index(10); }));
  EXPECT_FALSE(decode_changed([](pb::Fragment& message) { message.set_data_shard_count(0); }));
  EXPECT_FALSE(decode_changed([](pb::Fragment& message) { message.set_parity_shard_count(9); }));
  EXPECT_FALSE(decode_changed([](pb::Fragment& message) { message.set_batch_size(65000); }));
  EXPECT_FALSE(decode_changed([](pb::Fragment& message) { message.add_row_checksums(0); }));
  pb::Batch descriptor = fragment.descriptor;
  descriptor.mutable_fragment()->set_shard_index(2);
  EXPECT_TRUE(has_error(decode_batch(descriptor, 8192), ErrorCode::kCorrupt));
}

TEST(FragmentMapTest, MalformedMapsAndPayloadsAreRefused) {
  pb::FragmentMap valid;
  valid.add_batch_sizes(5000);
  valid.add_span_batch_numbers(1);
  valid.add_span_offsets(2558);
  valid.add_span_lengths(3);
  valid.set_original_size(3);
  const auto join = [](const pb::FragmentMap& map, ShardMask shards, const RowCells& payloads) {
    std::string bytes;
    const Status status = join_shard_payloads(map, {2, 2}, shards, payloads,
                                              [&](std::string_view part) { bytes += part; });
    return status ? bytes : "refused";
  };
  EXPECT_EQ(join(valid, 0b11, {"ab", "c"}), "abc");
  EXPECT_EQ(join(valid, 0b11, {"a", "c"}), "refused");
  EXPECT_EQ(join(valid, 0b11, {"ab", "cd"}), "refused");
  EXPECT_EQ(join(valid, 0b101, {"ab", "", "c"}), "refused");
  pb::FragmentMap map = valid;
  map.set_span_batch_numbers(0, 2);
  EXPECT_EQ(join(map, 0b11, {"ab", "c"}), "refused");
  map = valid;
  map.set_batch_sizes(0, 2560);
  EXPECT_EQ(join(map, 0b11, {"ab", "c"}), "refused");
  map = valid;
  map.set_original_size(4);
  EXPECT_EQ(join(map, 0b11, {"ab", "c"}), "refused");
}

}  // namespace
}  // namespace leasefs
