// Stamps for writes, and the wait that makes later writes outrank them. See
// journal/write-ordering.md.
#pragma once

#include "client/write/ended_term_verifier.h"
#include "common/decaying_sum.h"
#include "rpc/metadata_link.h"

namespace leasefs::client {

struct Stamp {
  uint64_t term = 0;
  ClusterTime time = 0;

  [[nodiscard]] Stamp advance_by(uint64_t nanoseconds) const {
    return {term, time + static_cast<ClusterTime>(nanoseconds)};
  }
  auto operator<=>(const Stamp&) const = default;
};

// A leased call need not outrank an ordinary one that is still running, but equal stamps of one
// layout must not overlap. So the stamp of a single piece is even, and odd under a lease.
constexpr ClusterTime round_to_ordinary_stamp(ClusterTime time) {
  return time + (time & 1);
}
constexpr ClusterTime round_to_leased_stamp(ClusterTime time) {
  return time | 1;
}

// Stamps under a stamp lease lie between `start` and `expiry`, and may precede `latest` by
// `margin`.
struct StampLeaseBounds {
  uint64_t term = 0;
  ClusterTime start = 0;
  ClusterTime expiry = 0;
  Duration margin{};
};

// From `start` to `expiry`, the clock of `term` is between the local time plus each offset.
struct ClockMapping {
  uint64_t term = 0;
  LocalTime start;
  LocalTime expiry;
  int64_t earliest_offset = 0;
  int64_t latest_offset = 0;
  uint64_t violation_count = 0;
  // Stamps lie between a floor and `stamp_expiry`.
  ClusterTime floor = 0;
  ClusterTime leased_floor = 0;
  ClusterTime stamp_expiry = 0;
};

class StampClock {
 public:
  // Its callback must stop the use of a ClockMapping. It is registered while the object exists.
  using Borrower = std::shared_ptr<Callback>;

  StampClock(Runtime& runtime, rpc::MetadataLink& link, DataServerPool& pool)
      : runtime_(runtime), link_(link), ended_terms_(runtime, link, pool) {}

  // From now on, no stamp is taken from the clock of a term below `term`.
  void advance_term(uint64_t term);
  // From now on, stamps exceed `time`, a reading of the metadata server. So an only writer outranks
  // all earlier writes even if its own clock has stopped.
  void raise_stamp_floor(ClusterTime time) { last_stamp_ = std::max(last_stamp_, time); }
  // From now on, leased stamps exceed `time` too, which they otherwise need not.
  void raise_leased_stamp_floor(ClusterTime time);
  // True if `term` is the latest one heard of and its clock has certainly not reached `expiry`.
  [[nodiscard]] bool is_before(uint64_t term, ClusterTime expiry) const;
  // Reserves `count` consecutive stamps and returns the first, or nullopt if `term` is not the
  // latest or a stamp would reach `expiry`.
  std::optional<ClusterTime> take_stamps(uint64_t term, ClusterTime expiry, size_t count);
  // The same under a stamp lease. These stamps may precede the client's earlier ones.
  std::optional<ClusterTime> take_leased_stamps(const StampLeaseBounds& bounds, size_t count);
  // For stamps that are computed later. Returns nullopt if take_stamps() would.
  std::optional<ClockMapping> map_local_time(uint64_t term, ClusterTime expiry);
  Borrower add_borrower(Callback revoke_mapping);
  // Call it for the highest stamp that was computed from a mapping.
  void record_stamp(Stamp stamp);
  // Call it for calls that have waited for `delay`. It may request a probe.
  void account_for_wait(LocalTime now, Duration delay, int64_t call_count = 1);
  // Returns the margin with which leased stamps of `term` would need no wait, and keeps the clock
  // probed, which otherwise only waits do.
  Duration select_margin(uint64_t term);
  [[nodiscard]] uint32_t get_client_count() const { return link_.get_client_count(); }

  // Returns the time after which every node's next stamp is above `stamp`; zero if that is so now.
  Duration get_ordering_delay(Stamp stamp);
  Task<> wait_until_passed(Stamp stamp);
  // Counts a large write call, and returns how many the client has lately made per second.
  double count_large_call();

  // Increases with each reading that contradicts the clock, and with each term whose stamps cannot
  // be verified. See journal/clock-violations.md.
  [[nodiscard]] uint64_t get_violation_count() const {
    return link_.get_clock_violation_count() + ended_terms_.get_failure_count();
  }
  // Runs in the background. Call it early in a new term, because the intervals of old ones widen.
  void verify_ended_terms() { ended_terms_.start_verification(); }
  // Starts a probe that tests the stamps taken so far, unless one has started since the last stamp.
  // Returns its number for verify_stamps().
  uint64_t start_verification();
  // Waits for that probe and for the verification of ended terms. Fails with kIo if the violation
  // count is no longer `violation_count`.
  Task<Status> verify_stamps(uint64_t probe_number, uint64_t violation_count, Duration timeout);

 private:
  [[nodiscard]] std::optional<ClusterTime> get_latest_time(uint64_t term) const;
  void revoke_mappings();

  Runtime& runtime_;
  rpc::MetadataLink& link_;
  EndedTermVerifier ended_terms_;
  std::vector<std::weak_ptr<Callback>> borrowers_;
  uint64_t term_ = 0;
  ClusterTime last_stamp_ = 0;
  ClusterTime leased_stamp_floor_ = 0;
  uint64_t verifying_probe_number_ = 1;  // Of the first probe to start after the last stamp.
  LocalTime probe_request_time_ = runtime_.get_time();
  Duration avoidable_wait_{};  // The part of the waits since then that a probe might have saved.
  Duration probe_interval_ = 1ms;
  DecayingSum large_call_count_{1s};
};

}  // namespace leasefs::client
