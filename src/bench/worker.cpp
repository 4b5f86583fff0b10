#include "bench/worker.h"

#include <absl/time/time.h>
#include <sys/resource.h>

#include <cstdlib>
#include <thread>

#include "bench/phase.h"

namespace leasefs::bench {
namespace {

std::string_view get_role_name(RankRole role) {
  if (role == RankRole::kController) return "controller";
  return role == RankRole::kWriter ? "client" : "reader";
}

}  // namespace

void Worker::run_ranks(const RankProgram& program) {
  auto target = Target::create(options_.target);
  if (!target) fail_run(target.error().message);
  target_ = std::move(*target);
  std::vector<std::jthread> threads;
  try {
    for (uint32_t index = 0; index < options_.ranks.count; ++index) {
      threads.emplace_back([&, index] { run_rank(options_.ranks.offset + index, program); });
    }
  } catch (const std::system_error& error) {
    fail_run(fmt::format("cannot start {} threads: {}", options_.ranks.count, error.what()));
  }
  forward_barriers();
}

std::shared_ptr<const FileContent> Worker::get_content(uint64_t generation) {
  const MutexLock lock(content_mutex_);
  auto content = contents_[generation].lock();
  if (!content) {
    content = std::make_shared<const FileContent>(options_.seed, generation, options_.data_file);
    contents_[generation] = content;
  }
  return content;
}

std::shared_future<void> Worker::add_arrival(uint64_t barrier_index, const wire::Arrival& arrival) {
  const MutexLock lock(mutex_);
  Barrier& barrier = barriers_[barrier_index];
  LEASEFS_CHECK(barrier.arrived_count == 0 || barrier.arrival.next_phase() == arrival.next_phase());
  barrier.arrival.MergeFrom(arrival);
  if (++barrier.arrived_count == options_.ranks.count) all_arrived_.notify_one();
  return barrier.released;
}

void Worker::run_rank(uint32_t index, const RankProgram& program) {
  Rank rank(*this, options_.role, index);
  rank.begin_phase(kConnectPhase);
  if (Status status = rank.connect_new_client().and_then([&] { return program(rank); }); !status) {
    fail_run(fmt::format("{} {}: {}", get_role_name(options_.role), index, status.error().message));
  }
  rank.begin_phase("");
}

void Worker::forward_barriers() {
  bool is_last = false;
  for (uint64_t barrier_index = 0; !is_last; ++barrier_index) {
    MutexLock lock(mutex_);
    Barrier& barrier = barriers_[barrier_index];
    all_arrived_.wait(lock, [&] { return barrier.arrived_count == options_.ranks.count; });
    is_last = barrier.arrival.next_phase().empty();
    if (options_.role == RankRole::kWriter) add_resource_usage(barrier.arrival);
    const Status sent = parent_.send(barrier.arrival);
    std::promise<void> promise = std::move(barrier.release);
    barriers_.erase(barrier_index);
    lock.unlock();

    wire::Release release;
    if (!sent || !parent_.receive(release) || !release.error().empty()) std::_Exit(EXIT_FAILURE);
    promise.set_value();
  }
}

void Worker::add_resource_usage(wire::Arrival& arrival) {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  const double cpu_seconds = absl::ToDoubleSeconds(absl::DurationFromTimeval(usage.ru_utime) +
                                                   absl::DurationFromTimeval(usage.ru_stime));
  add_sample(arrival, kCpuSecondsSample,
             cpu_seconds - std::exchange(reported_cpu_seconds_, cpu_seconds));
  add_sample(arrival, kPeakRssSample, usage.ru_maxrss * kKiB);
}

void Worker::fail_run(const std::string& message) {
  wire::Arrival failure;
  failure.set_error(message);
  const MutexLock lock(mutex_);
  std::ignore = parent_.send(failure);  // The parent also notices the closed socket.
  std::_Exit(EXIT_FAILURE);
}

}  // namespace leasefs::bench
