#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "metadata/placement/ring_selector.h"
#include "protocol/striping_options.h"
#include "simulation/simulator.h"

namespace leasefs::metadata {
namespace {

class ShardGroupsTest : public testing::Test {
 protected:
  // Server `id` is in domain `id % domain_count`.
  Placement place_file(uint32_t server_count, uint32_t domain_count, RedundancyScheme scheme,
                       uint32_t stripe_count = 0) {
    std::vector<Candidate> candidates;
    for (ServerId id = 1; id <= server_count; ++id) {
      candidates.push_back({id, id % domain_count, kGiB});
    }
    pb::StripingOptions striping;
    striping.set_stripe_unit(kMiB);
    striping.set_stripe_count(stripe_count);
    set_scheme(striping, scheme);
    return select_placement(runtime_, rings_, split_domains(candidates, scheme), striping);
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.add_node("mds0");
  RingSelector rings_{runtime_, 0};
};

TEST_F(ShardGroupsTest, FullestServerIsWithinTwoPercentOfTheMean) {
  for (const RedundancyScheme scheme : {RedundancyScheme{4, 2}, {8, 2}, {16, 3}}) {
    for (uint32_t count = scheme.get_replica_count(); count <= 201; ++count) {
      const Placement placement = place_file(count, count, scheme);
      const uint32_t max_load = std::ranges::max(placement.stripes.count_writable_replicas());
      EXPECT_LE(max_load * count * 0.98, placement.stripes.size() * scheme.get_replica_count())
          << describe_scheme(scheme) << " on " << count << " servers";
    }
  }
}

TEST_F(ShardGroupsTest, EachOf200ServersHasFourDataShardsAndOneParityShard) {
  for (const uint32_t domain_count : {10, 13, 200}) {
    const Placement placement = place_file(200, domain_count, {8, 2});
    ASSERT_EQ(placement.stripes.size(), 100);
    std::map<ServerId, int> data_counts;
    for (const StripePlacement& stripe : placement.stripes) {
      for (const auto& [id, state, shard_index] : stripe.replicas)
        data_counts[id] += shard_index < 8;
    }
    EXPECT_EQ(std::ranges::max(placement.stripes.count_writable_replicas()), 5);
    const auto has_four = [](const auto& entry) { return entry.second == 4; };
    EXPECT_EQ(std::ranges::count_if(data_counts, has_four), 200) << domain_count << " domains";
  }
}

TEST_F(ShardGroupsTest, FilesShareFewGroupsThatSpreadARebuild) {
  std::set<std::vector<ServerId>> groups;
  std::set<ServerId> peer_ids;
  for (int index = 0; index < 50; ++index) {
    for (const StripePlacement& stripe : place_file(200, 200, {8, 2}).stripes) {
      std::vector<ServerId> group;
      for (const ReplicaPlacement& replica : stripe.replicas) group.push_back(replica.server_id);
      if (std::ranges::count(group, 1U) > 0) peer_ids.insert(group.begin(), group.end());
      groups.insert(group);
    }
  }
  EXPECT_EQ(groups.size(), 400);
  EXPECT_GT(peer_ids.size(), 100);
}

RC_GTEST_FIXTURE_PROP(ShardGroupsTest, StripesRespectDomainsAndSurviveEncoding, ()) {
  const RedundancyScheme scheme{*rc::gen::inRange(2U, 17U), *rc::gen::inRange(2U, 5U)};
  const uint32_t width = scheme.get_replica_count();
  const uint32_t limit = scheme.get_max_replicas_per_domain();
  const uint32_t domain_count = (width + limit - 1) / limit + *rc::gen::inRange(0U, 8U);
  const uint32_t server_count = domain_count * limit + *rc::gen::inRange(0U, 40U);
  Placement placement = place_file(server_count, domain_count, scheme, *rc::gen::inRange(0U, 90U));
  placement.stripes.edit_stripe(0).replicas.push_back({server_count + 1, pb::REPLICA_SYNCING, 1});
  std::vector<StripeList> expected(server_count + 1);
  for (uint32_t index = 0; index < placement.stripes.size(); ++index) {
    const StripePlacement stripe = placement.stripes[index];
    std::map<uint32_t, uint32_t> domain_sizes;
    for (uint32_t position = 0; position < width; ++position) {
      const ServerId id = stripe.replicas.at(position).server_id;
      RC_ASSERT(stripe.replicas[position].shard_index == position);
      RC_ASSERT(++domain_sizes[id % domain_count] <= limit);
      expected[id].push_back(index);
    }
  }
  for (ServerId id = 1; id <= server_count; ++id) {
    RC_ASSERT(placement.stripes.find_stripes(id) == expected[id]);
  }
  for (const PlacementForm form : {PlacementForm::kExpanded, PlacementForm::kCompact}) {
    pb::Placement message = encode_placement(placement, form);
    RC_ASSERT(decode_placement(message).value() == placement);
    message.set_extra_shard_indexes(0, width);
    RC_ASSERT_FALSE(decode_placement(message).has_value());
    message.clear_extra_shard_indexes();
    RC_ASSERT_FALSE(decode_placement(message).has_value());
  }
}

}  // namespace
}  // namespace leasefs::metadata
