// POSIX permission rules, with ACLs.
#pragma once

#include <unistd.h>

#include "metadata/state/state.h"

namespace leasefs::metadata {

inline bool is_superuser(const pb::Credentials& credentials) {
  return credentials.user_id() == 0;
}
bool is_group_member(const pb::Credentials& credentials, uint32_t group_id);
bool is_owner_or_superuser(const pb::Credentials& credentials, const Inode& inode);

// `access` is a combination of R_OK, W_OK and X_OK. Fails with kAccessDenied.
Status check_access(const pb::Credentials& credentials, const Inode& inode, int access);
// Includes the directory itself. False if it has been removed.
bool can_search_from_root(const State& state, const pb::Credentials& credentials,
                          FileId directory_id);
// Checks that the entry of `inode` in `directory` may be removed or replaced.
Status check_entry_removal(const pb::Credentials& credentials, const Inode& directory,
                           const Inode& inode);
// The rule of Linux's fs.protected_hardlinks: a link would keep the inode from its owner's removal.
Status check_link_source(const pb::Credentials& credentials, const Inode& inode);

// Returns the attributes of a new inode in `directory`, without its id and times. A default ACL of
// the directory replaces `umask`.
stored::Attributes make_initial_attributes(const pb::Credentials& credentials,
                                           const Inode& directory, uint32_t mode, uint32_t umask);
// Returns the attributes after `request`, which sets or removes an ACL attribute.
Result<stored::Attributes> change_acl(const pb::Credentials& credentials, const Inode& inode,
                                      const pb::SetExtendedAttribute::Request& request);
// Checks every change in `request` but the size, and returns the resulting attributes.
Result<stored::Attributes> change_attributes(const pb::Credentials& credentials, const Inode& inode,
                                             const pb::SetAttributes::Request& request,
                                             int64_t wall_time_ns);

}  // namespace leasefs::metadata
