#include "protocol/acl.h"

#include <endian.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>

#include <bit>

namespace leasefs {
namespace {

constexpr uint32_t kRequiredAclTags = ACL_USER_OBJ | ACL_GROUP_OBJ | ACL_OTHER;
constexpr uint32_t kNamedAclTags = ACL_USER | ACL_GROUP;

template <typename T>
void append_struct(std::string& bytes, const T& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename T>
T consume_struct(std::string_view& bytes) {
  T value{};
  bytes.copy(reinterpret_cast<char*>(&value), sizeof(value));
  bytes.remove_prefix(sizeof(value));
  return value;
}

uint32_t get_mask_rights(const pb::Acl& acl) {
  return (acl.mode() >> 3) & S_IRWXO;
}

uint32_t intersect_rights(const google::protobuf::RepeatedPtrField<pb::AclEntry>& entries,
                          uint32_t mask_rights) {
  uint32_t rights = S_IRWXO;
  for (const pb::AclEntry& entry : entries) rights &= entry.rights() & mask_rights;
  return rights;
}

}  // namespace

// The tags are single bits, whose values ascend in the order that the entries must have.
Result<pb::Acl> decode_acl(std::string_view bytes) {
  const size_t size = bytes.size();
  if (size > kMaxAclBytes ||
      size % sizeof(posix_acl_xattr_entry) != sizeof(posix_acl_xattr_header) ||
      le32toh(consume_struct<posix_acl_xattr_header>(bytes).a_version) != POSIX_ACL_XATTR_VERSION) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the value of {} bytes is no ACL of version {} with at most {} bytes", size,
                      POSIX_ACL_XATTR_VERSION, kMaxAclBytes);
  }
  pb::Acl acl;
  uint32_t tags = 0;
  uint32_t previous_tag = 0;
  while (!bytes.empty()) {
    const auto entry = consume_struct<posix_acl_xattr_entry>(bytes);
    const uint32_t tag = le16toh(entry.e_tag);
    const uint32_t rights = le16toh(entry.e_perm);
    const uint32_t id = le32toh(entry.e_id);
    const bool is_named = (tag & kNamedAclTags) != 0;
    if (!std::has_single_bit(tag) || tag > ACL_OTHER || tag < previous_tag || rights > S_IRWXO ||
        (!is_named && tag == previous_tag)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the ACL entry with tag {:#x}, rights {:#o} and id {} is invalid after tag "
                        "{:#x}",
                        tag, rights, id, previous_tag);
    }
    tags |= previous_tag = tag;
    if (is_named) {
      pb::AclEntry& named = tag == ACL_USER ? *acl.add_users() : *acl.add_groups();
      named.set_id(id);
      named.set_rights(rights);
      continue;
    }
    if (tag == ACL_MASK) acl.set_group_rights(get_mask_rights(acl));
    const int shift = tag == ACL_USER_OBJ ? 6 : (tag == ACL_OTHER ? 0 : 3);
    acl.set_mode((acl.mode() & ~(S_IRWXO << shift)) | (rights << shift));
  }
  if ((tags & kRequiredAclTags) != kRequiredAclTags ||
      ((tags & kNamedAclTags) != 0 && (tags & ACL_MASK) == 0)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an ACL needs entries for the owner, the group and others, and a mask if it "
                      "names users or groups");
  }
  return acl;
}

std::string encode_acl(const pb::Acl& acl) {
  std::string bytes;
  append_struct(bytes, posix_acl_xattr_header{htole32(POSIX_ACL_XATTR_VERSION)});
  const auto append_entry = [&](uint16_t tag, uint32_t rights, uint32_t id = kUndefinedAclId) {
    append_struct(bytes,
                  posix_acl_xattr_entry{htole16(tag), htole16(rights & S_IRWXO), htole32(id)});
  };
  append_entry(ACL_USER_OBJ, acl.mode() >> 6);
  for (const pb::AclEntry& user : acl.users()) append_entry(ACL_USER, user.rights(), user.id());
  append_entry(ACL_GROUP_OBJ, acl.has_group_rights() ? acl.group_rights() : get_mask_rights(acl));
  for (const pb::AclEntry& group : acl.groups())
    append_entry(ACL_GROUP, group.rights(), group.id());
  if (acl.has_group_rights()) append_entry(ACL_MASK, get_mask_rights(acl));
  append_entry(ACL_OTHER, acl.mode());
  return bytes;
}

uint32_t compute_common_rights(const pb::Acl& acl) {
  const uint32_t mode = compute_mode_without_acl(acl);
  return mode & (mode >> 3) & S_IRWXO;
}

// A named user may be a member of the owning group, and a member of a named group may not.
uint32_t compute_mode_without_acl(const pb::Acl& acl) {
  if (!acl.has_group_rights()) return acl.mode();
  const uint32_t mask_rights = get_mask_rights(acl);
  const uint32_t user_rights = intersect_rights(acl.users(), mask_rights);
  const uint32_t group_rights = acl.group_rights() & mask_rights & user_rights;
  const uint32_t other_rights = user_rights & intersect_rights(acl.groups(), mask_rights);
  return (acl.mode() & (S_IRWXU | other_rights)) | (group_rights << 3);
}

}  // namespace leasefs
