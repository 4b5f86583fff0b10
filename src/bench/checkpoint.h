// The main job: many clients write a checkpoint into a few shared files, and others verify it.
#pragma once

#include "bench/access_pattern.h"
#include "bench/job.h"

namespace leasefs::bench {

struct CheckpointOptions {
  uint64_t size = kGiB;  // Of all files together.
  uint32_t file_count = 4;
  PatternKind pattern = PatternKind::kSegmented;
  PatternKind read_pattern = PatternKind::kContiguous;  // Or kStrided.
  uint64_t record_size = 0;                             // See PatternOptions.
  uint32_t records_per_call = 1;
  double skew = 0;
  uint32_t repeat_count = 1;
  uint64_t analysis_read_size = 64 * kKiB;
  Duration analysis_read_interval = 10ms;
  bool reopens_for_analysis = false;  // Each read has its own open and close.
  std::string data_file_path;
  bool keep_files = false;
  bool verify_only = false;  // Verifies the files that a run with `keep_files` left.
  bool report_series = false;
  bool report_timeline = false;
};

// The phases that report progress. Each transfers about `size` bytes.
inline constexpr const char* kWritePhase = "write";
inline constexpr const char* kVerifyPhase = "verify";

const std::map<std::string, PatternKind>& get_pattern_names();

// docs/reference/benchmarks.md describes the fields of the result.
Result<Json> run_checkpoint_benchmark(const JobOptions& job_options,
                                      const CheckpointOptions& options);

}  // namespace leasefs::bench
