// A run must be a function of its seed, or its failures could not be replayed.
#include <gtest/gtest.h>

#include <utility>

#include "simulation/cluster/random_run.h"

namespace leasefs::simulation {
namespace {

TEST(ReplayTest, TwoRunsOfASeedHaveTheSameTrace) {
  uint64_t previous_hash = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    const uint64_t hash = run_seed(seed).trace_hash;
    EXPECT_EQ(run_seed(seed).trace_hash, hash) << "seed " << seed;
    EXPECT_NE(hash, std::exchange(previous_hash, hash));
  }
}

}  // namespace
}  // namespace leasefs::simulation
