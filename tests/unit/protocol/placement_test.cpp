#include "protocol/placement.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace leasefs {
namespace {

RC_GTEST_PROP(PlacementTest, SplittingMatchesBytesDealtToStripesOneByOne, ()) {
  const Striping striping{*rc::gen::inRange<uint32_t>(1, 100), *rc::gen::inRange<uint32_t>(1, 9)};
  std::vector<uint32_t> expected_stripes;
  for (uint32_t stripe = 0; expected_stripes.size() < 4000;
       stripe = stripe + 1 == striping.stripe_count ? 0 : stripe + 1) {
    expected_stripes.insert(expected_stripes.end(), striping.stripe_unit, stripe);
  }
  uint64_t offset = *rc::gen::inRange<uint64_t>(0, 2000);
  const uint64_t end = offset + *rc::gen::inRange<uint64_t>(1, 2000);
  while (offset < end) {
    const uint32_t stripe = striping.get_stripe(offset);
    const uint64_t length = striping.get_length_in_unit(offset, end - offset);
    RC_ASSERT(striping.is_in_stripe(stripe, offset, length));
    RC_ASSERT(!striping.is_in_stripe(stripe + 1, offset, length));
    RC_ASSERT(offset + length == end || !striping.is_in_stripe(stripe, offset, length + 1));
    for (uint64_t index = 0; index < length; ++index)
      RC_ASSERT(expected_stripes[offset++] == stripe);
  }
  RC_ASSERT(offset == end);
}

TEST(PlacementTest, EncodingRoundTripsAndRefusesInconsistentArrays) {
  const Placement placement{
      7, kMiB, {{{{1}, {2}}, 1}, {{{2}, {3, pb::REPLICA_RETIRED}, {4, pb::REPLICA_SYNCING}}, 7}}};
  pb::Placement message = encode_placement(placement);
  EXPECT_EQ(decode_placement(message).value(), placement);
  message.set_replica_counts(0, 3);
  EXPECT_FALSE(decode_placement(message));
}

TEST(PlacementTest, EncodingOmitsInitialStatesAndEpochs) {
  const Placement placement{7, kMiB, {{{{1}, {2}}, 1}, {{{2}, {3}}, 1}}};
  pb::Placement message = encode_placement(placement);
  EXPECT_EQ(message.states_size() + message.changed_epochs_size(), 0);
  EXPECT_EQ(decode_placement(message).value(), placement);
  message.add_states(pb::REPLICA_SYNCING);
  EXPECT_FALSE(decode_placement(message));
}

}  // namespace
}  // namespace leasefs
