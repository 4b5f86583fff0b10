// Runs whole benchmarks, with their worker processes, on a local directory.
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/wait.h>

#include <fstream>

#include "bench/checkpoint.h"
#include "bench/history.h"
#include "bench/small_files.h"

namespace leasefs::bench {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

std::string find_free_address() {
  const auto listener = MessageSocket::listen("127.0.0.1:0");
  sockaddr_in endpoint{};
  socklen_t length = sizeof(endpoint);
  ::getsockname(listener->get_descriptor(), reinterpret_cast<sockaddr*>(&endpoint), &length);
  return fmt::format("127.0.0.1:{}", ntohs(endpoint.sin_port));
}

std::string describe_outcome(const Result<Json>& result) {
  return result ? result->dump() : result.error().message;
}

class BenchmarkTest : public testing::Test {
 protected:
  static constexpr const char* kVerified = "\"verified\":true";

  void SetUp() override { fs::create_directories(root_); }
  void TearDown() override { fs::remove_all(root_); }

  std::string run_checkpoint() {
    return describe_outcome(run_checkpoint_benchmark(job_, options_));
  }

  // Leaves a checkpoint, selects --verify-only, and returns the path of one of its files.
  fs::path keep_checkpoint() {
    options_.keep_files = true;
    EXPECT_THAT(run_checkpoint(), HasSubstr(kVerified));
    options_.verify_only = true;
    EXPECT_THAT(run_checkpoint(), HasSubstr(kVerified));
    return root_ / "run/checkpoint-1.2";
  }

  // Runs `ranks` of the checkpoint in another process, as another machine would.
  pid_t start_machine(RankRange ranks) {
    const pid_t process_id = ::fork();
    if (process_id != 0) return process_id;
    job_.local_ranks = ranks;
    std::_Exit(run_checkpoint_benchmark(job_, options_) ? EXIT_SUCCESS : EXIT_FAILURE);
  }
  static bool wait_for_success(pid_t process_id) {
    int status = -1;
    ::waitpid(process_id, &status, 0);
    return status == 0;
  }

  fs::path root_ = fs::temp_directory_path() / fmt::format("leasefs-bench-test-{}", ::getpid());
  JobOptions job_{.target = {.mount_directories = {root_}},
                  .client_count = 6,
                  .clients_per_process = 4,
                  .seed = 1,
                  .directory = "/run"};
  CheckpointOptions options_{.size = 3 * kMiB + 1};
};

TEST_F(BenchmarkTest, EveryPatternVerifiesAndLeavesNoFiles) {
  job_.reader_count = 2;
  options_.repeat_count = 2;
  options_.records_per_call = 3;
  options_.skew = 0.5;
  for (const auto kind : {PatternKind::kSegmented, PatternKind::kStrided, PatternKind::kGrid}) {
    options_.pattern = kind;
    options_.reopens_for_analysis = kind == PatternKind::kStrided;
    const auto result = run_checkpoint_benchmark(job_, options_);
    ASSERT_THAT(describe_outcome(result), HasSubstr(kVerified));
    EXPECT_EQ(result->at("stall_s"),
              std::max(result->at("repeats")[0]["stall_s"], result->at("repeats")[1]["stall_s"]));
    EXPECT_GE(result->at("reader_read_count"), 4);
    EXPECT_TRUE(fs::is_empty(root_));
  }
}

TEST_F(BenchmarkTest, FindsAChangedByteInTheHeaderTheBodyOrAtTheEnd) {
  const fs::path path = keep_checkpoint();
  for (const auto read_pattern : {PatternKind::kContiguous, PatternKind::kStrided}) {
    options_.read_pattern = read_pattern;
    for (const uint64_t offset : {uint64_t{0}, uint64_t{400'000}, fs::file_size(path) - 1}) {
      std::fstream file(path);
      const auto original = static_cast<char>(file.seekg(offset).get());
      file.seekp(offset).put(static_cast<char>(~original)).flush();
      EXPECT_THAT(run_checkpoint(), testing::AllOf(HasSubstr("\"verified\":false"),
                                                   HasSubstr(fmt::format("offset {} is", offset))));
      file.seekp(offset).put(original);
    }
  }
}

TEST_F(BenchmarkTest, FindsAWrongSizeAndAMissingFile) {
  const fs::path path = keep_checkpoint();
  fs::resize_file(path, fs::file_size(path) + 1);
  EXPECT_THAT(run_checkpoint(), HasSubstr("the size is"));
  fs::resize_file(path, 5000);
  EXPECT_THAT(run_checkpoint(), HasSubstr("returned 0 bytes"));
  fs::remove(path);
  EXPECT_THAT(run_checkpoint(), HasSubstr("checkpoint-1.2: No such file"));
}

TEST_F(BenchmarkTest, MachinesShareOneSeedAndOneResult) {
  job_.seed.reset();
  job_.reader_count = 2;
  job_.coordinator_address = find_free_address();
  const std::array machines{start_machine({1, 2}), start_machine({3, 3})};
  job_.local_ranks = {0, 1};
  EXPECT_THAT(run_checkpoint(), testing::AllOf(HasSubstr(kVerified), HasSubstr("\"machines\":3")));
  for (const pid_t machine : machines) EXPECT_TRUE(wait_for_success(machine));
}

TEST_F(BenchmarkTest, RefusesAMachineWithOtherOptionsOrOverlappingRanks) {
  job_.coordinator_address = find_free_address();
  job_.local_ranks = {0, 3};
  pid_t machine = start_machine({2, 4});
  EXPECT_THAT(run_checkpoint(), HasSubstr("given to two machines"));
  EXPECT_FALSE(wait_for_success(machine));

  machine = start_machine({3, 3});
  ++options_.file_count;
  EXPECT_THAT(run_checkpoint(), HasSubstr("but the coordinator runs"));
  EXPECT_FALSE(wait_for_success(machine));
}

TEST_F(BenchmarkTest, AnErrorOnOneMachineEndsTheRunOnAll) {
  job_.coordinator_address = find_free_address();
  job_.target.mount_directories = {root_ / "missing"};
  const pid_t machine = start_machine({3, 3});
  job_.target.mount_directories = {root_};
  job_.local_ranks = {0, 3};
  EXPECT_THAT(run_checkpoint(), HasSubstr("missing/run/checkpoint"));
  EXPECT_FALSE(wait_for_success(machine));
}

TEST_F(BenchmarkTest, HistoryAndSmallFilesVerifyAndLeaveNoFiles) {
  EXPECT_THAT(describe_outcome(run_small_file_benchmark(job_, {.files_per_client = 3})),
              HasSubstr(kVerified));
  job_.reader_count = 2;
  EXPECT_THAT(
      describe_outcome(run_history_benchmark(job_, {.record_count = 5, .record_size = 999})),
      HasSubstr(kVerified));
  EXPECT_TRUE(fs::is_empty(root_));
}

}  // namespace
}  // namespace leasefs::bench
