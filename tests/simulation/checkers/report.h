// The violations that one run has found, and counters that show what it has exercised.
#pragma once

#include <spdlog/spdlog.h>

#include <map>

#include "simulation/simulator.h"

namespace leasefs::simulation {

class Report {
 public:
  explicit Report(const Simulator& simulator) : simulator_(simulator) {}

  // The message starts with the promise or invariant that is broken.
  template <typename... Arguments>
  void add_violation(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    const std::string message = fmt::format(format, std::forward<Arguments>(arguments)...);
    spdlog::error("VIOLATION {}", message);
    violations_.push_back(
        fmt::format("{} (at {:.6f} s)", message, convert_to_seconds(simulator_.get_time())));
  }
  void increment_counter(const std::string& name) { ++counters_[name]; }

  [[nodiscard]] const std::vector<std::string>& get_violations() const { return violations_; }
  [[nodiscard]] const std::map<std::string, uint64_t>& get_counters() const { return counters_; }

 private:
  const Simulator& simulator_;
  std::vector<std::string> violations_;
  std::map<std::string, uint64_t> counters_;
};

}  // namespace leasefs::simulation
