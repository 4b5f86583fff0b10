// How long the single calls of a checkpoint took, and when each machine finished its calls.
#pragma once

#include <absl/functional/function_ref.h>

#include <random>

#include "bench/phase.h"
#include "bench/rank.h"

namespace leasefs::bench {

// Times a uniform random sample of a sequence of calls whose length is not known in advance.
class CallSampler {
 public:
  static constexpr size_t kSampleSize = 16;

  explicit CallSampler(uint64_t seed) : random_(seed) {}

  Status run_call(absl::FunctionRef<Status()> call);
  [[nodiscard]] const std::vector<double>& get_durations() const { return durations_; }

 private:
  std::minstd_rand random_;
  uint64_t call_count_ = 0;
  std::vector<double> durations_;
};

// The reference of `leasefs bench` describes the fields of both results.
Json summarize_calls(const Phase& write_phase);
// `write_phase` began `write_start_seconds` after the stall.
Json summarize_machines(const Phase& write_phase, double write_start_seconds);

}  // namespace leasefs::bench
