// Decides what becomes of the replicas that data servers report after a restore, and which files
// must wait for more reports. docs/metadata-format.md has the rules.
#pragma once

#include "metadata/term.h"
#include "protocol/inventory.pb.h"

namespace leasefs::metadata {

// Journals what `entry` adds to its file, and returns what the server must do with the replica.
pb::ReportInventory::Action process_inventory_entry(Term& term, ServerId server_id,
                                                    const pb::InventoryEntry& entry);
// Likewise for a replica that the server cannot read. If its stripe has no version, the file is
// incomplete until that replica, or one with a version, is reported.
pb::ReportInventory::Action process_unreadable_replica(Term& term, ServerId server_id,
                                                       const pb::InventoryEntry& entry);
// True until the server has reported. Its versions may belong to other records until then.
bool is_inventory_missing(const stored::Server& server);
bool has_awaited_server(const State& state);
// Makes the whole file, and at least the bytes up to `end_offset`, a hidden lost range.
void mark_file_diverged(Term& term, const File& file, uint64_t end_offset);
// True if every replica of a commit to `file` from before the restore may be unreported.
bool may_have_unreported_commit(const State& state, const File& file);
// True if that holds, `file` was written after the backup, and a stripe within or just after its
// size has no data.
bool may_lack_stripe(const State& state, const File& file);
std::string describe_missing_reports(const State& state, const File& file);
// Fails with kRetryLater while an awaited server may have such a commit or refute
// is_deletion_suspected(), and while may_lack_stripe() holds, which LostStripeMarker ends.
Status check_inventories(const State& state, const File& file);

}  // namespace leasefs::metadata
