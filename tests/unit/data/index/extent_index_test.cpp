#include "data/index/extent_index.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "data/copy/extent_cursor.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr uint64_t kFileSize = 1000;

// A byte of the plain array that the index is compared with.
struct ModelByte {
  std::pair<ClusterTime, LayoutId> rank;
  uint64_t log_position = 0;

  bool operator==(const ModelByte&) const = default;
};
using Model = std::vector<std::optional<ModelByte>>;

ModelByte get_byte(const StoredExtent& extent, uint64_t offset) {
  return {extent.get_rank(),
          extent.payload->position + extent.payload_offset + (offset - extent.offset)};
}

Model expand_extents(const StoredExtents& extents) {
  Model model(kFileSize);
  for (const StoredExtent& extent : extents) {
    RC_ASSERT(extent.length > 0U);
    for (uint64_t offset = extent.offset; offset < extent.get_range().end; ++offset) {
      RC_ASSERT(!model[offset]);
      model[offset] = get_byte(extent, offset);
    }
  }
  return model;
}

ByteRange generate_range(uint64_t max_length = kFileSize) {
  const uint64_t offset = *rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kFileSize));
  const uint64_t length = 1 + *rc::gen::inRange<uint64_t>(0, max_length);
  return {offset, std::min(offset + length, kFileSize)};
}

// Few stamps and layouts, so that ties are common.
StoredExtent generate_extent(uint64_t log_position, uint64_t max_length = kFileSize) {
  const ByteRange range = generate_range(max_length);
  return {.offset = range.offset,
          .length = static_cast<uint32_t>(range.end - range.offset),
          .payload_offset = *rc::gen::inRange<uint32_t>(0, kFileSize),
          .stamp = *rc::gen::inRange<ClusterTime>(-2, 6),
          .layout_id = *rc::gen::inRange<LayoutId>(1, 4),
          .payload = std::make_shared<StoredPayload>(log_position, 2 * kFileSize,
                                                     std::vector<uint32_t>{7})};
}

// Applies random inserts, relocations and truncates to an index and to the plain array.
std::pair<ExtentIndex, Model> generate_index() {
  ExtentIndex index;
  Model model(kFileSize);
  // Short extents and rare truncates fill many pages.
  const bool is_fragmented = *rc::gen::arbitrary<bool>();
  for (int step = *rc::gen::inRange(0, is_fragmented ? 600 : 60); step > 0; --step) {
    const int choice = *rc::gen::resize(100, rc::gen::inRange(0, is_fragmented ? 200 : 10));
    const StoredExtent extent =
        generate_extent(step * 2 * kFileSize, is_fragmented && choice > 3 ? 6 : kFileSize);
    if (choice == 0) {
      index.truncate(extent.offset);
      std::fill(model.begin() + extent.offset, model.end(), std::nullopt);
      continue;
    }
    const bool is_relocation = choice == 1;
    is_relocation ? index.relocate(extent) : index.insert(extent);
    for (uint64_t offset = extent.offset; offset < extent.get_range().end; ++offset) {
      auto& byte = model[offset];
      const bool is_replaced = is_relocation ? byte && byte->rank == extent.get_rank()
                                             : !byte || byte->rank < extent.get_rank();
      if (is_replaced) byte = get_byte(extent, offset);
    }
  }
  return {std::move(index), std::move(model)};
}

TEST(ExtentIndexTest, MatchesPlainByteArray) {
  EXPECT_TRUE(rc::check([] {
    auto [index, model] = generate_index();
    const auto is_visible = [](const auto& byte) { return byte.has_value(); };
    RC_ASSERT(expand_extents(index.find_extents(kWholeFile)) == model);
    RC_ASSERT(index.get_visible_bytes() == uint64_t(std::ranges::count_if(model, is_visible)));
    RC_ASSERT(index.get_end_offset() ==
              uint64_t(model.rend() - std::find_if(model.rbegin(), model.rend(), is_visible)));

    const ByteRange range = generate_range();
    std::fill(model.begin(), model.begin() + range.offset, std::nullopt);
    std::fill(model.begin() + range.end, model.end(), std::nullopt);
    RC_ASSERT(expand_extents(index.find_extents(range)) == model);
  }));
}

TEST(ExtentIndexTest, MatchDividesExtentIntoPresentAndMissingBytes) {
  EXPECT_TRUE(rc::check([] {
    const auto [index, model] = generate_index();
    const StoredExtent extent = generate_extent(0);
    StoredExtents present;
    StoredExtents missing;
    index.match_extent(extent, present, missing);
    Model expected_present(kFileSize);
    Model expected_missing(kFileSize);
    for (uint64_t offset = extent.offset; offset < extent.get_range().end; ++offset) {
      if (model[offset] && model[offset]->rank == extent.get_rank()) {
        expected_present[offset] = model[offset];
      } else {
        expected_missing[offset] = get_byte(extent, offset);
      }
    }
    RC_ASSERT(expand_extents(present) == expected_present);
    RC_ASSERT(expand_extents(missing) == expected_missing);
  }));
}

TEST(ExtentIndexTest, CursorSplitsExtentsWithoutChangingBytesOrDigest) {
  EXPECT_TRUE(rc::check([] {
    const auto [index, model] = generate_index();
    const uint64_t max_bytes = 1 + *rc::gen::inRange<uint64_t>(0, kFileSize);
    ExtentIndex split;
    for (ExtentCursor cursor(index); cursor.has_extents();) {
      const StoredExtents extents = cursor.take_extents(max_bytes);
      RC_ASSERT(get_total_length(extents) <= max_bytes);
      for (const StoredExtent& extent : extents) split.insert(extent);
    }
    RC_ASSERT(expand_extents(split.find_extents(kWholeFile)) == model);
    RC_ASSERT(split.compute_digest() == index.compute_digest());

    StoredExtent newer = generate_extent(0);
    newer.stamp = 100;
    split.insert(newer);
    RC_ASSERT(split.compute_digest() != index.compute_digest());
  }));
}

TEST(ExtentIndexTest, ReleasesPayloadWithItsLastVisibleByte) {
  const auto payload = std::make_shared<StoredPayload>();
  ExtentIndex index;
  index.insert({.offset = 0, .length = 30, .stamp = 1, .payload = payload});
  index.insert({.offset = 10, .length = 10, .stamp = 2});
  index.truncate(20);
  EXPECT_EQ(payload.use_count(), 2);
  index.insert({.offset = 0, .length = 10, .stamp = 2});
  EXPECT_EQ(payload.use_count(), 1);
}

// Encodes `index` as a manifest, and decodes that for a log of `log_size` bytes.
Result<std::shared_ptr<const ExtentIndex>> copy_through_manifest(const ExtentIndex& index,
                                                                 uint64_t log_size) {
  ManifestEncoder encoder;
  for (const StoredExtent& extent : index) encoder.add_extent(extent);
  const Buffer bytes = encoder.take_payload().value().bytes;
  std::vector<pb::Manifest> messages(1);
  EXPECT_TRUE(messages[0].ParseFromArray(bytes.data(), bytes.size()));
  const SegmentMap segments = {{0, std::make_shared<LogSegment>(SegmentId(), log_size)}};
  ASSIGN_OR_RETURN(const DecodedImage decoded, decode_image(messages, segments, log_size));
  return decoded.image.index;
}

TEST(ExtentIndexTest, KeepsExtremeValuesInEveryInsertionOrderAndInManifestPieces) {
  constexpr uint64_t kExtentCount = 40'000;
  StoredExtents expected;
  PayloadPointer payload;
  for (uint64_t i = 0; i < kExtentCount; ++i) {
    if (i % 7 == 0) payload = std::make_shared<StoredPayload>(i + 1, 100, std::vector<uint32_t>{7});
    expected.push_back({.offset = i * (kMaxFileSize / kExtentCount),
                        .length = static_cast<uint32_t>(1 + i % 50),
                        .payload_offset = static_cast<uint32_t>(i % 49),
                        .stamp = i % 2 == 0 ? INT64_MIN : INT64_MAX,
                        .layout_id = i % 3 == 0 ? UINT64_MAX : i,
                        .payload = payload});
  }
  const auto get_fields = [](const StoredExtent& extent) {
    return std::tuple(extent.offset, extent.length, extent.payload_offset, extent.get_rank(),
                      extent.payload->position);
  };
  // Ascending, descending and scattered.
  for (const uint64_t stride : {uint64_t{1}, kExtentCount - 1, uint64_t{7919}}) {
    const auto index = std::make_shared<ExtentIndex>();
    for (uint64_t i = 0; i < kExtentCount; ++i) index->insert(expected[i * stride % kExtentCount]);
    const auto copy = copy_through_manifest(*index, kGiB).value();
    EXPECT_TRUE(std::ranges::equal(*index, expected, {}, get_fields, get_fields));
    EXPECT_TRUE(std::ranges::equal(*copy, expected, {}, get_fields, get_fields));
  }
}

TEST(ExtentIndexTest, SurvivesManifestEncoding) {
  EXPECT_TRUE(rc::check([] {
    const auto [index, model] = generate_index();
    const auto copy = copy_through_manifest(index, kGiB).value();
    RC_ASSERT(expand_extents(copy->find_extents(kWholeFile)) == model);
    RC_ASSERT(copy_through_manifest(index, 0).has_value() == (index.get_extent_count() == 0));
  }));
}

}  // namespace
}  // namespace leasefs::data
