// The stripe records of a file that some writable replica has not reported durable. The stripes of
// one commit, abort or truncate share a row of File::record_table, and keep only their batch
// counts.
#pragma once

#include "protocol/stripe_record.h"

namespace leasefs::metadata {

struct File;

struct PendingRecord {
  uint32_t row = 0;
  uint32_t batch_count = 0;
};

struct Stripe {
  uint64_t version = 0;
  std::vector<PendingRecord> records;  // The latest ones, with ascending rows.

  [[nodiscard]] uint64_t get_trimmed_version() const { return version - records.size(); }
};

// The oldest record comes first.
std::vector<StripeRecord> list_pending_records(const File& file, const Stripe& stripe);
// Leaves the version of `stripe` unchanged.
void set_pending_records(File& file, Stripe& stripe, std::span<const StripeRecord> records);
// Frees the rows that no stripe uses, once there are more rows than twice the pending records.
void compact_record_table(File& file);

bool has_records(const File& file);

}  // namespace leasefs::metadata
