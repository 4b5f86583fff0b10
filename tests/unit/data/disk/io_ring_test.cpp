#include "data/disk/io_ring.h"

#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <unistd.h>

#include <future>

namespace leasefs::data {
namespace {

class NullOperation final : public IoRing::Operation {
 public:
  NullOperation(int& submitted_count, Callback on_completion)
      : submitted_count_(submitted_count), on_completion_(std::move(on_completion)) {}

  void prepare_entry(io_uring_sqe& entry) override {
    ++submitted_count_;
    io_uring_prep_nop(&entry);
  }
  ssize_t run_system_call() override { return 0; }
  void deliver_result() override { on_completion_(); }
  bool handle_completion(int /*result*/) override { return true; }

 private:
  int& submitted_count_;
  Callback on_completion_;
};

TEST(IoRingTest, ReapsCompletionsWhileItSubmitsABurst) {
  constexpr int kBurstSize = 300;
  RealRuntime runtime(1);
  int submitted_count = 0;
  int completed_count = 0;
  int max_unreaped_count = 0;
  ThreadSignal finished;
  const auto count_completion = [&] {
    max_unreaped_count = std::max(max_unreaped_count, submitted_count - completed_count);
    if (++completed_count == kBurstSize + 1) finished.notify();
  };
  const std::unique_ptr<IoRing> ring = IoRing::create(runtime).value();
  // From a completion, so that the ring's thread finds the whole burst queued.
  runtime.run_locked([&] {
    ring->submit_operation(std::make_unique<NullOperation>(submitted_count, [&] {
      count_completion();
      for (int index = 0; index < kBurstSize; ++index) {
        ring->submit_operation(std::make_unique<NullOperation>(submitted_count, count_completion));
      }
    }));
  });
  finished.wait();
  EXPECT_LE(max_unreaped_count, 16);
}

// The kernel always runs a sync on a worker thread.
class MemorySyncOperation final : public IoRing::Operation {
 public:
  explicit MemorySyncOperation(std::promise<int>& result) : result_(result) {}

  void prepare_entry(io_uring_sqe& entry) override { io_uring_prep_fsync(&entry, descriptor_, 0); }
  ssize_t run_system_call() override { return fsync(descriptor_); }
  void deliver_result() override {}
  bool handle_completion(int result) override {
    result_.set_value(result);
    return true;
  }

 private:
  const int descriptor_ = memfd_create("synced", 0);
  std::promise<int>& result_;
};

// Exits with the error number of the sync.
void sync_at_thread_limit() {
  constexpr uid_t kUnprivilegedUserId = 65534;  // RLIMIT_NPROC does not limit root.
  RealRuntime runtime(1);
  const std::unique_ptr<IoRing> ring = IoRing::create(runtime).value();
  const rlimit no_threads{};
  LEASEFS_CHECK(geteuid() != 0 || setuid(kUnprivilegedUserId) == 0);
  LEASEFS_CHECK(setrlimit(RLIMIT_NPROC, &no_threads) == 0);
  std::promise<int> result;
  runtime.run_locked(
      [&] { ring->submit_operation(std::make_unique<MemorySyncOperation>(result)); });
  _exit(-result.get_future().get());
}

TEST(IoRingTest, SyncSucceedsAtTheThreadLimit) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(sync_at_thread_limit(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace leasefs::data
