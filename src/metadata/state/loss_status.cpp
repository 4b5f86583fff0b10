// Marks exist only in the metadata. Abort records tell the replicas whether a file has one, so that
// a restore marks only those files. See journal/bugs/restore-marks-intact-file.md.
#include "metadata/restore/restoration.h"
#include "metadata/state/record_applier.h"
#include "metadata/state/unreported_losses.h"

namespace leasefs::metadata {

pb::LossStatus RecordApplier::compute_loss_status(const File& file) const {
  if (record_.format_version() <= 3) return pb::LOSS_UNKNOWN;
  return file.lost_ranges.is_empty() && !may_be_incomplete(file, get_restore_id_boundary(state_))
             ? pb::LOSS_NONE
             : pb::LOSS_POSSIBLE;
}

void RecordApplier::queue_loss_status(const File& file) {
  // mark_diverged() may store no status, and an abort record of an earlier release has none.
  const bool has_abort_record = file.lost_transaction_count > 0 && file.aborted_layout_ids.empty();
  if (file.loss_status != pb::LOSS_UNKNOWN || file.hides_lost_ranges || has_abort_record) {
    loss_status_file_ids_.push_back(file.id);
  }
}

void RecordApplier::append_loss_statuses() {
  for (const FileId file_id : loss_status_file_ids_) {
    File* file = find_value(state_.files, file_id);
    // A record would fork a restored file, whose newest replicas may be unreported.
    if (file == nullptr || file->is_restored) continue;
    const pb::LossStatus status = compute_loss_status(*file);
    if (std::exchange(file->loss_status, status) == status || status == pb::LOSS_UNKNOWN) continue;
    // No layout has either id. The second shows the history to which the record belongs.
    const LayoutId unused_id =
        file->restorations.empty() ? kRootId : get_last_skipped_id(file->restorations.back());
    for (const auto& entry : file->stripes.get_entries()) {
      append_record(*file, entry.index,
                    {.kind = pb::RECORD_ABORT,
                     .batch_count = static_cast<uint32_t>(status),
                     .first_operand = unused_id,
                     .second_operand = unused_id});
    }
    effects_.files_with_new_records.push_back(file_id);
  }
}

}  // namespace leasefs::metadata
