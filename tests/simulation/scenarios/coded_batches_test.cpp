// Shows that the checker of shards rejects wrong bytes.
#include "simulation/checkers/coded_batches.h"

#include "protocol/erasure/batch_split.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

TEST(CodedBatchesTest, RejectsAFragmentOrAReplyWithAChangedByte) {
  constexpr RedundancyScheme kCheckedScheme{2, 2};
  constexpr uint32_t kSize = 2 * kCellSize;
  const std::string bytes = Random(1).draw_bytes(kSize);
  const BufferList payload{Buffer::copy_from(bytes)};
  const std::vector<EncodedBatch> fragments = split_batch(
      {encode_batch({1, 1, 0}, std::array{Extent{0, kSize, 1}}, compute_chunk_checksums(payload)),
       payload},
      kCheckedScheme);
  const auto get_fragment = [&](size_t index, char flipped_bits) {
    std::string fragment(make_contiguous(fragments[index].payload).get_view());
    fragment[7] = static_cast<char>(fragment[7] ^ flipped_bits);
    return Buffer::copy_from(fragment);
  };
  CodedBatches batches;
  EXPECT_EQ(batches.add_fragment(fragments[0].descriptor, get_fragment(0, 0)).value(),
            std::nullopt);
  EXPECT_EQ(batches.add_fragment(fragments[3].descriptor, get_fragment(3, 0)).value(), bytes);
  EXPECT_THAT(batches.add_fragment(fragments[2].descriptor, get_fragment(2, 1)),
              fails_with(ErrorCode::kCorrupt));

  pb::FragmentMap map;
  map.add_layout_ids(1);
  map.add_transactions(1);
  map.add_sequences(0);
  map.add_batch_sizes(kSize);
  map.add_span_batch_numbers(1);
  map.add_span_offsets(0);
  map.add_span_lengths(kSize);
  map.set_original_size(kSize);
  pb::Read::Request request;
  request.set_shard_index(1);
  pb::Read::Reply reply;
  reply.set_fragment_map(map.SerializeAsString());
  const auto resolve_reply = [&](char flipped_bits) {
    return batches.resolve_reply(kCheckedScheme, request, reply,
                                 get_fragment(1, flipped_bits).get_view());
  };
  EXPECT_EQ(resolve_reply(0).value(), bytes);
  EXPECT_THAT(resolve_reply(1), fails_with(ErrorCode::kCorrupt));
}

}  // namespace
}  // namespace leasefs::simulation
