// Who may search the directories above a file. Directories have no replicas, so the file's
// permission records carry this. See journal/bugs/restore-undoes-directory-chmod.md.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// In ascending order of strictness. The values are stored; see pb::LastPermissions::number.
enum class PathRestriction : uint8_t {
  kNone = 0,
  kFileGroup = 1,   // Each directory that others may not search admits the file's group.
  kOtherGroup = 2,  // One of them admits another group.
  kOwner = 3,       // One of them admits no group.
};

// Returns the restriction of the least restricted name of `file`, or of its last name.
PathRestriction compute_path_restriction(const State& state, const File& file);
// Returns 0 if `directory_id` is unrestricted. Otherwise the result changes with each move of it or
// of an ancestor, and with each change of their search permissions.
uint32_t compute_directory_checksum(const State& state, FileId directory_id);
// Likewise for all names of `file`. A file without a name keeps its `path_checksum`.
uint32_t compute_path_checksum(const State& state, const File& file);
// Counts a change of who may search `inode` in its new `attributes`.
void count_search_change(const Inode& inode, stored::Attributes& attributes);

// Returns a number above `number` that carries `restriction`.
uint64_t advance_permissions_number(uint64_t number, PathRestriction restriction);
// Returns the mode bits that `file` must lose for bytes that were written under the permissions
// with `number`, because its present directories admit more users. For a file that is only in the
// trash, those are the directories into which `undelete` would return it.
uint32_t compute_exposed_mode_bits(const State& state, const File& file, uint64_t number);

}  // namespace leasefs::metadata
