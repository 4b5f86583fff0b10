// The replay of journal records of format versions 3 to 5. See journal/restore-decides-once.md.
//
// Those releases gave a stripe *unlisted* records, which change no byte and which the journal does
// not list. So the replay knows only bounds of a stripe's version, and cannot tell which records a
// TrimRecords covers. It keeps each record that may be uncovered, after a *padding* of as many
// records without effect as may be unlisted. A replica thus skips no record that it lacks, and
// ignores those that it has applied under another number. A last padding raises each version above
// that of every replica, so that no replica takes a new record for one that it has.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "common/result.h"
#include "metadata/state/legacy_losses.h"
#include "protocol/stripe_record.h"

namespace leasefs::metadata {

inline constexpr uint32_t kFirstRestoreNumberFormatVersion = 6;
// Versions 6 and 7 lack the last padding and pb::RECORD_LEGACY_COMMIT.
inline constexpr uint32_t kFirstLegacyCommitFormatVersion = 8;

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
    uint64_t padding_count = 0;  // At least the number of unlisted records before its last record.
  };
  struct UnlistedRecords {
    // An upper bound for each stripe of the file. The initial value covers the permissions that
    // precede a stripe's first commit, and changes from before the snapshot.
    uint64_t max_count = 8;
    uint64_t directory_change_count = 0;  // At the file's last commit.
    bool has_flushed_aborts = false;      // Then stripes without a listed record may have some too.
  };

  absl::btree_map<FileId, UnlistedRecords> unlisted_records;
  uint64_t directory_change_count = 0;  // Each may have changed who can reach any file.
  absl::btree_map<std::pair<FileId, uint32_t>, PaddedStripe> padded_stripes;
  absl::btree_map<FileId, LegacyLosses> losses;
  // Their size or marks depend on rules for restores that this release lacks.
  absl::btree_set<FileId> adopted_file_ids;
  bool has_awaited_server = false;

  // Fails if the state may differ from that of the release that wrote the records. It can still be
  // restored as a backup.
  [[nodiscard]] Status check_exact() const;
};

}  // namespace leasefs::metadata
