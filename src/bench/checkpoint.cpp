#include "bench/checkpoint.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <filesystem>
#include <future>

#include "bench/call_times.h"
#include "bench/checkpoint_files.h"
#include "bench/timeline.h"

namespace leasefs::bench {
namespace {

using View = CheckpointFiles::View;

// The phases of one checkpoint, whose durations add up to its stall.
struct StallPhases {
  const char* create;
  const char* write;
  const char* publish;
};
constexpr StallPhases kTimedPhases{"create", kWritePhase, "publish"};
constexpr StallPhases kSetupPhases{"setup", "setup", "setup"};

constexpr const char* kStoredBytesSample = "stored_bytes";

// The older checkpoint that the readers analyze. Timed checkpoints have generations from 1.
constexpr uint32_t kAnalysisGeneration = 0;
constexpr uint64_t kMaxAnalysisSize = kGiB;

CheckpointOptions get_analysis_options(CheckpointOptions options) {
  options.size = std::min(options.size, std::max(kMaxAnalysisSize, options.file_count * kMiB));
  options.pattern = PatternKind::kSegmented;
  options.record_size = 0;
  return options;
}

class CheckpointProgram {
 public:
  CheckpointProgram(const Job& job, const JobOptions& job_options, const CheckpointOptions& options)
      : options_(options),
        has_readers_(job_options.reader_count > 0),
        files_(job, job_options.client_count, options),
        analysis_files_(job, job_options.client_count, get_analysis_options(options)) {}

  Status run_rank(Rank& rank) const {
    if (options_.verify_only) return verify_checkpoint(rank, options_.repeat_count);
    if (has_readers_) RETURN_IF_ERROR(write_analysis_checkpoint(rank));
    for (uint32_t generation = 1; generation <= options_.repeat_count; ++generation) {
      // Held here, so that the write and the verification generate it only once.
      const auto content =
          rank.get_role() == RankRole::kWriter ? rank.get_content(generation) : nullptr;
      RETURN_IF_ERROR(run_timed_checkpoint(rank, generation));
      rank.wait_for_barriers();
      if (rank.get_role() == RankRole::kWriter) RETURN_IF_ERROR(rank.connect_new_client());
      RETURN_IF_ERROR(verify_checkpoint(rank, generation));
    }
    if (rank.get_role() != RankRole::kController) return {};
    if (!options_.data_file_path.empty()) record_stored_bytes(rank);
    return remove_files(rank.get_client());
  }

 private:
  static Status write_checkpoint(const CheckpointFiles& files, const View& view,
                                 const StallPhases& phases) {
    // A rank that owns no file works only in the write phase, and is not woken for the others.
    const auto begin_owner_phase = [&](const char* phase) {
      view.rank.arrive_at_barrier(phase);
      if (files.owns_files(view.rank)) view.rank.wait_for_barriers();
    };
    begin_owner_phase(phases.create);
    ASSIGN_OR_RETURN(const auto owned_handles, files.create_files(view));
    view.rank.begin_phase(phases.write);
    RETURN_IF_ERROR(files.write_bodies(view, owned_handles));
    begin_owner_phase(phases.publish);
    RETURN_IF_ERROR(files.publish_files(view, owned_handles));
    view.rank.begin_phase(kUntimedPhase);
    return {};
  }

  // Returns when the checkpoint starts. The writers do not wait for `rank` until it has ended.
  static void arrive_at_checkpoint_barriers(Rank& rank, const StallPhases& phases) {
    rank.begin_phase(phases.create);
    for (const char* phase : {phases.write, phases.publish, kUntimedPhase}) {
      rank.arrive_at_barrier(phase);
    }
  }

  Status write_analysis_checkpoint(Rank& rank) const {
    if (rank.get_role() == RankRole::kWriter) {
      return write_checkpoint(analysis_files_, {rank, kAnalysisGeneration}, kSetupPhases);
    }
    arrive_at_checkpoint_barriers(rank, kSetupPhases);
    return {};
  }

  Status run_timed_checkpoint(Rank& rank, uint32_t generation) const {
    if (rank.get_role() == RankRole::kWriter) {
      return write_checkpoint(files_, {rank, generation}, kTimedPhases);
    }
    if (rank.get_role() == RankRole::kReader) {
      const View view{rank, kAnalysisGeneration};
      arrive_at_checkpoint_barriers(rank, kTimedPhases);
      return analysis_files_.run_analysis_reads(view);
    }
    arrive_at_checkpoint_barriers(rank, kTimedPhases);
    auto removal = std::async(std::launch::async, [&] {
      return generation > 1 ? files_.remove_files(rank.get_client(), generation - 1) : Status();
    });
    if (options_.report_timeline) RETURN_IF_ERROR(record_server_timeline(rank, generation));
    return removal.get();
  }

  Status verify_checkpoint(Rank& rank, uint32_t generation) const {
    std::optional<View> view;
    if (rank.get_role() == RankRole::kWriter) view.emplace(View{rank, generation});
    rank.begin_phase(kVerifyPhase);
    if (view) RETURN_IF_ERROR(files_.verify_files(*view));
    rank.begin_phase(kUntimedPhase);
    return {};
  }

  // The benchmark also runs without operator rights, and on other file systems.
  void record_stored_bytes(Rank& rank) const {
    if (const auto byte_count = files_.read_stored_bytes(rank, options_.repeat_count)) {
      rank.record_sample(kStoredBytesSample, static_cast<double>(*byte_count));
    } else {
      spdlog::warn("stored_bytes is not reported: {}", byte_count.error().message);
    }
  }

  Status remove_files(FileClient& client) const {
    if (has_readers_) RETURN_IF_ERROR(analysis_files_.remove_files(client, kAnalysisGeneration));
    return options_.keep_files ? Status() : files_.remove_files(client, options_.repeat_count);
  }

  CheckpointOptions options_;
  bool has_readers_;
  CheckpointFiles files_;
  CheckpointFiles analysis_files_;
};

Json summarize_repeat(const RunRecord& record, size_t index, const CheckpointOptions& options) {
  const Phase& create = *record.find_phases(kTimedPhases.create)[index];
  const Phase& write = *record.find_phases(kTimedPhases.write)[index];
  const Phase& publish = *record.find_phases(kTimedPhases.publish)[index];
  const Phase& verify = *record.find_phases(kVerifyPhase)[index];
  const double stall_seconds = create.seconds + write.seconds + publish.seconds;
  const Distribution client_seconds = write.get_samples(kClientSample);
  Json summary{{"stall_s", stall_seconds},
               {"write_mib_s",
                compute_mib_per_second(write.get_samples(kBytesSample).get_sum(), stall_seconds)},
               {"read_mib_s", compute_mib_per_second(options.size, verify.seconds)},
               {"client_p50_s", client_seconds.get_percentile(50)},
               {"client_p99_s", client_seconds.get_percentile(99)},
               {"create_s", create.seconds},
               {"open_s", write.get_samples(kOpenSample).get_max()},
               {"write_s", write.get_samples(kWriteSample).get_max()},
               {"close_s", write.get_samples(kCloseSample).get_max()},
               {"publish_s", publish.seconds},
               {"write_cpu_s", write.get_samples(kCpuSecondsSample).get_sum()},
               {"read_cpu_s", verify.get_samples(kCpuSecondsSample).get_sum()},
               {"start_unix_s", create.end_unix_seconds - create.seconds},
               {"calls", summarize_calls(write)},
               {"machine_times", summarize_machines(write, create.seconds)}};
  if (options.report_series) summary["write_series_mib_s"] = write.get_mib_per_second_series();
  if (options.report_timeline) {
    summary["timeline"] = summarize_timeline(record, index + 1, write, create.seconds);
  }
  return summary;
}

Json summarize_run(const RunRecord& record, const CheckpointOptions& options) {
  double read_seconds = 0;
  for (const Phase* phase : record.find_phases(kVerifyPhase)) {
    read_seconds = std::max(read_seconds, phase->seconds);
  }
  Json summary;
  if (!options.verify_only) {
    Json repeats = Json::array();
    for (size_t index = 0; index < options.repeat_count; ++index) {
      repeats.push_back(summarize_repeat(record, index, options));
    }
    summary["repeats"] = repeats;
    const Json& worst = *std::max_element(
        repeats.begin(), repeats.end(),
        [](const Json& left, const Json& right) { return left["stall_s"] < right["stall_s"]; });
    for (const char* field : {"stall_s", "write_mib_s", "client_p50_s", "client_p99_s"}) {
      summary[field] = worst[field];
    }
  }
  summary["read_mib_s"] = compute_mib_per_second(options.size, read_seconds);
  if (const Distribution bytes = record.get_samples(kStoredBytesSample); bytes.get_count() > 0) {
    summary["stored_bytes"] = static_cast<uint64_t>(bytes.get_max());
  }
  if (options.report_series) summary["series_interval_s"] = convert_to_seconds(kProgressInterval);
  if (const Distribution reads = record.get_samples(kAnalysisReadSample); reads.get_count() > 0) {
    summary["reader_read_count"] = reads.get_count();
    summary["reader_p50_s"] = reads.get_percentile(50);
    summary["reader_p99_s"] = reads.get_percentile(99);
    summary["reader_max_s"] = reads.get_max();
  }
  return summary;
}

std::string get_pattern_name(PatternKind kind) {
  const auto& names = get_pattern_names();
  return std::ranges::find(names, kind, [](const auto& entry) { return entry.second; })->first;
}

Status check_options(const JobOptions& job_options, const CheckpointOptions& options) {
  if (options.size / options.file_count < CheckpointFiles::kHeaderSize) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--size {} is too small for {} files with a header of {} bytes each",
                      options.size, options.file_count, CheckpointFiles::kHeaderSize);
  }
  if (options.record_size > FileContent::kMaxRangeLength) {
    return make_error(ErrorCode::kInvalidArgument, "--record-size {} exceeds the limit of {}",
                      options.record_size, format_size(FileContent::kMaxRangeLength));
  }
  if (options.report_timeline) {
    RETURN_IF_ERROR(client::load_client_config(job_options.target.config_path));
  }
  if (options.verify_only && !job_options.seed) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--verify-only requires the --seed of the run that wrote the files");
  }
  return {};
}

}  // namespace

const std::map<std::string, PatternKind>& get_pattern_names() {
  static const std::map<std::string, PatternKind> names{{"segmented", PatternKind::kSegmented},
                                                        {"strided", PatternKind::kStrided},
                                                        {"grid", PatternKind::kGrid},
                                                        {"mesh", PatternKind::kMesh},
                                                        {"contiguous", PatternKind::kContiguous}};
  return names;
}

Result<Json> run_checkpoint_benchmark(const JobOptions& job_options,
                                      const CheckpointOptions& options) {
  RETURN_IF_ERROR(check_options(job_options, options));
  JobOptions loaded_options = job_options;
  if (!options.data_file_path.empty()) {
    ASSIGN_OR_RETURN(loaded_options.data_file, FileContent::load_data_file(options.data_file_path));
  }
  const std::string data_file_name = std::filesystem::path(options.data_file_path).filename();
  const Json workload{
      {"benchmark", "checkpoint"},
      {"pattern", get_pattern_name(options.pattern)},
      {"read_pattern", get_pattern_name(options.read_pattern)},
      {"data", data_file_name.empty() ? "incompressible" : data_file_name},
      {"size_bytes", options.size},
      {"files", options.file_count},
      {"record_size", options.record_size == 0 ? Json("default") : Json(options.record_size)},
      {"records_per_call", options.records_per_call},
      {"skew", options.skew},
      {"repeat", options.repeat_count},
      {"verify_only", options.verify_only}};
  ASSIGN_OR_RETURN(const auto job, Job::join(std::move(loaded_options), workload));
  const CheckpointProgram program(*job, job_options, options);
  return job->run_program([&](Rank& rank) { return program.run_rank(rank); },
                          [&](const RunRecord& record) { return summarize_run(record, options); });
}

}  // namespace leasefs::bench
