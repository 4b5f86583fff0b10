// One worker process: a thread for each of its ranks, and their side of the barriers.
#pragma once

#include <condition_variable>

#include "bench/message_socket.h"
#include "bench/rank.h"
#include "bench/rendezvous.h"
#include "common/mutex.h"

namespace leasefs::bench {

// In memory that a worker shares with its parent.
struct alignas(64) ProgressCounter {
  std::atomic<uint64_t> byte_count = 0;
};

struct WorkerOptions {
  RankRole role = RankRole::kWriter;
  RankRange ranks;
  uint64_t seed = 0;
  TargetOptions target;
  FileContent::Stream data_file;
};

class Worker {
 public:
  Worker(WorkerOptions options, MessageSocket parent, ProgressCounter& progress)
      : options_(std::move(options)), parent_(std::move(parent)), progress_(progress) {}

  // Runs `program` on every rank. On an error, reports it to the parent and ends the process.
  void run_ranks(const RankProgram& program);

  // The following methods serve Rank and are thread-safe.
  Target& get_target() { return *target_; }
  std::shared_ptr<const FileContent> get_content(uint64_t generation);
  // The result becomes ready when the barrier is released.
  std::shared_future<void> add_arrival(uint64_t barrier_index, const wire::Arrival& arrival);
  void add_progress(uint64_t byte_count) {
    progress_.byte_count.fetch_add(byte_count, std::memory_order_relaxed);
  }

 private:
  struct Barrier {
    uint32_t arrived_count = 0;
    wire::Arrival arrival;
    std::promise<void> release;
    std::shared_future<void> released = release.get_future().share();
  };

  void run_rank(uint32_t index, const RankProgram& program);
  void forward_barriers();
  void add_resource_usage(wire::Arrival& arrival);
  [[noreturn]] void fail_run(const std::string& message);

  WorkerOptions options_;
  MessageSocket parent_;
  ProgressCounter& progress_;
  std::unique_ptr<Target> target_;
  double reported_cpu_seconds_ = 0;

  Mutex content_mutex_;
  std::map<uint64_t, std::weak_ptr<const FileContent>> contents_ ABSL_GUARDED_BY(content_mutex_);

  Mutex mutex_;  // Also serializes the sends to `parent_`.
  std::condition_variable_any all_arrived_;
  std::map<uint64_t, Barrier> barriers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::bench
