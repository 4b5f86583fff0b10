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

class StepLengthTest : public ServerFixture {
 protected:
  static constexpr uint32_t kBatchCount = 512;
  static constexpr uint32_t kExtentsPerBatch = 8192;
  static constexpr uint32_t kRecordSize = 2;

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
      Duration& longest = is_background ? longest_background_step_ : longest_step_;
      longest = std::max(longest, get_thread_cpu_time() - start_time);
    });
  }

  // The longest background step is an index build, which calibrates the bound to the machine.
  void expect_short_steps(const char* phase) {
    EXPECT_LT(convert_to_seconds(longest_step_), convert_to_seconds(longest_background_step_) / 8)
        << phase;
    longest_step_ = 0s;
  }
  void expect_first_bytes(size_t host) {
    EXPECT_TRUE(has_bytes(read_bytes(host, 0, 1000), content_.substr(0, 1000)));
  }

  Duration longest_step_{};
  Duration longest_background_step_{};
};

TEST_F(StepLengthTest, LargeIndexIsBuiltLoadedAndCopiedInTheBackground) {
  write_small_records();
  start_measuring();
  add_record({pb::RECORD_COMMIT, kBatchCount, 1, 1});
  expect_first_bytes(0);
  expect_short_steps("index build");

  cut_power(1);
  get_value(start_server(1));
  expect_first_bytes(1);
  expect_short_steps("replay of the log");

  trim_records();
  simulator_.run_for(10s);
  expect_short_steps("snapshot");

  cut_power(0);
  get_value(start_server(0));
  expect_first_bytes(0);
  expect_short_steps("recovery from the snapshot");

  place_replica(2, pb::REPLICA_SYNCING);
  ASSERT_TRUE(wait_until_complete(2, 60s));
  expect_first_bytes(2);
  expect_short_steps("copy");
  simulator_.set_event_runner({});
}

}  // namespace
}  // namespace leasefs::data
