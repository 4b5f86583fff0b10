// The permissions of the files and directories that commands create.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "common/result.h"
#include "protocol/acl.h"

namespace leasefs::admin {

// The umask of the process.
mode_t get_umask();

struct Permissions {
  uid_t user_id = 0;
  gid_t group_id = 0;
  pb::Acl acl;  // With the mode.
};

// Changes the group, and the owner if one is given, of a file of the calling user.
using OwnerSetter = std::function<Status(std::optional<uid_t> user_id, gid_t group_id)>;

// Gives a file the owner and group of the one that it will replace, as far as the caller may.
// Returns the ACL for it. If the group differs, group and others keep only the common rights.
Result<pb::Acl> inherit_owner(const Permissions& replaced, const OwnerSetter& set_owner);

// Calls getxattr() or fgetxattr() for kAccessAclAttribute.
using AclReader = std::function<ssize_t(char* bytes, size_t capacity)>;

// Returns the access ACL of a local file with `mode`, or the equivalent of `mode` if it has none.
Result<pb::Acl> read_local_acl(const AclReader& read_attribute, mode_t mode);

}  // namespace leasefs::admin
