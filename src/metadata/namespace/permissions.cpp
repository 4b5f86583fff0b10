#include "metadata/namespace/permissions.h"

#include <algorithm>

#include "protocol/acl.h"

namespace leasefs::metadata {
namespace {

// One entry must grant all of `access`. As in Linux, an ACL with an empty mask has no effect.
bool is_permitted_to_non_owner(const pb::Credentials& credentials,
                               const stored::Attributes& attributes, uint32_t access) {
  const uint32_t mask_rights = (attributes.mode() & S_IRWXG) >> 3;
  const pb::Acl& acl = mask_rights != 0 ? attributes.access_acl() : pb::Acl::default_instance();
  const auto grants_access = [&](uint32_t rights) {
    return (access & ~(rights & mask_rights)) == 0;
  };
  for (const pb::AclEntry& user : acl.users()) {
    if (user.id() == credentials.user_id()) return grants_access(user.rights());
  }
  bool has_group_entry = is_group_member(credentials, attributes.group_id());
  if (has_group_entry && grants_access(acl.has_group_rights() ? acl.group_rights() : mask_rights)) {
    return true;
  }
  for (const pb::AclEntry& group : acl.groups()) {
    if (!is_group_member(credentials, group.id())) continue;
    if (grants_access(group.rights())) return true;
    has_group_entry = true;
  }
  return !has_group_entry && (access & ~attributes.mode()) == 0;
}

bool is_permitted(const pb::Credentials& credentials, const Inode& inode, uint32_t access) {
  const uint32_t mode = inode.attributes.mode();
  if (is_superuser(credentials)) {
    return (access & X_OK) == 0 || inode.is_directory() || (mode & 0111) != 0;
  }
  if (credentials.user_id() == inode.attributes.user_id()) return (access & ~(mode >> 6)) == 0;
  return is_permitted_to_non_owner(credentials, inode.attributes, access);
}

// The mode of `acl` is ignored.
void set_access_acl(stored::Attributes& attributes, const pb::Acl& acl) {
  attributes.clear_access_acl();
  if (acl.has_group_rights()) (*attributes.mutable_access_acl() = acl).clear_mode();
}

Status change_owner(const pb::Credentials& credentials, const Inode& inode,
                    const pb::SetAttributes::Request& request, stored::Attributes& attributes) {
  if (!request.has_user_id() && !request.has_group_id()) return {};
  const uint32_t user_id = request.has_user_id() ? request.user_id() : attributes.user_id();
  const uint32_t group_id = request.has_group_id() ? request.group_id() : attributes.group_id();
  const bool is_allowed_for_owner =
      credentials.user_id() == attributes.user_id() && user_id == attributes.user_id() &&
      (group_id == attributes.group_id() || is_group_member(credentials, group_id));
  if (!is_superuser(credentials) && !is_allowed_for_owner) {
    return make_error(ErrorCode::kNotPermitted, "user {} may not give inode {} to {}:{}",
                      credentials.user_id(), inode.get_id(), user_id, group_id);
  }
  attributes.set_user_id(user_id);
  attributes.set_group_id(group_id);
  if (!inode.is_directory()) attributes.set_mode(clear_set_id_bits(attributes.mode()));
  return {};
}

// The kernel clears these bits with the credentials of the process that writes the file.
bool is_set_id_removal_by_writer(const pb::Credentials& credentials, const Inode& inode,
                                 uint32_t mode) {
  const uint32_t changed_bits = mode ^ inode.attributes.mode();
  return inode.is_regular() && changed_bits != 0 && (changed_bits & mode) == 0 &&
         (changed_bits & ~(S_ISUID | S_ISGID)) == 0 && check_access(credentials, inode, W_OK);
}

Status change_mode(const pb::Credentials& credentials, const Inode& inode, uint32_t permissions,
                   stored::Attributes& attributes) {
  uint32_t mode = (attributes.mode() & S_IFMT) | (permissions & ALLPERMS);
  if (!is_owner_or_superuser(credentials, inode) &&
      !is_set_id_removal_by_writer(credentials, inode, mode)) {
    return make_error(ErrorCode::kNotPermitted, "user {} may not change the mode of inode {}",
                      credentials.user_id(), inode.get_id());
  }
  if (!is_superuser(credentials) && !is_group_member(credentials, attributes.group_id())) {
    mode &= ~S_ISGID;
  }
  attributes.set_mode(mode);
  return {};
}

Status change_times(const pb::Credentials& credentials, const Inode& inode,
                    const pb::SetAttributes::Request& request, int64_t wall_time_ns,
                    stored::Attributes& attributes) {
  if (!is_owner_or_superuser(credentials, inode)) {
    if (request.has_access_time_ns() || request.has_modify_time_ns()) {
      return make_error(ErrorCode::kNotPermitted, "user {} may not set the times of inode {}",
                        credentials.user_id(), inode.get_id());
    }
    // The right to change the size includes that to update the times.
    if ((request.set_access_time_to_now() || request.set_modify_time_to_now()) &&
        !request.has_size()) {
      RETURN_IF_ERROR(check_access(credentials, inode, W_OK));
    }
  }
  if (request.set_access_time_to_now()) attributes.set_access_time_ns(wall_time_ns);
  if (request.set_modify_time_to_now() || request.has_size()) {
    attributes.set_modify_time_ns(wall_time_ns);
  }
  if (request.has_access_time_ns()) attributes.set_access_time_ns(request.access_time_ns());
  if (request.has_modify_time_ns()) attributes.set_modify_time_ns(request.modify_time_ns());
  return {};
}

}  // namespace

bool is_group_member(const pb::Credentials& credentials, uint32_t group_id) {
  return std::ranges::count(credentials.group_ids(), group_id) > 0;
}

bool is_owner_or_superuser(const pb::Credentials& credentials, const Inode& inode) {
  return is_superuser(credentials) || credentials.user_id() == inode.attributes.user_id();
}

Status check_access(const pb::Credentials& credentials, const Inode& inode, int access) {
  const stored::Attributes& attributes = inode.attributes;
  if (is_permitted(credentials, inode, access)) return {};
  if (credentials.may_read_all() && (access & ~(inode.is_directory() ? R_OK | X_OK : R_OK)) == 0) {
    return {};
  }
  return make_error(ErrorCode::kAccessDenied,
                    "permission denied for user {} on inode {} (owner {}:{}, mode {:04o}{})",
                    credentials.user_id(), inode.get_id(), attributes.user_id(),
                    attributes.group_id(), attributes.mode() & ALLPERMS,
                    attributes.has_access_acl() ? ", with an ACL" : "");
}

bool can_search_from_root(const State& state, const pb::Credentials& credentials,
                          FileId directory_id) {
  while (const Inode* directory = state.find_inode(directory_id)) {
    if (!check_access(credentials, *directory, X_OK)) return false;
    if (directory_id == kRootId) return true;
    directory_id = directory->parent_id;
  }
  return false;
}

Status check_entry_removal(const pb::Credentials& credentials, const Inode& directory,
                           const Inode& inode) {
  RETURN_IF_ERROR(check_access(credentials, directory, W_OK | X_OK));
  if ((directory.attributes.mode() & S_ISVTX) == 0 || is_owner_or_superuser(credentials, inode) ||
      is_owner_or_superuser(credentials, directory)) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted, "user {} does not own inode {} in a sticky directory",
                    credentials.user_id(), inode.get_id());
}

Status check_link_source(const pb::Credentials& credentials, const Inode& inode) {
  const uint32_t mode = inode.attributes.mode();
  if (is_owner_or_superuser(credentials, inode) ||
      (inode.is_regular() && clear_set_id_bits(mode) == mode &&
       check_access(credentials, inode, R_OK | W_OK))) {
    return {};
  }
  return make_error(ErrorCode::kNotPermitted, "user {} may not link to inode {} of user {}",
                    credentials.user_id(), inode.get_id(), inode.attributes.user_id());
}

stored::Attributes make_initial_attributes(const pb::Credentials& credentials,
                                           const Inode& directory, uint32_t mode, uint32_t umask) {
  stored::Attributes attributes;
  attributes.set_user_id(credentials.user_id());
  const bool inherits_group = (directory.attributes.mode() & S_ISGID) != 0;
  attributes.set_group_id(inherits_group || credentials.group_ids().empty()
                              ? directory.attributes.group_id()
                              : credentials.group_ids(0));
  if (S_ISDIR(mode)) {
    if (inherits_group) mode |= S_ISGID;
  } else if ((mode & S_IXGRP) != 0 && !is_superuser(credentials) &&
             !is_group_member(credentials, attributes.group_id())) {
    mode &= ~S_ISGID;
  }
  if (S_ISLNK(mode)) {
    mode |= ACCESSPERMS;
  } else if (directory.attributes.has_default_acl()) {
    const pb::Acl& acl = directory.attributes.default_acl();
    mode &= acl.mode() | ~ACCESSPERMS;
    set_access_acl(attributes, acl);
    if (S_ISDIR(mode)) *attributes.mutable_default_acl() = acl;
  } else {
    mode &= ~(umask & ACCESSPERMS);
  }
  attributes.set_mode(mode & (S_IFMT | ALLPERMS));
  return attributes;
}

Result<stored::Attributes> change_acl(const pb::Credentials& credentials, const Inode& inode,
                                      const pb::SetExtendedAttribute::Request& request) {
  if (inode.is_symlink()) return make_error(ErrorCode::kNotSupported, "a symbolic link has no ACL");
  if (!is_owner_or_superuser(credentials, inode)) {
    return make_error(ErrorCode::kNotPermitted, "user {} may not change the ACL of inode {}",
                      credentials.user_id(), inode.get_id());
  }
  const bool is_default = request.name() == kDefaultAclAttribute;
  stored::Attributes attributes = inode.attributes;
  if (!request.has_value()) {
    is_default ? attributes.clear_default_acl() : attributes.clear_access_acl();
    return attributes;
  }
  ASSIGN_OR_RETURN(const pb::Acl acl, decode_acl(request.value()));
  if (std::ranges::count(acl.users(), kUndefinedAclId, &pb::AclEntry::id) > 0 ||
      std::ranges::count(acl.groups(), kUndefinedAclId, &pb::AclEntry::id) > 0) {
    return make_error(ErrorCode::kInvalidArgument, "the ACL has the invalid id {}",
                      kUndefinedAclId);
  }
  if (!is_default) {
    const uint32_t mode = (attributes.mode() & ~ACCESSPERMS) | acl.mode();
    RETURN_IF_ERROR(change_mode(credentials, inode, mode, attributes));
    set_access_acl(attributes, acl);
  } else if (inode.is_directory()) {
    *attributes.mutable_default_acl() = acl;
  } else {
    return make_error(ErrorCode::kAccessDenied, "only a directory can have a default ACL");
  }
  return attributes;
}

Result<stored::Attributes> change_attributes(const pb::Credentials& credentials, const Inode& inode,
                                             const pb::SetAttributes::Request& request,
                                             int64_t wall_time_ns) {
  stored::Attributes attributes = inode.attributes;
  if (request.has_size() && !is_superuser(credentials)) {
    attributes.set_mode(clear_set_id_bits(attributes.mode()));
  }
  RETURN_IF_ERROR(change_owner(credentials, inode, request, attributes));
  if (request.has_mode()) {
    RETURN_IF_ERROR(change_mode(credentials, inode, request.mode(), attributes));
  }
  RETURN_IF_ERROR(change_times(credentials, inode, request, wall_time_ns, attributes));
  return attributes;
}

}  // namespace leasefs::metadata
