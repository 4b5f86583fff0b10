// Compares the committed usage with the limits. Each check fails with kQuotaExceeded. Those that
// take QuotaGrants also count uncommitted writes, and fail with kRetryLater until these are known.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

class QuotaGrants;

// Such as "user 1000" or "directory /projects/a".
std::string describe_quota(const State& state, QuotaKey key);

// Checks that `key` has room for `added`.
Status check_quota(const State& state, QuotaKey key, const Usage& added,
                   uint64_t uncommitted_bytes = 0);
// A new inode also needs a byte limit that is not reached.
Status check_creation_quotas(const State& state, const stored::Attributes& attributes,
                             FileId directory_id);
// `attributes` are the new ones of an existing inode.
Status check_owner_change_quotas(const State& state, QuotaGrants& grants,
                                 const stored::Attributes& attributes);
// For a new name of `inode` in `directory_id`, in place of one in `previous_directory_id` unless
// that is 0. Fails with kCrossDevice if a file would get names under different directory quotas.
Status check_link_quotas(const State& state, QuotaGrants& grants, const Inode& inode,
                         FileId directory_id, FileId previous_directory_id = 0);
// As check_link_quotas(), but allows names under different directory quotas.
Status check_link_room(const State& state, QuotaGrants& grants, const Inode& inode,
                       FileId directory_id, FileId previous_directory_id = 0);

}  // namespace leasefs::metadata
