#include "bench/small_files.h"

#include <array>

#include "bench/verifier.h"

namespace leasefs::bench {
namespace {

constexpr const char* kLatencySample = "latency_s";

// One rank's operations on single files.
class FileOperations {
 public:
  FileOperations(Rank& rank, uint64_t file_size)
      : rank_(rank), file_size_(file_size), verifier_(rank) {}

  Status create_file(const ExpectedFile& file) {
    ASSIGN_OR_RETURN(const auto handle, rank_.get_client().open_file(file.path, OpenMode::kCreate));
    RETURN_IF_ERROR(write_range(*handle, file, {0, file_size_}));
    return handle->close();
  }
  Status stat_file(const ExpectedFile& file) {
    ASSIGN_OR_RETURN(const uint64_t size, rank_.get_client().get_file_size(file.path));
    verifier_.verify_size(file.path, size, file_size_);
    return {};
  }
  Status read_file(const ExpectedFile& file) {
    return verifier_.verify_closed_file(file, {0, file_size_}, file_size_);
  }
  Status remove_file(const ExpectedFile& file) { return rank_.get_client().remove_file(file.path); }

 private:
  Rank& rank_;
  uint64_t file_size_;
  Verifier verifier_;
};

struct Step {
  std::string phase;
  Status (FileOperations::*operation)(const ExpectedFile&);
};

std::array<Step, 4> get_steps() {
  return {{{"create", &FileOperations::create_file},
           {"stat", &FileOperations::stat_file},
           {"read", &FileOperations::read_file},
           {"remove", &FileOperations::remove_file}}};
}

Status run_rank(Rank& rank, const std::string& directory, const SmallFileOptions& options) {
  const auto content = rank.get_content(0);
  const uint64_t file_count = rank.get_role() == RankRole::kWriter ? options.files_per_client : 0;
  FileOperations operations(rank, options.file_size);
  for (const auto& [phase, operation] : get_steps()) {
    rank.begin_phase(phase);
    for (uint64_t index = 0; index < file_count; ++index) {
      const ExpectedFile file{
          admin::join_path(directory, fmt::format("file.{}.{}", rank.get_index(), index)),
          rank.get_index() * file_count + index, content.get()};
      const Stopwatch latency;
      RETURN_IF_ERROR((operations.*operation)(file));
      rank.record_sample(kLatencySample, latency.get_seconds());
    }
    rank.begin_phase(kUntimedPhase);
    if (operation == &FileOperations::create_file) RETURN_IF_ERROR(rank.connect_new_client());
  }
  return {};
}

Json summarize_run(const RunRecord& record, double total_size) {
  Json summary;
  for (const Step& step : get_steps()) {
    const Phase& phase = record.get_first_phase(step.phase);
    const Distribution latency = phase.get_samples(kLatencySample);
    summary[step.phase + "_per_s"] = latency.get_count() / phase.seconds;
    summary[step.phase + "_p50_s"] = latency.get_percentile(50);
    summary[step.phase + "_p99_s"] = latency.get_percentile(99);
  }
  summary["write_mib_s"] =
      compute_mib_per_second(total_size, record.get_first_phase("create").seconds);
  summary["read_mib_s"] =
      compute_mib_per_second(total_size, record.get_first_phase("read").seconds);
  return summary;
}

}  // namespace

Result<Json> run_small_file_benchmark(const JobOptions& job_options,
                                      const SmallFileOptions& options) {
  const uint64_t file_count = uint64_t{job_options.client_count} * options.files_per_client;
  const Json workload{
      {"benchmark", "metadata"}, {"files", file_count}, {"file_size_bytes", options.file_size}};
  ASSIGN_OR_RETURN(const auto job, Job::join(job_options, workload));
  return job->run_program([&](Rank& rank) { return run_rank(rank, job->get_directory(), options); },
                          [&](const RunRecord& record) {
                            return summarize_run(record, file_count * options.file_size);
                          });
}

}  // namespace leasefs::bench
