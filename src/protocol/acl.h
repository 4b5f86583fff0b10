// POSIX access control lists, and Linux's encoding of them as extended attributes.
#pragma once

#include <sys/stat.h>

#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/acl.pb.h"

namespace leasefs {

inline constexpr const char* kAccessAclAttribute = "system.posix_acl_access";
inline constexpr const char* kDefaultAclAttribute = "system.posix_acl_default";
// FUSE passes an ACL in one page of 4 KiB, which holds 511 entries.
inline constexpr size_t kMaxAclBytes = 4096;

// Linux reports it for an id outside the caller's user namespace, and refuses to set it.
inline constexpr uint32_t kUndefinedAclId = UINT32_MAX;

inline bool is_acl_attribute(std::string_view name) {
  return name == kAccessAclAttribute || name == kDefaultAclAttribute;
}

// Fails with kInvalidArgument if `bytes` is no valid ACL. An id may be kUndefinedAclId.
Result<pb::Acl> decode_acl(std::string_view bytes);
std::string encode_acl(const pb::Acl& acl);

// Returns the rights that every user but the owner has.
uint32_t compute_common_rights(const pb::Acl& acl);
// Returns the widest permission bits that give no user more rights than `acl`.
uint32_t compute_mode_without_acl(const pb::Acl& acl);

// Returns the access ACL with its mode. An inode without one gives the equivalent of its mode.
template <typename Attributes>
pb::Acl get_access_acl(const Attributes& attributes) {
  pb::Acl acl = attributes.access_acl();
  acl.set_mode(attributes.mode() & ACCESSPERMS);
  return acl;
}

// Returns the value of the ACL attribute `name`, or nullopt if the inode has no such ACL.
template <typename Attributes>
std::optional<std::string> encode_acl_attribute(const Attributes& attributes,
                                                std::string_view name) {
  if (name == kAccessAclAttribute) {
    if (attributes.has_access_acl()) return encode_acl(get_access_acl(attributes));
  } else if (attributes.has_default_acl()) {
    return encode_acl(attributes.default_acl());
  }
  return std::nullopt;
}

// The size of both ACLs in a message.
template <typename Attributes>
size_t count_acl_bytes(const Attributes& attributes) {
  return (attributes.has_access_acl() ? attributes.access_acl().ByteSizeLong() : 0) +
         (attributes.has_default_acl() ? attributes.default_acl().ByteSizeLong() : 0);
}

}  // namespace leasefs
