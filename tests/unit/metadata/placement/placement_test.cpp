#include <gtest/gtest.h>

#include <set>

#include "metadata/placement/ring_selector.h"
#include "metadata/placement/slot_allocation.h"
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
    return select_placement(runtime_, rings_, candidates, striping);
  }
  static size_t count_pairs(const auto& stripes) {
    std::set<std::pair<ServerId, ServerId>> pairs;
    for (const StripePlacement& stripe : stripes) {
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
  RingSelector rings_{runtime_, 0};
};

TEST_F(PlacementTest, LoadsEveryServerEquallyWithMirrorsInDifferentDomains) {
  for (const uint32_t mirror_count : {1, 2, 3}) {
    for (const auto [server_count, domain_count] :
         {std::pair(3U, 3U), {7, 7}, {9, 3}, {11, 4}, {200, 10}, {200, 200}}) {
      const Placement placement =
          place_file(make_candidates(server_count, domain_count), mirror_count);
      ASSERT_EQ(placement.stripes.size() % server_count, 0);
      const uint32_t round_count = placement.stripes.size() / server_count;
      std::map<ServerId, uint32_t> loads;
      for (const StripePlacement& stripe : placement.stripes) {
        std::set<uint32_t> domains;
        for (const ReplicaPlacement& replica : stripe.replicas) {
          ++loads[replica.server_id];
          domains.insert(replica.server_id % domain_count);
        }
        EXPECT_EQ(domains.size(), mirror_count);
      }
      for (const auto& [server_id, load] : loads) EXPECT_EQ(load, round_count * mirror_count);
    }
  }
}

TEST_F(PlacementTest, EachReplicaOfAServerHasItsOwnPeer) {
  for (const auto [server_count, domain_count, replica_count] :
       {std::tuple(8U, 8U, 2), {9, 9, 4}, {17, 17, 8}, {200, 200, 8}, {200, 10, 8}, {200, 2, 8}}) {
    const Placement placement = place_file(make_candidates(server_count, domain_count), 2);
    EXPECT_EQ(count_servers_by_load(placement),
              (std::map<int, int>{{replica_count, server_count}}));
    EXPECT_EQ(count_pairs(placement.stripes), placement.stripes.size());
  }
}

TEST_F(PlacementTest, UnequalDomainsOverloadNoServer) {
  using Counts = std::map<int, int>;
  EXPECT_EQ(count_servers_by_load(place_file(make_candidates(199, 2), 2)), (Counts{{8, 198}}));
  EXPECT_EQ(count_servers_by_load(place_file(make_candidates(3, 2), 2)), (Counts{{2, 2}, {4, 1}}));
}

TEST_F(PlacementTest, NarrowFilesUseNoServerTwice) {
  for (const uint32_t stripe_count : {3, 9, 40, 99}) {
    EXPECT_EQ(count_servers_by_load(place_file(make_candidates(200, 200), 2, 0, stripe_count)),
              (std::map<int, int>{{1, 2 * stripe_count}}));
  }
}

TEST_F(PlacementTest, OneLargeServerAmongManyGetsAnEqualShare) {
  std::vector<Candidate> candidates = make_candidates(200, 200);
  candidates[0].free_bytes *= 4;
  EXPECT_EQ(count_servers_by_load(place_file(candidates, 2)), (std::map<int, int>{{8, 200}}));
}

TEST_F(PlacementTest, FilesFillUnequalServersUpToTheMirroredCapacity) {
  for (const auto& sizes : std::vector<std::vector<uint64_t>>{
           {4, 1, 1, 1}, {4, 1, 1, 1, 1}, {4, 1, 1, 1, 1, 1, 1, 1}, {9, 4, 2, 1}, {3, 3, 1, 1}}) {
    std::vector<Candidate> candidates = make_candidates(sizes.size(), sizes.size());
    std::map<uint32_t, uint64_t> capacities;
    for (Candidate& candidate : candidates) {
      candidate.free_bytes *= sizes[candidate.server_id - 1];
      capacities[candidate.domain_index] = candidate.free_bytes;
    }
    constexpr uint64_t kStripeBytes = 4 * kMiB;
    uint64_t stored_bytes = 0;
    for (bool is_full = false; !is_full;) {
      for (const StripePlacement& stripe : place_file(candidates, 2).stripes) {
        for (const ReplicaPlacement& replica : stripe.replicas) {
          uint64_t& free_bytes = candidates[replica.server_id - 1].free_bytes;
          is_full |= free_bytes < kStripeBytes;
          if (!is_full) free_bytes -= kStripeBytes;
        }
        if (!is_full) stored_bytes += kStripeBytes;
      }
    }
    const auto expected_bytes = static_cast<double>(compute_mirrored_bytes(capacities, 2));
    EXPECT_NEAR(stored_bytes / expected_bytes, 1, 0.02) << testing::PrintToString(sizes);
  }
}

TEST_F(PlacementTest, ServerWithSeveralStripesHasADifferentPeerForEach) {
  const Placement placement = place_file(make_candidates(101, 101), 2, 0, 404);
  EXPECT_EQ(count_pairs(placement.stripes), 404);
  EXPECT_EQ(count_servers_by_load(placement), (std::map<int, int>{{8, 101}}));
}

TEST_F(PlacementTest, NoTwoStripesShareAPairOfServers) {
  for (int index = 0; index < 100; ++index) {
    EXPECT_EQ(count_pairs(place_file(make_candidates(8, 8), 2).stripes), 8);
  }
}

TEST_F(PlacementTest, ConsecutiveFilesShareNoPairOfServers) {
  for (const auto [server_count, domain_count] : {std::pair(17U, 17U), {50, 50}, {200, 10}}) {
    std::vector<StripePlacement> combined;
    for (uint32_t index = 0; index < (server_count < 50 ? 2 : 4); ++index) {
      const Placement placement = place_file(make_candidates(server_count, domain_count), 2);
      std::ranges::copy(placement.stripes, std::back_inserter(combined));
    }
    EXPECT_EQ(count_pairs(combined), combined.size());
  }
}

TEST_F(PlacementTest, VariesPairsBetweenFiles) {
  std::set<std::pair<ServerId, ServerId>> first_pairs;
  for (int index = 0; index < 1000; ++index) {
    const auto replicas = place_file(make_candidates(9, 9), 2).stripes[0].replicas;
    first_pairs.insert(std::minmax(replicas[0].server_id, replicas[1].server_id));
  }
  EXPECT_EQ(first_pairs.size(), 9 * 8 / 2);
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
