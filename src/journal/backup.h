// Copies a journal to a byte string, and starts a new journal from one.
#pragma once

#include "journal/entry.pb.h"
#include "journal/store.h"

namespace leasefs::journal {

// Returns the latest snapshot and the whole records after it, up to `minimum_index` at least. A
// leader may append meanwhile.
Task<Result<Backup>> read_backup(Store& store, uint64_t minimum_index);

// Makes `state` the content of the empty `store`, as of `term`. No Journal may be running.
Task<Status> initialize_store(Store& store, uint64_t term, std::string state);

}  // namespace leasefs::journal
