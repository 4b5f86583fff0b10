// What a metadata server knows of the clocks of recent terms, also after a restart. Clients verify
// their stamps with it. See journal/trusted-clocks.md.
#pragma once

#include <map>

#include "common/cluster_clock.h"
#include "common/runtime.h"
#include "metadata/state/state.pb.h"
#include "protocol/clock_readings.pb.h"

namespace leasefs::metadata {

// Adds the clock of a new `term`, which shows `time` at `local_time`.
void add_term_clock(stored::Settings& settings, const Runtime& runtime, uint64_t term,
                    ClusterTime time, LocalTime local_time);
// Returns a changed copy of `settings` if the wall clock has moved against that of the latest term.
std::optional<stored::Settings> correct_wall_clock_offset(const stored::Settings& settings,
                                                          const Runtime& runtime);

class TermClockReader {
 public:
  explicit TermClockReader(const Runtime& runtime) : runtime_(runtime) {}

  // For a journal entry that has just arrived.
  void record_leader_time(uint64_t term, ClusterTime time);
  [[nodiscard]] pb::ReadClocks::Reply read_clocks(const stored::Settings& settings) const;

 private:
  struct LeaderReading {
    ClusterTime time = 0;
    LocalTime receive_time;
  };

  const Runtime& runtime_;
  const std::string clock_id_ = runtime_.get_clock_id();
  std::map<uint64_t, LeaderReading> leader_readings_;  // By term.
};

}  // namespace leasefs::metadata
