#include "bench/phase.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <span>

namespace leasefs::bench {
namespace {

std::vector<double> collect_samples(std::span<const Phase> phases, std::string_view name) {
  std::vector<double> values;
  for (const Phase& phase : phases) {
    for (const wire::Samples& samples : phase.measurements.samples()) {
      if (samples.name() != name) continue;
      values.insert(values.end(), samples.values().begin(), samples.values().end());
    }
  }
  return values;
}

}  // namespace

void add_sample(wire::Arrival& arrival, const std::string& name, double value) {
  wire::Samples& samples = *arrival.add_samples();
  samples.set_name(name);
  samples.add_values(value);
}

Distribution::Distribution(std::vector<double> values) : values_(std::move(values)) {
  std::ranges::sort(values_);
}

double Distribution::get_sum() const {
  return std::accumulate(values_.begin(), values_.end(), 0.0);
}

double Distribution::get_percentile(double percent) const {
  if (values_.empty()) return 0;
  const auto position = static_cast<size_t>(std::ceil(percent * values_.size() / 100));
  return values_[std::max<size_t>(position, 1) - 1];
}

Distribution Phase::get_samples(std::string_view sample_name) const {
  return Distribution(list_samples(sample_name));
}

std::vector<double> Phase::list_samples(std::string_view sample_name) const {
  return collect_samples({this, 1}, sample_name);
}

std::vector<double> Phase::get_mib_per_second_series() const {
  std::vector<double> series;
  for (const wire::Samples& samples : measurements.samples()) {
    if (samples.name() != kProgressSample) continue;
    series.resize(std::max<size_t>(series.size(), samples.values_size()));
    for (int index = 0; index < samples.values_size(); ++index) {
      series[index] +=
          compute_mib_per_second(samples.values(index), convert_to_seconds(kProgressInterval));
    }
  }
  return series;
}

std::vector<const Phase*> RunRecord::find_phases(std::string_view name) const {
  std::vector<const Phase*> matches;
  for (const Phase& phase : phases_) {
    if (phase.name == name) matches.push_back(&phase);
  }
  return matches;
}

const Phase& RunRecord::get_first_phase(std::string_view name) const {
  const auto matches = find_phases(name);
  LEASEFS_CHECK(!matches.empty());
  return *matches.front();
}

Distribution RunRecord::get_samples(std::string_view sample_name) const {
  return Distribution(list_samples(sample_name));
}

std::vector<double> RunRecord::list_samples(std::string_view sample_name) const {
  return collect_samples(phases_, sample_name);
}

std::vector<std::string> RunRecord::get_mismatches() const {
  std::vector<std::string> all_mismatches;
  for (const Phase& phase : phases_) {
    const auto& mismatches = phase.measurements.mismatches();
    all_mismatches.insert(all_mismatches.end(), mismatches.begin(), mismatches.end());
  }
  return all_mismatches;
}

}  // namespace leasefs::bench
