// Runs seeds of the simulated cluster, each in its own process, so that an abort names its seed.
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "common/host.h"
#include "common/result.h"
#include "simulation/cluster/random_run.h"

namespace leasefs::simulation {
namespace {

constexpr size_t kMaxPrintedViolations = 3;
constexpr rlim_t kMaxCpuSecondsPerSeed = 300;

using Counters = std::map<std::string, uint64_t>;

struct Child {
  uint64_t seed;
  bool has_erasure_coding;
  bool has_metadata_disks;
  FILE* counter_file;
};

[[noreturn]] void run_child(const Child& child) {
  const rlimit limit{kMaxCpuSecondsPerSeed, kMaxCpuSecondsPerSeed};
  setrlimit(RLIMIT_CPU, &limit);
  RunResult result = run_seed(child.seed, child.has_erasure_coding, child.has_metadata_disks);
  result.violations.resize(std::min(result.violations.size(), kMaxPrintedViolations));
  for (const auto& violation : result.violations)
    fmt::print("seed {}: {}\n", child.seed, violation);
  fmt::print(child.counter_file, "{}", nlohmann::json(result.counters).dump());
  std::exit(result.violations.empty() ? 0 : 1);
}

class SeedRunner {
 public:
  void start_seed(uint64_t seed, bool has_erasure_coding, bool has_metadata_disks) {
    const Child child{seed, has_erasure_coding, has_metadata_disks, std::tmpfile()};
    LEASEFS_CHECK(child.counter_file != nullptr && std::fflush(stdout) == 0);
    const pid_t process_id = fork();
    LEASEFS_CHECK(process_id >= 0);
    if (process_id == 0) run_child(child);
    children_[process_id] = child;
  }

  void wait_for_seed() {
    int status = 0;
    const Child child = children_.extract(wait(&status)).mapped();
    ++finished_count_;
    if (status == 0) {
      LEASEFS_CHECK(std::fseek(child.counter_file, 0, SEEK_SET) == 0);
      const auto counters = nlohmann::json::parse(child.counter_file).get<Counters>();
      for (const auto& [name, count] : counters) counters_[name] += count;
    } else {
      ++failure_count_;
      fmt::print("FAILED seed {} (wait status {})\n", child.seed, status);
    }
    std::fclose(child.counter_file);
  }

  void print_summary() const {
    for (const auto& [name, count] : counters_) fmt::print("{:>12} {}\n", count, name);
    fmt::print("{} of {} seeds failed\n", failure_count_, finished_count_);
    if (failure_count_ == 0) return;
    fmt::print("To replay: LEASEFS_SIMULATION_LOG=debug leasefs_simulate --seed SEED\n");
  }

  [[nodiscard]] size_t get_running_count() const { return children_.size(); }
  [[nodiscard]] uint64_t get_failure_count() const { return failure_count_; }

 private:
  std::map<pid_t, Child> children_;
  Counters counters_;
  uint64_t finished_count_ = 0;
  uint64_t failure_count_ = 0;
};

int run_program(int argument_count, char** arguments) {
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint64_t seeds_per_job = 0;
  uint64_t max_failure_count = 20;
  bool has_erasure_coding = false;
  bool has_metadata_disks = false;
  unsigned job_count = get_usable_core_count();
  CLI::App app("Runs the simulated cluster under random faults.");
  app.add_option("--seed", first_seed, "The first seed");
  auto* count_option = app.add_option("--count", seed_count, "The number of consecutive seeds");
  app.add_option("--count-per-job", seeds_per_job, "The same, per job")->excludes(count_option);
  app.add_option("--jobs", job_count, "Parallel processes")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", max_failure_count, "Starts no seed after this many failures");
  app.add_flag("--erasure-coding", has_erasure_coding, "Use shards in place of mirrors");
  app.add_flag("--metadata-disks", has_metadata_disks, "Keep the metadata in checkpoints");
  CLI11_PARSE(app, argument_count, arguments);
  if (seeds_per_job > 0) seed_count = seeds_per_job * job_count;

  SeedRunner runner;
  for (uint64_t index = 0; index < seed_count && runner.get_failure_count() < max_failure_count;
       ++index) {
    runner.start_seed(first_seed + index, has_erasure_coding, has_metadata_disks);
    if (runner.get_running_count() == job_count) runner.wait_for_seed();
  }
  while (runner.get_running_count() > 0) runner.wait_for_seed();
  runner.print_summary();
  return runner.get_failure_count() == 0 ? 0 : 1;
}

}  // namespace
}  // namespace leasefs::simulation

int main(int argument_count, char** arguments) {
  return leasefs::simulation::run_program(argument_count, arguments);
}
