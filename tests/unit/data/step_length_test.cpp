// No step on the logic lock or a network thread grows with the number of extents in a replica.
#include <ctime>

#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

Duration get_thread_cpu_time() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + Duration(time.tv_nsec);
}

struct Step {
  Duration cpu_time{};
  bool is_background = false;
};

struct Phase {
  std::string name;
  std::vector<Step> steps;
};

class MeasuredRun : public ServerFixture {
 public:
  std::vector<Phase> measure_phases();

 private:
  static constexpr uint32_t kBatchCount = 512;
  static constexpr uint32_t kExtentsPerBatch = 8192;
  static constexpr uint32_t kRecordSize = 2;

  void TestBody() override {}

  // The batches interleave, as those of a strided checkpoint do.
  void write_small_records() {
    content_ = generate_bytes(size_t{kBatchCount} * kExtentsPerBatch * kRecordSize, 1);
    for (uint32_t sequence = 0; sequence < kBatchCount; ++sequence) {
      std::vector<Extent> extents;
      std::string bytes;
      for (size_t offset = size_t{sequence} * kRecordSize; offset < content_.size();
           offset += size_t{kBatchCount} * kRecordSize) {
        extents.push_back({offset, kRecordSize, sequence + 1});
        bytes += content_.substr(offset, kRecordSize);
      }
      const TestBatch batch({1, 1, sequence}, extents, bytes);
      for (const size_t host : {0, 1}) get_value(write_batch(host, batch));
    }
  }

  void start_measuring() {
    simulator_.set_event_runner([this](Callback& callback) {
      const uint64_t background_event_count = simulator_.get_background_event_count();
      const Duration start_time = get_thread_cpu_time();
      callback();
      const bool is_background = simulator_.get_background_event_count() > background_event_count;
      steps_.push_back({get_thread_cpu_time() - start_time, is_background});
    });
  }

  void finish_phase(const char* name) { phases_.push_back({name, std::exchange(steps_, {})}); }
  void expect_first_bytes(size_t host) {
    EXPECT_TRUE(has_bytes(read_bytes(host, 0, 1000), content_.substr(0, 1000)));
  }

  std::vector<Step> steps_;
  std::vector<Phase> phases_;
};

std::vector<Phase> MeasuredRun::measure_phases() {
  write_small_records();
  start_measuring();
  add_record({pb::RECORD_COMMIT, kBatchCount, 1, 1});
  expect_first_bytes(0);
  finish_phase("index build");

  cut_power(1);
  get_value(start_server(1));
  expect_first_bytes(1);
  finish_phase("replay of the log");

  trim_records();
  simulator_.run_for(10s);
  finish_phase("snapshot");

  cut_power(0);
  get_value(start_server(0));
  expect_first_bytes(0);
  finish_phase("recovery from the snapshot");

  place_replica(2, pb::REPLICA_SYNCING);
  EXPECT_TRUE(wait_until_complete(2, 60s));
  expect_first_bytes(2);
  finish_phase("copy");
  simulator_.set_event_runner({});
  return std::move(phases_);
}

// The simulation is deterministic, so each step does the same work in both runs. Its minimum
// excludes the time that an interrupt or the hypervisor adds to one of them.
TEST(StepLengthTest, LargeIndexIsBuiltLoadedAndCopiedInTheBackground) {
  const std::vector<Phase> first_run = MeasuredRun().measure_phases();
  const std::vector<Phase> second_run = MeasuredRun().measure_phases();
  // The longest background step is an index build, which calibrates the bound to the machine.
  Duration longest_background_step{};
  for (size_t phase = 0; phase < first_run.size(); ++phase) {
    const auto& [name, steps] = first_run[phase];
    const std::vector<Step>& repeated_steps = second_run[phase].steps;
    ASSERT_TRUE(
        std::ranges::equal(steps, repeated_steps, {}, &Step::is_background, &Step::is_background))
        << name;
    Duration longest_step{};
    for (size_t index = 0; index < steps.size(); ++index) {
      Duration& longest = steps[index].is_background ? longest_background_step : longest_step;
      longest = std::max(longest, std::min(steps[index].cpu_time, repeated_steps[index].cpu_time));
    }
    EXPECT_LT(convert_to_seconds(longest_step), convert_to_seconds(longest_background_step) / 8)
        << name;
  }
}

}  // namespace
}  // namespace leasefs::data
