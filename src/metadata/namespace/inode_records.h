// Builds the mutations that several namespace and layout methods share.
#pragma once

#include "metadata/namespace/path_resolution.h"
#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

// Checks that the caller may create the entry `path`.
Status check_new_entry(const pb::Credentials& credentials, const ResolvedPath& path,
                       bool is_directory);
void add_entry(stored::Record& record, const ResolvedPath& path, FileId file_id);
void remove_entry(stored::Record& record, const ResolvedPath& path);

// Checks the creation of an inode at `path`, and adds it and its entry to `record`. Fails with
// kRetryLater for a regular file while data servers have yet to register.
Result<FileId> add_new_inode(stored::Record& record, Term& term, const DataServers& servers,
                             const pb::Credentials& credentials, const ResolvedPath& path,
                             const pb::MakeNode::Request& request);

// Selects the placement of a new file. The fields that `striping` lacks get the cluster's defaults.
Status place_file(Term& term, const DataServers& servers, pb::StripingOptions striping,
                  stored::File& file);

// Fails if no write to `file` could commit, because its mirrors outnumber the failure domains.
Status check_mirror_count(const DataServers& servers, const File& file);

// Adds the new size, and the fence that a lower one needs.
void add_size_change(stored::Record& record, const Term& term, const File& file, uint64_t size,
                     bool is_truncate = true);

// Returns the attributes of `file_id` for a retried request; only the id if it has been deleted.
pb::Attributes encode_outcome_attributes(const State& state, FileId file_id);
// True if a truncate to `size` would change neither the file's bytes nor its mark.
bool is_redundant_truncate(const File& file, uint64_t size);

}  // namespace leasefs::metadata
