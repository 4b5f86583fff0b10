// The file without a name into which a client copies the source of a migration.
#pragma once

#include "metadata/servers/data_servers.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

// Returns the file if the caller may migrate it. The caller supplies the new bytes, and the file's
// times, mode and quota charge stay, so that needs the owner or user 0, and no per-user key.
Result<const File*> get_migration_source(const State& state, const Caller& caller, FileId file_id);

// Checks an OPEN with migration_source_id, and adds its target to `record`. The record must also
// add a layout of the target, with whose end the target is deleted.
Result<FileId> add_migration_target(stored::Record& record, Term& term, const DataServers& servers,
                                    const Caller& caller, const pb::Open::Request& request);

}  // namespace leasefs::metadata
