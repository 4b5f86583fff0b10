#include "bench/call_times.h"

#include <array>
#include <map>

#include "bench/checkpoint_files.h"

namespace leasefs::bench {

Status CallSampler::run_call(absl::FunctionRef<Status()> call) {
  const uint64_t slot = call_count_ < kSampleSize
                            ? call_count_
                            : std::uniform_int_distribution<uint64_t>(0, call_count_)(random_);
  ++call_count_;
  if (slot >= kSampleSize) return call();
  const Stopwatch stopwatch;
  RETURN_IF_ERROR(call());
  if (slot == durations_.size()) durations_.emplace_back();
  durations_[slot] = stopwatch.get_seconds();
  return {};
}

Json summarize_calls(const Phase& write_phase) {
  Json calls;
  for (const auto& [call, sample_name] :
       {std::pair("open", kOpenCallSample), std::pair("write", kWriteCallSample),
        std::pair("close", kCloseCallSample)}) {
    const Distribution durations = write_phase.get_samples(sample_name);
    calls[call] = {{"p50_s", durations.get_percentile(50)},
                   {"p99_s", durations.get_percentile(99)}};
  }
  return calls;
}

Json summarize_machines(const Phase& write_phase, double write_start_seconds) {
  struct Step {
    const char* sample_name;
    const char* end_field;
  };
  constexpr std::array kSteps{Step{kOpenSample, "opened_s"}, Step{kWriteSample, "written_s"},
                              Step{kCloseSample, "closed_s"}};
  const std::vector<double> first_ranks = write_phase.list_samples(kMachineSample);
  std::vector<double> end_times(first_ranks.size(), write_start_seconds);
  std::map<uint32_t, Json> machines;
  for (const auto& [sample_name, end_field] : kSteps) {
    const std::vector<double> durations = write_phase.list_samples(sample_name);
    for (size_t index = 0; index < durations.size(); ++index) {
      end_times[index] += durations[index];
      const auto first_rank = static_cast<uint32_t>(first_ranks[index]);
      Json& machine = machines.try_emplace(first_rank, Json::object()).first->second;
      machine["first_rank"] = first_rank;
      machine[end_field] = std::max(machine.value(end_field, 0.0), end_times[index]);
      const std::string total_field = fmt::format("total_{}", sample_name);
      machine[total_field] = machine.value(total_field, 0.0) + durations[index];
    }
  }
  Json result = Json::array();
  for (auto& [first_rank, machine] : machines) result.push_back(std::move(machine));
  return result;
}

}  // namespace leasefs::bench
