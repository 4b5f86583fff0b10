#include "admin/permissions.h"

#include <sys/stat.h>

namespace leasefs::admin {
namespace {

// It can be read only by changing it, so this happens before any thread exists.
const mode_t kUmask = [] {
  const mode_t mask = ::umask(0);
  ::umask(mask);
  return mask;
}();

// EINVAL is for an id outside the user namespace.
bool is_refused(const Status& status) {
  return has_error(status, ErrorCode::kNotPermitted) ||
         has_error(status, ErrorCode::kAccessDenied) ||
         has_error(status, ErrorCode::kInvalidArgument) ||
         has_error(status, ErrorCode::kNotSupported);
}

}  // namespace

mode_t apply_umask(mode_t mode) {
  return mode & ACCESSPERMS & ~kUmask;
}

Result<mode_t> inherit_owner(const Permissions& replaced, const OwnerSetter& set_owner) {
  const mode_t mode = replaced.mode & ACCESSPERMS;
  Status status = set_owner(replaced.user_id, replaced.group_id);
  if (is_refused(status)) status = set_owner(std::nullopt, replaced.group_id);
  if (!is_refused(status)) return status.map([mode] { return mode; });
  const mode_t common_rights = mode & (mode >> 3) & S_IRWXO;
  return (mode & S_IRWXU) | (common_rights << 3) | common_rights;
}

}  // namespace leasefs::admin
