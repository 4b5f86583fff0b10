// Decides what becomes of the replicas that data servers report after a restore, and which files
// must wait for more reports. docs/metadata-format.md has the rules.
#pragma once

#include "metadata/term.h"
#include "protocol/inventory.pb.h"

namespace leasefs::metadata {

// Journals what `entry` adds to its file, and returns what the server must do with the replica.
pb::ReportInventory::Action process_inventory_entry(Term& term, ServerId server_id,
                                                    const pb::InventoryEntry& entry);
// True until the server has reported. Its versions may belong to other records until then.
bool is_inventory_missing(const stored::Server& server);
// Fails with kRetryLater while every replica of a commit to `file` may be unreported.
Status check_inventories(const State& state, const File& file);

}  // namespace leasefs::metadata
