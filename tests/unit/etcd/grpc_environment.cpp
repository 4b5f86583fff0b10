// gRPC ends its detached threads after the last channel has closed. If the program exits meanwhile,
// LeakSanitizer can report the memory that those threads are about to free.
#include <gtest/gtest.h>

#include <chrono>
#include <filesystem>
#include <thread>

namespace leasefs::etcd {
namespace {

std::ptrdiff_t count_threads() {
  return std::ranges::distance(std::filesystem::directory_iterator("/proc/self/task"));
}

class GrpcEnvironment : public testing::Environment {
 public:
  void SetUp() override { initial_thread_count_ = count_threads(); }

  void TearDown() override {
    const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
    while (count_threads() > initial_thread_count_ && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
  }

 private:
  std::ptrdiff_t initial_thread_count_ = 0;
};

const testing::Environment* const kEnvironment =
    testing::AddGlobalTestEnvironment(new GrpcEnvironment);

}  // namespace
}  // namespace leasefs::etcd
