// Runs one program on many ranks, in worker processes on one or more machines.
#pragma once

#include <sys/types.h>

#include "bench/phase.h"
#include "bench/worker.h"

namespace leasefs::bench {

struct JobOptions {
  TargetOptions target;
  uint32_t client_count = 32;        // The writers, on all machines.
  uint32_t reader_count = 0;         // Divided among the machines like the writers.
  uint32_t clients_per_process = 0;  // 0: one process per core, within the open-file limit.
  std::optional<uint64_t> seed;      // Absent: random.
  FileContent::Stream data_file;     // Null: incompressible bytes.
  std::string directory;             // Empty: "/bench-<seed>".
  std::string erasure_coding;        // "K+M" for that directory, which must then be new; or empty.

  std::optional<RankRange> local_ranks;  // Absent: all writers.
  std::string coordinator_address;
  bool has_readers_on_coordinator = false;  // Otherwise they are distributed like the writers.
  Duration join_timeout = 10min;

  // Called at each progress interval with this machine's progress in the current phase.
  std::function<void(const std::string& phase, uint64_t byte_count)> on_progress;
};

// The processes form a tree: workers report to their machine's Job, and those to the coordinator's.
// The process must have a single thread, because the Job forks it.
class Job {
 public:
  // `workload` holds the options that must be equal on all machines.
  static Result<std::unique_ptr<Job>> join(JobOptions options, Json workload);
  Job(JobOptions options, Json workload, Rendezvous rendezvous);
  ~Job();

  [[nodiscard]] uint64_t get_seed() const { return seed_; }
  [[nodiscard]] uint32_t get_first_local_rank() const { return options_.local_ranks->offset; }
  [[nodiscard]] std::string get_directory() const;
  [[nodiscard]] uint32_t get_clients_per_process() const;

  // Runs `program` with a connected client, once the directory exists.
  // Returns the workload, the way it ran, what `summarize` returns, and "verified". On machines
  // other than the coordinator it returns only the local ranks and "verified". Call it once.
  Result<Json> run_program(const RankProgram& program,
                           const std::function<Json(const RunRecord&)>& summarize);

 private:
  struct Child {
    std::string name;
    MessageSocket socket;
    pid_t process_id = 0;  // 0 for another machine.
  };

  [[nodiscard]] std::vector<WorkerOptions> plan_workers() const;
  Status start_workers(const RankProgram& program);
  Status start_worker(WorkerOptions options, ProgressCounter& progress, const RankProgram& program);
  Status run_barriers();
  Status collect_arrivals(Phase& phase);
  Status wait_for_coordinator(const wire::Arrival* arrival);
  void sample_progress(const std::string& phase_name, wire::Samples& series);
  void abort_run(const Error& error);
  [[nodiscard]] Json build_result(Json summary) const;

  JobOptions options_;
  Json workload_;
  uint64_t seed_;
  std::optional<MessageSocket> coordinator_;
  std::vector<Child> children_;
  size_t machine_count_;
  std::span<ProgressCounter> progress_counters_;
  uint64_t phase_byte_count_ = 0;
  RunRecord record_;
};

}  // namespace leasefs::bench
