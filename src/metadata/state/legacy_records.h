// The replay of journal records of format versions 3 to 5. See journal/restore-decides-once.md.
//
// Those releases gave a stripe further records, which changed no byte and which the journal does
// not list. So the replay can only bound a stripe's version from below, until a TrimRecords states
// it. Meanwhile the stripe's records follow a *padding* of records without effect. They thus lie
// above the version of every replica, which skips those that it has applied under a lower number.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/result.h"
#include "protocol/stripe_record.h"

namespace leasefs::metadata {

// No stripe had this many further records untrimmed, unless its file's mode changed between each
// two of ten commits within the trim interval.
inline constexpr uint64_t kPaddingRecordCount = 32;

inline constexpr uint32_t kFirstRestoreNumberFormatVersion = 6;

constexpr bool has_unlisted_stripe_records(uint32_t format_version) {
  return format_version >= 3 && format_version < kFirstRestoreNumberFormatVersion;
}
// Layout 0 has no transaction 0.
constexpr bool is_padding(const StripeRecord& record) {
  return record.kind == pb::RECORD_COMMIT && record.first_operand == 0 &&
         record.second_operand == 0;
}

// What the replay has met since the last snapshot was loaded. It is not stored.
struct LegacyReplay {
  struct PaddedStripe {
    uint64_t min_version = 0;    // A lower bound of its version in that release.
    int64_t append_time_ns = 0;  // The wall time of its last record.
  };

  absl::btree_map<std::pair<FileId, uint32_t>, PaddedStripe> padded_stripes;
  // Their size or marks depend on rules for restores that this release lacks.
  absl::btree_set<FileId> adopted_file_ids;
  bool has_awaited_server = false;

  // Fails if the state may differ from that of the release that wrote the records. It can still be
  // restored as a backup.
  [[nodiscard]] Status check_exact() const;
};

}  // namespace leasefs::metadata
