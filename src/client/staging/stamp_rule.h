// The part of an authorization that orders writes: how long a caller waits, and which stamp its
// record gets afterwards. See journal/staging-buffers.md.
#pragma once

#include <span>

#include "client/session/layout.h"
#include "client/staging/staged_records.h"
#include "client/staging/staging_format.h"
#include "protocol/write_pattern.h"

namespace leasefs::client {

// The stamps of one drain.
struct DrainStamps {
  Stamp first;         // The lowest.
  Stamp last_leased;   // The highest under the stamp lease.
  Stamp return_stamp;  // Once it has passed, any later write outranks the records.
  Stamp call_time;     // As Writer::get_last_stamp().
  // Set if the order of the records depends on the clock. See Transaction::depend_on_clock().
  std::optional<uint64_t> clock_violation_count;
};

// It holds until the layout's state, margin or stamp lease changes, or another call takes a stamp.
class StampRule {
 public:
  // Returns nullopt if `layout` may not stamp now.
  static std::optional<StampRule> create(Layout& layout, const StampLeaseBounds& lease);

  [[nodiscard]] LocalTime get_expiry() const { return clock_.expiry; }
  [[nodiscard]] bool is_only_writer() const { return is_only_writer_; }
  // Sets the expiry, the waits and the patterns.
  void fill_authorization(const WritePatterns& granted_patterns,
                          leasefs_staging_authorization& authorization) const;
  // Stamps the result of resolve_overlaps() above all earlier drains, with equal stamps for as many
  // adjacent records as possible. Also tells the layout and its clock.
  DrainStamps assign_stamps(std::span<StagedRecord> records);
  // True if the rule must not serve another drain after the one that ends it.
  [[nodiscard]] bool is_outdated() const;

 private:
  StampRule(Layout& layout, const ClockMapping& clock) : layout_(&layout), clock_(clock) {}

  [[nodiscard]] leasefs_staging_wait compute_wait(int64_t offset, ClusterTime floor) const;
  [[nodiscard]] TimeInterval get_valid_stamps(const StagedRecord& record, LocalTime now) const;

  Layout* layout_;
  ClockMapping clock_;  // Its floors rise with each drain.
  bool is_only_writer_ = false;
  int64_t file_margin_ = 0;
  std::optional<int64_t> lease_margin_;
  leasefs_staging_wait ordinary_wait_{};
  leasefs_staging_wait leased_wait_{};
  int64_t drain_count_ = 0;
};

}  // namespace leasefs::client
