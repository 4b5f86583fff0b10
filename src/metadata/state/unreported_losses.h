// Writers that the metadata server has aborted, and that may have lost writes without reporting
// them. See stored::UnreportedLoss and journal/bugs/unreported-loss.md.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// True if the report of an aborted writer is outstanding, and no truncate to 0 has followed.
bool has_unreported_loss(const File& file);
// True if, in addition, neither the file nor the lost ranges have been rewritten since that abort.
// Ignores aborts at which the id counter was below `min_next_id`.
bool may_be_incomplete(const File& file, uint64_t min_next_id = 0);
bool is_report_outstanding(const File& file, LayoutId layout_id);
// Returns a cluster time not before the abort of `layout_id`, or INT64_MAX if none is recorded.
ClusterTime find_abort_time(const File& file, LayoutId layout_id);
// Removes from `ranges` the bytes that are known to have been truncated or rewritten after `time`.
void remove_replaced_ranges(const File& file, ClusterTime time, RangeSet& ranges);
// Adds a stored::LossReport.
void add_loss_report(stored::Record& record, const File& file, LayoutId layout_id,
                     bool has_lost_writes);

// The remaining functions are for the RecordApplier.
// Layouts with at least `next_id` are opened after `removal`.
void record_silent_abort(File& file, const stored::RemoveLayout& removal, uint64_t next_id);
void record_loss_report(File& file, const stored::LossReport& report);
// Call it when the last writable handle of the file has ended.
void record_last_close(File& file);
// Call it after the size has changed.
void record_rewrite(File& file, const stored::Commit& commit, uint64_t previous_size);
void record_truncated_tail(File& file, uint64_t size);

}  // namespace leasefs::metadata
