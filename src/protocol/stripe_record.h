// The records that advance a stripe's version. Replicas apply them in version order.
#pragma once

#include <span>
#include <vector>

#include "protocol/control.pb.h"
#include "protocol/limits.h"

namespace leasefs {

// | kind     | first_operand   | second_operand | Effect                                          |
// | COMMIT   | layout id       | transaction    | Batches 0 to batch_count - 1 become visible.    |
// | ABORT    | first layout id | last layout id | Present and future uncommitted batches of these |
// |          |                 | (or 0 for one) | layouts are discarded.                          |
// | TRUNCATE | new size        | epoch          | Visible bytes from the size on are discarded,   |
// |          |                 |                | and tickets below the epoch are refused.        |
// The COMMIT of a finished transaction, and a TRUNCATE whose epoch is not above that of the last
// one, only advance the version. Metadata formats 3 to 5 record a growth as a TRUNCATE of epoch 0.
// A LEGACY_COMMIT is a COMMIT from before metadata format 8, which a replica may have applied under
// a lower version; see metadata/state/legacy_records.h.
struct StripeRecord {
  pb::RecordKind kind = pb::RECORD_COMMIT;
  uint32_t batch_count = 0;
  uint64_t first_operand = 0;
  uint64_t second_operand = 0;
  // The remaining fields are for a restore, and are 0 in records before metadata format 6.
  uint32_t stripe_unit = 0;
  uint16_t stripe_count = 0;
  // The number of the last restore of the metadata, or 0 if the file was created after it. Two
  // replicas of a stripe with equal versions and restore numbers have the same records.
  uint16_t restore_number = 0;
  // The sum of the versions of the file's stripes when the metadata server sent the record, or 0.
  // It is not journaled, and may differ between replicas.
  uint64_t file_version = 0;
  // The file whose content a migration has moved to this storage id, or 0. It is not journaled.
  FileId migrated_file_id = 0;

  [[nodiscard]] bool is_commit() const {
    return kind == pb::RECORD_COMMIT || kind == pb::RECORD_LEGACY_COMMIT;
  }
  bool operator==(const StripeRecord&) const = default;
};

// A restore advances the id counter by this for each step of the restore number.
constexpr uint64_t kRestoreIdGap = uint64_t{1} << 40;

void append_stripe_record(const StripeRecord& record, pb::StripeRecords& message);
void append_stripe_records(std::span<const StripeRecord> records, pb::StripeRecords& message);
Result<std::vector<StripeRecord>> decode_stripe_records(const pb::StripeRecords& message);
// Gives each replica of `update` the shared records that it selects.
Status expand_shared_records(pb::FileUpdate& update);

}  // namespace leasefs
