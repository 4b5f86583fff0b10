#include "admin/permissions.h"

#include <linux/limits.h>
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

mode_t get_umask() {
  return kUmask;
}

Result<pb::Acl> inherit_owner(const Permissions& replaced, const OwnerSetter& set_owner) {
  pb::Acl acl = replaced.acl;
  Status status = set_owner(replaced.user_id, replaced.group_id);
  if (is_refused(status)) status = set_owner(std::nullopt, replaced.group_id);
  if (!is_refused(status)) return status.map([&acl] { return acl; });
  const uint32_t common_rights = compute_common_rights(acl);
  acl.set_mode((acl.mode() & ~S_IRWXO) | common_rights);
  if (acl.has_group_rights()) {
    acl.set_group_rights(common_rights);
  } else {
    acl.set_mode((acl.mode() & ~S_IRWXG) | (common_rights << 3));
  }
  return acl;
}

Result<pb::Acl> read_local_acl(const AclReader& read_attribute, mode_t mode) {
  std::string bytes(XATTR_SIZE_MAX, '\0');
  const ssize_t size = read_attribute(bytes.data(), bytes.size());
  if (size >= 0) return decode_acl({bytes.data(), static_cast<size_t>(size)});
  if (errno != ENODATA && errno != ENOTSUP) return make_system_error(errno, "read the ACL");
  pb::Acl acl;
  acl.set_mode(mode & ACCESSPERMS);
  return acl;
}

}  // namespace leasefs::admin
