// The measurements of a run, as the coordinator collects them.
#pragma once

#include <nlohmann/json.hpp>

#include "bench/bench.pb.h"
#include "common/units.h"

namespace leasefs::bench {

using Json = nlohmann::ordered_json;

// The first phase of every run, in which each rank connects its client.
inline constexpr const char* kConnectPhase = "connect";
inline constexpr const char* kUntimedPhase = "untimed";
// Recorded by each process of writers, in every phase.
inline constexpr const char* kCpuSecondsSample = "cpu_s";
inline constexpr const char* kPeakRssSample = "peak_rss_bytes";
// Recorded by each machine: the bytes of progress in each interval since the phase began.
inline constexpr const char* kProgressSample = "progress_bytes";
inline constexpr Duration kProgressInterval = 100ms;

void add_sample(wire::Arrival& arrival, const std::string& name, double value);

// The statistics of an empty distribution are 0.
class Distribution {
 public:
  explicit Distribution(std::vector<double> values);

  [[nodiscard]] size_t get_count() const { return values_.size(); }
  [[nodiscard]] double get_sum() const;
  // The nearest-rank percentile, for a `percent` from 0 to 100.
  [[nodiscard]] double get_percentile(double percent) const;
  [[nodiscard]] double get_max() const { return get_percentile(100); }

 private:
  std::vector<double> values_;
};

struct Phase {
  std::string name;
  // On the coordinator's monotonic clock, from the release of the barrier that starts the phase to
  // the last arrival at the next one.
  double seconds = 0;
  double end_unix_seconds = 0;  // Relates the phase to measurements of other programs.
  wire::Arrival measurements;

  [[nodiscard]] Distribution get_samples(std::string_view sample_name) const;
  // In the order of their recording; that of the ranks is the same for every name.
  [[nodiscard]] std::vector<double> list_samples(std::string_view sample_name) const;
  // Returns the throughput of all machines in each progress interval.
  [[nodiscard]] std::vector<double> get_mib_per_second_series() const;
};

class RunRecord {
 public:
  void add_phase(Phase phase) { phases_.push_back(std::move(phase)); }

  // Returns the phases called `name`, in the order in which they ran.
  [[nodiscard]] std::vector<const Phase*> find_phases(std::string_view name) const;
  // The phase must exist.
  [[nodiscard]] const Phase& get_first_phase(std::string_view name) const;
  // These cover all phases.
  [[nodiscard]] std::vector<double> list_samples(std::string_view sample_name) const;
  [[nodiscard]] Distribution get_samples(std::string_view sample_name) const;
  [[nodiscard]] std::vector<std::string> get_mismatches() const;

 private:
  std::vector<Phase> phases_;
};

inline double compute_mib_per_second(double byte_count, double seconds) {
  return byte_count / kMiB / seconds;
}

}  // namespace leasefs::bench
