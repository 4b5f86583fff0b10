// Stamps for writes, and the wait that makes later writes outrank them. See
// journal/write-ordering.md.
#pragma once

#include "rpc/metadata_link.h"

namespace leasefs::client {

struct Stamp {
  uint64_t term = 0;
  ClusterTime time = 0;
};

class StampClock {
 public:
  StampClock(Runtime& runtime, rpc::MetadataLink& link) : runtime_(runtime), link_(link) {}

  // From now on, no stamp is taken from the clock of a term below `term`.
  void advance_term(uint64_t term) { term_ = std::max(term_, term); }
  // True if `term` is the latest one heard of and its clock has certainly not reached `expiry`.
  [[nodiscard]] bool is_before(uint64_t term, ClusterTime expiry) const;
  // Reserves `count` consecutive stamps and returns the first, or nullopt if `term` is not the
  // latest or a stamp would reach `expiry`.
  std::optional<ClusterTime> take_stamps(uint64_t term, ClusterTime expiry, size_t count);

  // Returns the time after which every node's next stamp is above `stamp`; zero if that is so now.
  Duration get_ordering_delay(Stamp stamp);
  Task<> wait_until_passed(Stamp stamp);

 private:
  [[nodiscard]] std::optional<ClusterTime> get_latest_time(uint64_t term) const;
  void account_for_wait(LocalTime now, Duration delay);

  Runtime& runtime_;
  rpc::MetadataLink& link_;
  uint64_t term_ = 0;
  ClusterTime last_stamp_ = 0;
  LocalTime probe_request_time_ = runtime_.get_time();
  Duration avoidable_wait_{};  // The part of the waits since then that a probe might have saved.
  Duration probe_interval_ = 1ms;
};

}  // namespace leasefs::client
