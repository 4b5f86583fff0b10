#include "client/write/stamp_clock.h"

namespace leasefs::client {
namespace {

// A probe is requested once it might have saved this much waiting.
constexpr Duration kAvoidableWaitPerProbe = 1ms;
// The first probes of a writer follow each other quickly, to find a short round trip. After that,
// up to 4,000 busy clients together request at most 20,000 per second. Drift adds 1/10,000 of the
// interval to the mean wait.
constexpr Duration kProbeIntervalPerClient = 50us;
constexpr Duration kMaxProbeInterval = 200ms;
constexpr Duration kMinMappingDuration = 4ms;
constexpr Duration kMaxMappingDuration = 50ms;

}  // namespace

void StampClock::advance_term(uint64_t term) {
  revoke_mappings();
  term_ = std::max(term_, term);
}

void StampClock::raise_leased_stamp_floor(ClusterTime time) {
  revoke_mappings();
  leased_stamp_floor_ = std::max(leased_stamp_floor_, time);
}

StampClock::Borrower StampClock::add_borrower(Callback revoke_mapping) {
  std::erase_if(borrowers_, [](const auto& borrower) { return borrower.expired(); });
  auto borrower = std::make_shared<Callback>(std::move(revoke_mapping));
  borrowers_.push_back(borrower);
  return borrower;
}

void StampClock::revoke_mappings() {
  for (const auto& reference : std::exchange(borrowers_, {})) {
    if (const Borrower borrower = reference.lock()) (*borrower)();
  }
}

// The mapping ends before drift has widened the interval by much more than an eighth.
std::optional<ClockMapping> StampClock::map_local_time(uint64_t term, ClusterTime expiry) {
  const LocalTime now = runtime_.get_time();
  const auto get_offsets = [&](Duration delay) {
    const int64_t time = (now + delay).time_since_epoch().count();
    const TimeInterval interval =
        link_.get_clock().get_interval(term, now + delay).value_or(TimeInterval());
    return TimeInterval{interval.earliest - time, interval.latest - time};
  };
  if (!is_before(term, expiry)) return std::nullopt;
  const TimeInterval first = get_offsets(0s);
  const TimeInterval widest = get_offsets(kMaxMappingDuration);
  const int64_t width = first.latest - first.earliest;
  const int64_t growth = std::max<int64_t>(widest.latest - widest.earliest - width, 1);
  const Duration duration =
      std::max(kMinMappingDuration, kMaxMappingDuration * std::min(width / 8, growth) / growth);
  const TimeInterval last = get_offsets(duration);
  return ClockMapping{.term = term,
                      .start = now,
                      .expiry = now + duration,
                      .earliest_offset = std::min(first.earliest, last.earliest) - 1,
                      .latest_offset = std::max(first.latest, last.latest) + 1,
                      .violation_count = get_violation_count(),
                      .floor = last_stamp_,
                      .leased_floor = leased_stamp_floor_,
                      .stamp_expiry = expiry};
}

void StampClock::record_stamp(Stamp stamp) {
  last_stamp_ = std::max(last_stamp_, stamp.time);
  ended_terms_.record_stamp(stamp.term);
  verifying_probe_number_ = link_.get_next_probe_number();
}

std::optional<ClusterTime> StampClock::get_latest_time(uint64_t term) const {
  if (term < std::max(term_, link_.get_term())) return std::nullopt;
  const auto interval = link_.get_clock().get_interval(term, runtime_.get_time());
  if (!interval) return std::nullopt;
  return interval->latest;
}

bool StampClock::is_before(uint64_t term, ClusterTime expiry) const {
  return get_latest_time(term).value_or(expiry) < expiry;
}

std::optional<ClusterTime> StampClock::take_stamps(uint64_t term, ClusterTime expiry,
                                                   size_t count) {
  const ClusterTime first = std::max(get_latest_time(term).value_or(expiry), last_stamp_ + 1);
  if (first >= expiry || count > static_cast<uint64_t>(expiry - first)) {
    link_.request_probe(kMaxProbeInterval);  // One slow probe can leave the interval too wide.
    return std::nullopt;
  }
  record_stamp(Stamp{term, first}.advance_by(count - 1));
  return first;
}

std::optional<ClusterTime> StampClock::take_leased_stamps(const StampLeaseBounds& bounds,
                                                          size_t count) {
  const ClusterTime latest = get_latest_time(bounds.term).value_or(bounds.expiry);
  const ClusterTime first =
      std::max({latest - bounds.margin.count(), bounds.start + 1, leased_stamp_floor_ + 1});
  const ClusterTime last = first + static_cast<ClusterTime>(count) - 1;
  if (latest >= bounds.expiry || last >= bounds.expiry) return std::nullopt;
  record_stamp({bounds.term, last});
  return first;
}

Duration StampClock::select_margin(uint64_t term) {
  link_.request_optional_probe(kMaxProbeInterval);
  const auto interval = link_.get_clock().get_interval(term, runtime_.get_time());
  const Duration width(interval ? interval->latest - interval->earliest : 0);
  return width + width / 8;
}

Duration StampClock::get_ordering_delay(Stamp stamp) {
  const LocalTime now = runtime_.get_time();
  // The stamp's own term decides: other clients may not have heard of a later one.
  const auto interval = link_.get_clock().get_interval(stamp.term, now);
  if (!interval || interval->earliest > stamp.time) return 0s;
  const Duration distance(stamp.time - interval->earliest + 1);
  account_for_wait(now, distance);
  return distance + 2 * get_max_drift(distance);
}

Task<> StampClock::wait_until_passed(Stamp stamp) {
  for (Duration delay = get_ordering_delay(stamp); delay > 0s; delay = get_ordering_delay(stamp)) {
    co_await sleep_for(runtime_, delay);
  }
}

double StampClock::count_large_call() {
  const LocalTime now = runtime_.get_time();
  large_call_count_.add_value(1, now);
  return large_call_count_.get_sum(now);
}

uint64_t StampClock::start_verification() {
  link_.request_sample(verifying_probe_number_);
  return verifying_probe_number_;
}

Task<Status> StampClock::verify_stamps(uint64_t probe_number, uint64_t violation_count,
                                       Duration timeout) {
  CO_RETURN_IF_ERROR(co_await link_.wait_for_sample(probe_number, timeout));
  CO_RETURN_IF_ERROR(co_await ended_terms_.finish_verification(timeout));
  if (get_violation_count() == violation_count) co_return Status();
  if (ended_terms_.is_failure_latest()) {
    co_return make_error(ErrorCode::kIo,
                         "their order among other clients' writes is unknown, because no server "
                         "confirms the clock of the previous metadata server");
  }
  co_return make_error(ErrorCode::kIo,
                       "their order among other clients' writes is unknown, because the metadata "
                       "server's clock moved by {:+.6f} s against this machine's",
                       convert_to_seconds(link_.get_last_clock_error()));
}

void StampClock::account_for_wait(LocalTime now, Duration delay, int64_t call_count) {
  if (call_count == 0 || delay <= 0s) return;
  const Duration drift = get_max_drift(now - link_.get_last_sample_time());
  // A probe removes the drift, and sometimes has a shorter round trip than the best one so far.
  avoidable_wait_ += call_count * std::min(delay, 2 * drift + delay / 8);
  if (avoidable_wait_ < kAvoidableWaitPerProbe || now - probe_request_time_ < probe_interval_)
    return;
  link_.request_optional_probe(probe_interval_ / 2);
  probe_request_time_ = now;
  avoidable_wait_ = 0s;
  probe_interval_ = std::min(2 * probe_interval_, kMaxProbeInterval);
  if (const uint32_t client_count = link_.get_client_count(); client_count > 0) {
    probe_interval_ = std::min(probe_interval_, client_count * kProbeIntervalPerClient);
  }
}

}  // namespace leasefs::client
