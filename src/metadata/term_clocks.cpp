#include "metadata/term_clocks.h"

namespace leasefs::metadata {
namespace {

// Only a crash loop reaches it, in which no term lasts long enough for LeaseService to trim them.
constexpr int kMaxTermClockCount = 1024;
// Wall clocks under NTP agree within this, and a journal entry reaches a standby within it. A
// larger error fails the verification, and a shorter clock stop passes it.
constexpr Duration kClockEstimateTolerance = 100ms;
constexpr Duration kMaxWallClockDeviation = 10ms;

int64_t measure_wall_clock_offset(const stored::TermClock& clock, const Runtime& runtime) {
  return runtime.get_time().time_since_epoch().count() + clock.local_offset_ns() -
         runtime.get_wall_time_ns();
}

}  // namespace

void add_term_clock(stored::Settings& settings, const Runtime& runtime, uint64_t term,
                    ClusterTime time, LocalTime local_time) {
  auto& clocks = *settings.mutable_term_clocks();
  if (clocks.size() >= kMaxTermClockCount) clocks.erase(clocks.begin());
  stored::TermClock& clock = *clocks.Add();
  clock.set_term(term);
  clock.set_clock_id(runtime.get_clock_id());
  clock.set_local_offset_ns(time - local_time.time_since_epoch().count());
  clock.set_wall_offset_ns(measure_wall_clock_offset(clock, runtime));
}

std::optional<stored::Settings> correct_wall_clock_offset(const stored::Settings& settings,
                                                          const Runtime& runtime) {
  const stored::TermClock& clock = *settings.term_clocks().rbegin();
  const int64_t offset = measure_wall_clock_offset(clock, runtime);
  if (std::abs(offset - clock.wall_offset_ns()) <= kMaxWallClockDeviation.count())
    return std::nullopt;
  stored::Settings corrected = settings;
  corrected.mutable_term_clocks()->rbegin()->set_wall_offset_ns(offset);
  return corrected;
}

void TermClockReader::record_leader_time(uint64_t term, ClusterTime time) {
  leader_readings_[term] = {time, runtime_.get_time()};
  if (leader_readings_.size() > kMaxTermClockCount)
    leader_readings_.erase(leader_readings_.begin());
}

pb::ReadClocks::Reply TermClockReader::read_clocks(const stored::Settings& settings) const {
  pb::ReadClocks::Reply reply;
  const auto add_reading = [&](uint64_t term, pb::ClockSource source, ClusterTime time,
                               Duration max_lag, Duration max_lead) {
    pb::ReadClocks::Reading& reading = *reply.add_readings();
    reading.set_term(term);
    reading.set_source(source);
    reading.set_earliest(time - max_lag.count());
    reading.set_latest(time + max_lead.count());
  };
  const LocalTime now = runtime_.get_time();
  for (const stored::TermClock& clock : settings.term_clocks()) {
    if (!clock_id_.empty() && clock.clock_id() == clock_id_) {
      add_reading(clock.term(), pb::CLOCK_SOURCE_SAME_MACHINE,
                  now.time_since_epoch().count() + clock.local_offset_ns(), 0s, 0s);
      continue;
    }
    add_reading(clock.term(), pb::CLOCK_SOURCE_WALL_CLOCK,
                runtime_.get_wall_time_ns() + clock.wall_offset_ns(), kClockEstimateTolerance,
                kClockEstimateTolerance);
    if (const auto last = leader_readings_.find(clock.term()); last != leader_readings_.end()) {
      const Duration elapsed = now - last->second.receive_time;
      add_reading(clock.term(), pb::CLOCK_SOURCE_JOURNAL_ENTRY, last->second.time + elapsed.count(),
                  get_max_drift(elapsed), get_max_drift(elapsed) + kClockEstimateTolerance);
    }
  }
  return reply;
}

}  // namespace leasefs::metadata
