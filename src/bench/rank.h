// What a benchmark program sees of its run. Each rank is a thread that runs the same program.
#pragma once

#include <atomic>
#include <future>
#include <map>

#include "bench/bench.pb.h"
#include "bench/file_content.h"
#include "bench/target.h"

namespace leasefs::bench {

class Worker;

// Roles never share a process. Each run has one controller, on the coordinator's machine.
enum class RankRole { kWriter, kReader, kController };

class Stopwatch {
 public:
  [[nodiscard]] double get_seconds() const { return convert_to_seconds(Clock::now() - start_); }
  // Returns the elapsed seconds and starts again.
  double take_seconds() {
    const auto previous_start = std::exchange(start_, Clock::now());
    return convert_to_seconds(start_ - previous_start);
  }

 private:
  using Clock = std::chrono::steady_clock;
  Clock::time_point start_ = Clock::now();
};

// Barriers divide a run into phases. Every rank passes the same sequence of barriers.
class Rank {
 public:
  static constexpr int kMaxMismatchCount = 4;  // Further ones of a rank and phase are dropped.

  Rank(Worker& worker, RankRole role, uint32_t index)
      : worker_(worker), role_(role), index_(index) {}

  [[nodiscard]] RankRole get_role() const { return role_; }
  // Among the ranks of this role, on all machines.
  [[nodiscard]] uint32_t get_index() const { return index_; }
  [[nodiscard]] Target& get_target() const;
  // The ranks of a process share the result. Takes about 20 ms for a new `generation`.
  [[nodiscard]] std::shared_ptr<const FileContent> get_content(uint64_t generation) const;

  // Replaces this rank's client with one that has a new identity, or uses the next mount.
  Status connect_new_client();
  [[nodiscard]] FileClient& get_client() const { return *client_; }

  // Waits until every rank has arrived at the barrier that starts `phase`.
  void begin_phase(const std::string& phase) {
    arrive_at_barrier(phase);
    wait_for_barriers();
  }
  // Arrives without waiting, so that the rank can work on while the others pass the barrier.
  void arrive_at_barrier(const std::string& phase);
  // Both refer to every barrier that this rank has arrived at.
  void wait_for_barriers() const;
  [[nodiscard]] bool are_barriers_released() const;

  // Both count towards the phase that this rank's next arrival ends.
  void record_sample(const std::string& name, double value) { samples_[name].push_back(value); }
  void record_mismatch(std::string description);

  // Feeds the progress bar and the throughput series, which count only writers.
  void add_progress(uint64_t byte_count) const;

 private:
  Worker& worker_;
  RankRole role_;
  uint32_t index_;
  uint32_t connection_count_ = 0;
  uint64_t arrival_count_ = 0;
  std::shared_future<void> last_barrier_released_;
  std::map<std::string, std::vector<double>> samples_;
  std::vector<std::string> mismatches_;
  std::unique_ptr<FileClient> client_;
};

// An error ends the run on every machine.
using RankProgram = std::function<Status(Rank&)>;

}  // namespace leasefs::bench
