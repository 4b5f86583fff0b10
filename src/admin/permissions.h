// The permissions of the files and directories that commands create.
#pragma once

#include <sys/types.h>

#include <functional>
#include <optional>

#include "common/result.h"

namespace leasefs::admin {

// Returns the permission bits of `mode` that the umask of the process leaves.
mode_t apply_umask(mode_t mode);

struct Permissions {
  uid_t user_id = 0;
  gid_t group_id = 0;
  mode_t mode = 0;
};

// Changes the group, and the owner if one is given, of a file of the calling user.
using OwnerSetter = std::function<Status(std::optional<uid_t> user_id, gid_t group_id)>;

// Gives a file the owner and group of the one that it will replace, as far as the caller may.
// Returns the mode for it. If the group differs, group and others keep only their common rights.
Result<mode_t> inherit_owner(const Permissions& replaced, const OwnerSetter& set_owner);

}  // namespace leasefs::admin
