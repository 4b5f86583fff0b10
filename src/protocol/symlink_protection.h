// The rule of Linux's fs.protected_symlinks, for paths that no kernel resolves.
#pragma once

#include <sys/stat.h>

#include "common/result.h"

namespace leasefs {

// For a symbolic link at the end of a path. In a sticky directory that everyone may write, another
// user could have planted it. Fails with kAccessDenied.
template <typename Attributes>
Status check_symlink_owner(uint32_t user_id, const Attributes& directory, const Attributes& link) {
  constexpr uint32_t kSharedMode = S_ISVTX | S_IWOTH;
  if ((directory.mode() & kSharedMode) != kSharedMode || link.user_id() == user_id ||
      link.user_id() == directory.user_id()) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "user {} may not follow a symbolic link of user {} in a sticky directory",
                    user_id, link.user_id());
}

}  // namespace leasefs
