#include <gtest/gtest.h>

#include <set>

#include "metadata/placement/server_ring.h"
#include "simulation/simulator.h"

namespace leasefs::metadata {
namespace {

class PlacementTest : public testing::Test {
 protected:
  // Server `id` is in domain `id % domain_count`.
  static std::vector<Candidate> make_candidates(uint32_t count, uint32_t domain_count) {
    std::vector<Candidate> candidates;
    for (ServerId id = 1; id <= count; ++id) candidates.push_back({id, id % domain_count, kGiB});
    return candidates;
  }
  Placement place_file(const std::vector<Candidate>& candidates, uint32_t mirror_count,
                       uint64_t size_hint = 0, uint32_t stripe_count = 0) {
    pb::StripingOptions striping;
    striping.set_stripe_unit(kMiB);
    striping.set_mirror_count(mirror_count);
    striping.set_size_hint(size_hint);
    striping.set_stripe_count(stripe_count);
    return select_placement(runtime_, ring_, candidates, striping);
  }
  static size_t count_pairs(const Placement& placement) {
    std::set<std::pair<ServerId, ServerId>> pairs;
    for (const StripePlacement& stripe : placement.stripes) {
      pairs.insert(std::minmax(stripe.replicas[0].server_id, stripe.replicas[1].server_id));
    }
    return pairs.size();
  }
  // Returns the number of servers for each replica count above 0.
  static std::map<int, int> count_servers_by_load(const Placement& placement) {
    std::map<ServerId, int> loads;
    for (const StripePlacement& stripe : placement.stripes) {
      for (const ReplicaPlacement& replica : stripe.replicas) ++loads[replica.server_id];
    }
    std::map<int, int> server_counts;
    for (const auto& [server_id, load] : loads) ++server_counts[load];
    return server_counts;
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.add_node("mds0");
  ServerRing ring_;
};

TEST_F(PlacementTest, LoadsEveryServerEquallyWithMirrorsInDifferentDomains) {
  for (const uint32_t mirror_count : {1, 2, 3}) {
    for (const auto [server_count, domain_count] :
         {std::pair(3U, 3U), {7, 7}, {9, 3}, {11, 4}, {200, 10}, {200, 200}}) {
      const Placement placement =
          place_file(make_candidates(server_count, domain_count), mirror_count);
      const bool has_spares = server_count == 200 && mirror_count > 1;
      ASSERT_EQ(placement.stripes.size(), server_count - (has_spares ? mirror_count : 0));
      std::map<ServerId, uint32_t> loads;
      for (const StripePlacement& stripe : placement.stripes) {
        std::set<uint32_t> domains;
        for (const ReplicaPlacement& replica : stripe.replicas) {
          ++loads[replica.server_id];
          domains.insert(replica.server_id % domain_count);
        }
        EXPECT_EQ(domains.size(), mirror_count);
      }
      for (const auto& [server_id, load] : loads) EXPECT_EQ(load, mirror_count);
    }
  }
}

TEST_F(PlacementTest, LargeClustersKeepSpareBandwidth) {
  using Counts = std::map<int, int>;
  const auto count_servers = [&](uint32_t server_count, uint32_t domain_count) {
    return count_servers_by_load(place_file(make_candidates(server_count, domain_count), 2));
  };
  EXPECT_EQ(count_servers(49, 49), (Counts{{2, 49}}));
  EXPECT_EQ(count_servers(50, 50), (Counts{{1, 2}, {2, 48}}));
  EXPECT_EQ(count_servers(100, 3), (Counts{{2, 98}}));
  EXPECT_EQ(count_servers(100, 2), (Counts{{2, 100}}));
}

TEST_F(PlacementTest, ServerWithSeveralStripesHasADifferentPeerForEach) {
  const Placement placement = place_file(make_candidates(101, 101), 2, 0, 404);
  EXPECT_EQ(count_pairs(placement), 404);
  EXPECT_EQ(count_servers_by_load(placement), (std::map<int, int>{{8, 101}}));
}

TEST_F(PlacementTest, NoTwoStripesShareAPairOfServers) {
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(count_pairs(place_file(make_candidates(8, 8), 2)), 8);
  }
}

TEST_F(PlacementTest, ConsecutiveFilesShareNoPairOfServers) {
  for (const auto [server_count, domain_count] : {std::pair(10U, 10U), {50, 50}, {200, 10}}) {
    Placement combined;
    for (int index = 0; index < 4; ++index) {
      const Placement placement = place_file(make_candidates(server_count, domain_count), 2);
      std::ranges::copy(placement.stripes, std::back_inserter(combined.stripes));
    }
    EXPECT_EQ(count_pairs(combined), combined.stripes.size());
  }
}

TEST_F(PlacementTest, VariesPairsBetweenFiles) {
  std::set<std::pair<ServerId, ServerId>> first_pairs;
  for (int index = 0; index < 1000; ++index) {
    const auto replicas = place_file(make_candidates(8, 8), 2).stripes[0].replicas;
    first_pairs.emplace(replicas[0].server_id, replicas[1].server_id);
  }
  EXPECT_EQ(first_pairs.size(), 8 * 7);
}

TEST_F(PlacementTest, NarrowFilesPreferFreeSpaceAndAvoidSuspectedServers) {
  std::vector<Candidate> candidates = make_candidates(3, 3);
  candidates[0].free_bytes = 9 * kGiB;
  candidates[2].is_suspected = true;
  std::map<ServerId, int> counts;
  for (int index = 0; index < 1000; ++index) {
    const Placement placement = place_file(candidates, 1, 4 * kKiB);
    ASSERT_EQ(placement.stripes.size(), 1);
    ++counts[placement.stripes[0].replicas[0].server_id];
  }
  EXPECT_NEAR(counts[1], 900, 50);
  EXPECT_EQ(counts[3], 0);
  EXPECT_EQ(place_file(candidates, 3).stripes[0].replicas.size(), 3);
}

TEST_F(PlacementTest, NeverPutsTwoMirrorsIntoOneDomain) {
  for (const StripePlacement& stripe : place_file(make_candidates(4, 1), 2).stripes) {
    EXPECT_EQ(stripe.replicas.size(), 1);
  }
}

}  // namespace
}  // namespace leasefs::metadata
