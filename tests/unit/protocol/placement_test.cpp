#include "protocol/placement.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <numeric>
#include <set>

namespace leasefs {
namespace {

Placement make_placement(const std::vector<StripePlacement>& stripes) {
  return {.epoch = 7, .stripes = StripeMap(stripes)};
}

// 12 slots in domains of 3, 1, 4 and 4, with two for server 5.
pb::Placement make_compact_message() {
  pb::Placement message;
  message.set_stripe_unit(kMiB);
  for (const ServerId id : {7, 3, 9, 1, 5, 2, 5, 8, 11, 4, 10, 6})
    message.mutable_ring()->add_server_ids(id);
  for (const uint32_t size : {3, 1, 4, 4}) message.mutable_ring()->add_domain_sizes(size);
  *message.mutable_window() =
      encode_window({.first_slot = 4, .slot_step = 5, .first_round = 1, .replica_count = 2}, 24);
  return message;
}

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
  const Placement placement = make_placement(
      {{{{1}, {2}}, 1}, {{{2}, {3, pb::REPLICA_RETIRED}, {4, pb::REPLICA_SYNCING}}, 7}});
  pb::Placement message = encode_placement(placement);
  EXPECT_EQ(decode_placement(message).value(), placement);
  message.set_replica_counts(0, 3);
  EXPECT_FALSE(decode_placement(message));
}

TEST(PlacementTest, EncodingOmitsInitialStatesAndEpochs) {
  const Placement placement = make_placement({{{{1}, {2}}, 1}, {{{2}, {3}}, 1}});
  pb::Placement message = encode_placement(placement);
  EXPECT_EQ(message.states_size() + message.changed_epochs_size(), 0);
  EXPECT_EQ(decode_placement(message).value(), placement);
  message.add_states(pb::REPLICA_SYNCING);
  EXPECT_FALSE(decode_placement(message));
}

// Stored files depend on the formula, so its results must never change.
TEST(PlacementTest, RingFormulaIsStable) {
  const pb::Placement expanded = encode_placement(decode_placement(make_compact_message()).value());
  EXPECT_THAT(expanded.server_ids(),
              testing::ElementsAre(5, 10, 4, 7, 9, 5, 8, 3, 7, 5, 2, 6, 10, 1, 1, 4, 11, 9, 3, 8, 5,
                                   11, 6, 2, 5, 4, 4, 9, 9, 8, 8, 11, 7, 2, 2, 10, 10, 7, 1, 5, 11,
                                   3, 3, 5, 5, 6, 6, 1));
}

TEST(PlacementTest, CompactFormListsOnlyChangedStripes) {
  Placement placement = decode_placement(make_compact_message()).value();
  placement.stripes.edit_stripe(17).replicas.push_back({12, pb::REPLICA_SYNCING});
  const pb::Placement message = encode_placement(placement, PlacementForm::kCompact);
  EXPECT_THAT(message.explicit_stripes(), testing::ElementsAre(17));
  EXPECT_EQ(decode_placement(message).value(), placement);
  EXPECT_EQ(decode_placement(encode_placement(placement)).value(), placement);
  EXPECT_NE(decode_placement(make_compact_message()).value(), placement);
  const pb::Placement reference = encode_placement(placement, PlacementForm::kWithRingId);
  EXPECT_FALSE(decode_placement(reference));
  EXPECT_EQ(decode_placement(reference, placement.stripes.get_ring()).value(), placement);
}

TEST(PlacementTest, DecodingRefusesAWindowThatDoesNotFitItsRing) {
  const std::vector<std::function<void(pb::Placement&)>> corruptions{
      [](pb::Placement& message) { message.mutable_window()->set_slot_step(4); },
      [](pb::Placement& message) { message.mutable_window()->set_first_slot(12); },
      [](pb::Placement& message) { message.mutable_window()->set_replica_count(4); },
      [](pb::Placement& message) {
        message.mutable_window()->set_stripe_count(kMaxStripeCount + 1);
      },
      [](pb::Placement& message) { message.mutable_ring()->add_domain_sizes(1); },
      [](pb::Placement& message) {
        message.add_explicit_stripes(24);
        message.add_replica_counts(0);
      }};
  for (const auto& corrupt_message : corruptions) {
    pb::Placement message = make_compact_message();
    corrupt_message(message);
    EXPECT_FALSE(decode_placement(message)) << message.ShortDebugString();
  }
}

RC_GTEST_PROP(PlacementTest, RingSeparatesDomainsAndFindsTheStripesOfEachServer, ()) {
  pb::Placement message;
  message.set_stripe_unit(kMiB);
  std::vector<int> domains_by_server{0};
  const int domain_count = *rc::gen::inRange(1, 12);
  const uint32_t max_size = *rc::gen::inRange<uint32_t>(1, 9);
  for (int domain = 0; domain < domain_count; ++domain) {
    const uint32_t size = *rc::gen::inRange<uint32_t>(1, max_size + 1);
    message.mutable_ring()->add_domain_sizes(size);
    for (uint32_t slot = 0; slot < size; ++slot) {
      if (slot == 0 || *rc::gen::inRange(0, 4) > 0) domains_by_server.push_back(domain);
      message.mutable_ring()->add_server_ids(domains_by_server.size() - 1);
    }
  }
  const uint32_t slot_count = message.ring().server_ids_size();
  const uint32_t max_replica_count =
      std::min(kMaxMirrorCount, slot_count / std::ranges::max(message.ring().domain_sizes()));
  pb::RingWindow& window = *message.mutable_window();
  window.set_stripe_count(*rc::gen::inRange<uint32_t>(1, 5 * slot_count));
  window.set_first_slot(*rc::gen::inRange<uint32_t>(0, slot_count));
  window.set_slot_step(*rc::gen::inRange<uint32_t>(1, slot_count + 1));
  while (std::gcd(window.slot_step(), slot_count) != 1)
    window.set_slot_step(window.slot_step() - 1);
  window.set_first_round(*rc::gen::arbitrary<uint16_t>());
  window.set_replica_count(*rc::gen::inRange<uint32_t>(1, max_replica_count + 1));
  StripeMap stripes = decode_placement(message).value().stripes;
  for (const StripePlacement& stripe : stripes) {
    std::set<int> domains;
    for (const auto& replica : stripe.replicas)
      domains.insert(domains_by_server[replica.server_id]);
    RC_ASSERT(domains.size() == window.replica_count());
  }
  stripes.set_stripe(*rc::gen::inRange<uint32_t>(0, stripes.size()), {{{1}}, 2});
  std::vector<StripeList> expected(domains_by_server.size());
  for (uint32_t stripe = 0; stripe < stripes.size(); ++stripe) {
    for (const auto& replica : stripes[stripe].replicas)
      expected[replica.server_id].push_back(stripe);
  }
  std::vector<uint32_t> counts = stripes.count_writable_replicas();
  counts.resize(expected.size());
  for (ServerId id = 1; id < expected.size(); ++id) {
    RC_ASSERT(stripes.find_stripes(id) == expected[id]);
    RC_ASSERT(counts[id] == expected[id].size());
  }
}

}  // namespace
}  // namespace leasefs
