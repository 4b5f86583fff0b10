#include "data/disk/io_ring.h"

#include <gtest/gtest.h>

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
  bool handle_completion(int /*result*/) override {
    on_completion_();
    return true;
  }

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
  ring->submit_operation(std::make_unique<NullOperation>(submitted_count, [&] {
    count_completion();
    for (int index = 0; index < kBurstSize; ++index) {
      ring->submit_operation(std::make_unique<NullOperation>(submitted_count, count_completion));
    }
  }));
  finished.wait();
  EXPECT_LE(max_unreaped_count, 16);
}

}  // namespace
}  // namespace leasefs::data
