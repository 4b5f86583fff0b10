#include "client/staging/stamp_rule.h"

#include <algorithm>

namespace leasefs::client {
namespace {

// Each drain may raise the stamps by one step of their parity, whatever the clock shows.
constexpr int64_t kMaxDrainCount = 250;
constexpr int64_t kStampSlack = 2 * (kMaxDrainCount + 4);

static_assert(kMaxPatternCount <= LEASEFS_STAGING_MAX_PATTERN_COUNT);

int64_t count_nanoseconds(LocalTime time) {
  return time.time_since_epoch().count();
}

}  // namespace

std::optional<StampRule> StampRule::create(Layout& layout, const StampLeaseBounds& lease) {
  const std::optional<ClockMapping> mapping = layout.map_local_time();
  if (!mapping) return std::nullopt;
  StampRule rule(layout, *mapping);
  ClockMapping& clock = rule.clock_;
  // Returns false if the stamps cannot stay below `expiry`.
  const auto limit_stamps = [&clock](ClusterTime expiry) {
    const LocalTime end(Duration(expiry - kStampSlack - clock.latest_offset));
    if (end <= clock.start || clock.floor >= expiry - kStampSlack) return false;
    clock.expiry = std::min(clock.expiry, end);
    return true;
  };
  if (!limit_stamps(clock.stamp_expiry)) return std::nullopt;
  rule.is_only_writer_ = layout.is_only_writer();
  if (rule.is_only_writer_) return rule;

  rule.file_margin_ = layout.get_stamp_margin().count();
  rule.ordinary_wait_ =
      rule.compute_wait(clock.latest_offset + rule.file_margin_, clock.floor + rule.file_margin_);
  if (lease.term == clock.term && limit_stamps(lease.expiry)) {
    rule.lease_margin_ = lease.margin.count();
    clock.leased_floor = std::max(clock.leased_floor, lease.start);
    rule.leased_wait_ =
        rule.compute_wait(clock.latest_offset - lease.margin.count(), clock.leased_floor);
  }
  return rule;
}

// Afterwards `earliest` has passed both `floor` and the local time of the publication plus
// `offset`.
leasefs_staging_wait StampRule::compute_wait(int64_t offset, ClusterTime floor) const {
  // The wait may end after the expiry, when the offsets no longer hold.
  const auto add_drift = [](int64_t delay) {
    return delay <= 0 ? 0 : delay + 2 * get_max_drift(Duration(delay)).count();
  };
  const int64_t start = count_nanoseconds(clock_.start);
  return {.delay = add_drift(offset + kStampSlack - clock_.earliest_offset),
          .min_time = start + add_drift(floor + kStampSlack - clock_.earliest_offset - start)};
}

void StampRule::fill_authorization(const WritePatterns& granted_patterns,
                                   leasefs_staging_authorization& authorization) const {
  authorization.expiry = count_nanoseconds(clock_.expiry);
  authorization.ordinary_wait = ordinary_wait_;
  authorization.leased_wait = leased_wait_;
  authorization.pattern_count = 0;
  if (!lease_margin_) return;
  for (const WritePattern& pattern : granted_patterns) {
    authorization.patterns[authorization.pattern_count++] = {
        pattern.origin, pattern.row_length,    pattern.row_stride, pattern.row_count,
        pattern.period, pattern.window.offset, pattern.window.end};
  }
}

TimeInterval StampRule::get_valid_stamps(const StagedRecord& record, LocalTime now) const {
  const int64_t time =
      count_nanoseconds(std::max(clock_.start, std::min({record.order.time, now, clock_.expiry})));
  const ClusterTime latest = time + clock_.latest_offset;
  if (record.is_leased && lease_margin_) {
    const ClusterTime lowest =
        round_to_leased_stamp(std::max(latest - *lease_margin_, clock_.leased_floor + 1));
    return {lowest, std::max(lowest, time + clock_.earliest_offset - kStampSlack)};
  }
  const ClusterTime stamp = round_to_ordinary_stamp(std::max(latest, clock_.floor + 1));
  return {stamp, is_only_writer_ ? INT64_MAX : stamp};
}

DrainStamps StampRule::assign_stamps(std::span<StagedRecord> records) {
  const LocalTime now = layout_->get_runtime().get_time();
  ClusterTime first = INT64_MAX;
  ClusterTime last_ordinary = 0;
  ClusterTime last_leased = 0;
  LocalTime last_time = clock_.start;
  const auto call_count = static_cast<int64_t>(records.size());
  int64_t leased_call_count = 0;
  while (!records.empty()) {
    TimeInterval stamps = get_valid_stamps(records[0], now);
    const bool is_leased = records[0].is_leased;
    size_t count = 1;
    for (; count < records.size() && records[count].is_leased == is_leased &&
           records[count].offset == records[count - 1].get_range().end;
         ++count) {
      const TimeInterval next = get_valid_stamps(records[count], now);
      if (next.earliest > stamps.latest || next.latest < stamps.earliest) break;
      stamps = {std::max(stamps.earliest, next.earliest), std::min(stamps.latest, next.latest)};
    }
    for (StagedRecord& record : records.first(count)) {
      record.stamp = stamps.earliest;
      last_time = std::max(last_time, record.order.time);
    }
    first = std::min(first, stamps.earliest);
    ClusterTime& last = is_leased ? last_leased : last_ordinary;
    last = std::max(last, stamps.earliest);
    leased_call_count += is_leased ? static_cast<int64_t>(count) : 0;
    records = records.subspan(count);
  }
  ++drain_count_;
  clock_.floor = std::max({clock_.floor, last_ordinary, last_leased});
  clock_.leased_floor = std::max(clock_.leased_floor, last_leased);
  layout_->record_stamp(last_ordinary, /*binds_leased_stamps=*/is_only_writer_);
  layout_->record_stamp(last_leased, /*binds_leased_stamps=*/true);
  StampClock& clock = layout_->get_lease()->get_clock();
  clock.record_stamp({clock_.term, clock_.floor});
  // Only waits keep the clock probed. Leased calls wait once drift has used up their margin.
  clock.account_for_wait(now, Duration(ordinary_wait_.delay), call_count - leased_call_count);
  clock.account_for_wait(now, Duration(leased_wait_.delay), leased_call_count);
  WriteWaitRecorder& waits = layout_->get_lease()->get_write_waits();
  waits.record_waits(pb::WAIT_ORDERING, Duration(ordinary_wait_.delay),
                     call_count - leased_call_count);
  waits.record_waits(pb::WAIT_LEASED_ORDERING, Duration(leased_wait_.delay), leased_call_count);

  const ClusterTime return_stamp =
      std::max(last_leased, last_ordinary == 0 ? 0 : last_ordinary + file_margin_);
  const ClusterTime call_time =
      count_nanoseconds(std::min({last_time, now, clock_.expiry})) + clock_.latest_offset;
  return {.first = {clock_.term, first},
          .last_leased = last_leased == 0 ? Stamp() : Stamp{clock_.term, last_leased},
          .return_stamp = {clock_.term, return_stamp},
          .call_time = {clock_.term, std::max(call_time, return_stamp)},
          .clock_violation_count =
              is_only_writer_ ? std::nullopt : std::optional(clock_.violation_count)};
}

bool StampRule::is_outdated() const {
  return drain_count_ >= kMaxDrainCount || layout_->get_runtime().get_time() >= clock_.expiry ||
         layout_->get_lease()->get_clock().get_violation_count() != clock_.violation_count;
}

}  // namespace leasefs::client
