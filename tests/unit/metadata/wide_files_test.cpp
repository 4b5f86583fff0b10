// Many open files with the most stripes. A callback that visits all of their stripes would outlast
// the leader lease, and each successor would repeat it.
#include <fmt/format.h>

#include <ctime>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

constexpr int kFileCount = 3000;

class WideFilesTest : public ClusterFixture {
 protected:
  WideFilesTest() : ClusterFixture(2, journal::JournalOptions()) {}

  void SetUp() override {
    for (FakeDataServer& server : data_servers_) server.keeps_files = false;
    writer_ = &add_client();
    for (int index = 0; index < kFileCount; ++index) {
      pb::Open::Request request = make_open_request(fmt::format("/{}", index));
      request.mutable_striping()->set_stripe_count(kMaxStripeCount);
      ASSERT_TRUE(writer_->call<pb::Open>(request));
    }
    placement_ = get_placement("/0");
  }

  // Returns the CPU time of a minimal pass over all stripes, so that the limit suits every build.
  Duration measure_stripe_pass() {
    size_t replica_count = 0;
    const std::clock_t start_time = std::clock();
    for (int index = 0; index < kFileCount; ++index) {
      for (const StripePlacement& stripe : placement_.stripes)
        replica_count += stripe.replicas.size();
    }
    const std::clock_t tick_count = std::clock() - start_time;
    EXPECT_EQ(replica_count, size_t{2} * kFileCount * kMaxStripeCount);
    return Duration(1s) * tick_count / CLOCKS_PER_SEC;
  }

  ScriptedClient* writer_ = nullptr;
  Placement placement_;
};

struct Measurement {
  std::vector<Duration> callback_times;
  Duration stripe_pass_time{};
};

class MeasuredRun : public WideFilesTest {
 public:
  Measurement measure_lease_expiry();
  Measurement measure_data_server_restart();

 private:
  void TestBody() override {}
};

Measurement MeasuredRun::measure_lease_expiry() {
  SetUp();
  for (int index = 0; index < kFileCount; ++index) {
    pb::Remove::Request request;
    *request.mutable_location() = make_location(fmt::format("/{}", index));
    EXPECT_TRUE(writer_->call<pb::Remove>(request));
  }
  writer_->node.set_paused(true);
  std::vector<Duration> callback_times =
      measure_step("lease expiry", [&] { simulator_.run_for(2 * options_.lease + 10s); });
  EXPECT_EQ(get_status().layout_count(), 0);
  for (const FakeDataServer& server : data_servers_) {
    EXPECT_EQ(server.deleted_file_ids.size(), kFileCount);
  }
  return {std::move(callback_times), measure_stripe_pass()};
}

Measurement MeasuredRun::measure_data_server_restart() {
  SetUp();
  FakeDataServer& server = data_servers_.front();
  std::vector<Duration> callback_times = measure_step("restart", [&] {
    server.kill_process();
    simulator_.run_for(2s);
    EXPECT_EQ(get_status().degraded_stripe_count(), uint64_t{kFileCount} * kMaxStripeCount);
    server.start_process();
    const size_t update_count = server.update_count;
    EXPECT_TRUE(simulator_.run_until([&] { return server.update_count > update_count + 10; }, 10s));
  });
  return {std::move(callback_times), measure_stripe_pass()};
}

// The simulation is deterministic, so each callback does the same work in both runs. Its minimum
// excludes the time that an interrupt or the hypervisor adds to one of them.
void expect_short_callbacks(Measurement (MeasuredRun::*measure)()) {
  const Measurement first = (MeasuredRun().*measure)();
  const Measurement second = (MeasuredRun().*measure)();
  ASSERT_EQ(first.callback_times.size(), second.callback_times.size());
  Duration longest_time{};
  for (size_t index = 0; index < first.callback_times.size(); ++index) {
    longest_time =
        std::max(longest_time, std::min(first.callback_times[index], second.callback_times[index]));
  }
  const Duration limit = std::min(first.stripe_pass_time, second.stripe_pass_time);
  fmt::print("longest callback {} us, limit {} us\n", longest_time / 1us, limit / 1us);
  EXPECT_LT(longest_time, limit);
}

TEST(WideFileCallbacksTest, NoCallbackVisitsEveryStripeWhenALeaseEnds) {
  expect_short_callbacks(&MeasuredRun::measure_lease_expiry);
}

TEST(WideFileCallbacksTest, NoCallbackVisitsEveryStripeWhenADataServerRestarts) {
  expect_short_callbacks(&MeasuredRun::measure_data_server_restart);
}

TEST_F(WideFilesTest, RestartedDataServerIsUpWithoutAListingOfEveryEmptyStripe) {
  FakeDataServer& server = data_servers_.front();
  server.kill_process();
  simulator_.run_for(2s);
  const size_t update_count = server.update_count;
  server.start_process();
  ASSERT_TRUE(simulator_.run_until([&] { return server.update_count > update_count; }, 10s));
  simulator_.run_for(10s);
  EXPECT_EQ(get_status().data_servers(0).state(), "up");
  // An update has at most four of these files.
  EXPECT_LT(server.update_count - update_count, kFileCount / 16);
}

}  // namespace
}  // namespace leasefs::metadata
