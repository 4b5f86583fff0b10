#include "metadata/namespace/namespace_service.h"

#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/permissions.h"
#include "metadata/quota/quota_checks.h"
#include "metadata/trash/trash_records.h"

namespace leasefs::metadata {
namespace {

Status check_expected_inode(const ResolvedPath& path, FileId expected_id) {
  if (expected_id == 0 || (path.inode != nullptr && path.inode->get_id() == expected_id)) return {};
  return make_error(ErrorCode::kWouldBlock, "\"{}\" no longer names inode {}", path.name,
                    expected_id);
}

// Checks that `path` can be removed by a call that expects a directory, or any other type.
Status check_removal(const pb::Credentials& credentials, const ResolvedPath& path,
                     bool expects_directory) {
  if (path.directory == nullptr) {
    const ErrorCode code = path.name == ".." ? ErrorCode::kNotEmpty : ErrorCode::kInvalidArgument;
    return make_error(expects_directory ? code : ErrorCode::kIsDirectory,
                      "the root, \".\" and \"..\" cannot be removed");
  }
  RETURN_IF_ERROR(check_entry_removal(credentials, *path.directory, *path.inode));
  if (expects_directory && !path.inode->is_directory()) {
    return make_error(ErrorCode::kNotDirectory, "not a directory: \"{}\"", path.name);
  }
  if (!expects_directory && path.inode->is_directory()) {
    return make_error(ErrorCode::kIsDirectory, "\"{}\" is a directory", path.name);
  }
  if (path.inode->entry_count != 0) {
    return make_error(ErrorCode::kNotEmpty, "directory \"{}\" is not empty", path.name);
  }
  return {};
}

bool is_ancestor(const State& state, const Inode& ancestor, const Inode& directory) {
  const Inode* inode = &directory;
  while (inode != &ancestor && inode->get_id() != kRootId) {
    inode = &state.inodes.at(inode->parent_id);
  }
  return inode == &ancestor;
}

Status check_rename(const State& state, const pb::Credentials& credentials,
                    const ResolvedPath& source, const ResolvedPath& target) {
  const bool is_directory = source.inode->is_directory();
  if (!is_directory && target.has_trailing_slash) {
    return make_error(ErrorCode::kNotDirectory, "not a directory: \"{}\"", source.name);
  }
  if (is_directory && is_ancestor(state, *source.inode, *target.directory)) {
    return make_error(ErrorCode::kInvalidArgument, "\"{}\" cannot move into itself", source.name);
  }
  RETURN_IF_ERROR(check_entry_removal(credentials, *source.directory, *source.inode));
  RETURN_IF_ERROR(target.inode == nullptr ? check_new_entry(credentials, target, is_directory)
                                          : check_removal(credentials, target, is_directory));
  // The directory's ".." entry changes.
  if (!is_directory || source.directory == target.directory) return {};
  RETURN_IF_ERROR(check_access(credentials, *source.inode, W_OK));
  return state.usage.check_depth(target.directory->get_id(), source.inode->get_id());
}

}  // namespace

template <typename Reply>
Reply NamespaceService::make_attributes_reply(FileId file_id) const {
  Reply reply;
  *reply.mutable_attributes() = encode_outcome_attributes(term_.state, file_id);
  return reply;
}

Result<pb::MakeNode::Reply> NamespaceService::make_node(const Caller& caller,
                                                        const pb::MakeNode::Request& request) {
  if (caller.outcome) return make_attributes_reply<pb::MakeNode::Reply>(*caller.outcome);
  ASSIGN_OR_RETURN(const ResolvedPath path,
                   resolve_path(term_.state, caller.credentials, request.location(), false));
  RETURN_IF_ERROR(check_new_entry(caller.credentials, path, S_ISDIR(request.mode())));
  RETURN_IF_ERROR(directory_leases_.check_changes({}, {path.directory}));
  stored::Record record;
  ASSIGN_OR_RETURN(const FileId file_id,
                   add_new_inode(record, term_, servers_, caller.credentials, path, request));
  sessions_.write_outcome(caller, std::move(record), file_id);
  return make_attributes_reply<pb::MakeNode::Reply>(file_id);
}

Result<pb::Link::Reply> NamespaceService::link_inode(const Caller& caller,
                                                     const pb::Link::Request& request) {
  if (caller.outcome) return make_attributes_reply<pb::Link::Reply>(*caller.outcome);
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(term_.state, caller.credentials, request.source()));
  ASSIGN_OR_RETURN(const ResolvedPath target,
                   resolve_path(term_.state, caller.credentials, request.target(), false));
  RETURN_IF_ERROR(check_new_entry(caller.credentials, target, false));
  const FileId file_id = inode->get_id();
  if (inode->is_directory()) {
    return make_error(ErrorCode::kNotPermitted, "directory {} cannot have a hard link", file_id);
  }
  RETURN_IF_ERROR(check_link_source(caller.credentials, *inode));
  if (inode->link_count == 0) {
    return make_error(ErrorCode::kNotFound, "inode {} has been unlinked", file_id);
  }
  if (inode->link_count >= kMaxLinkCount) {
    return make_error(ErrorCode::kTooManyLinks, "inode {} has {} links", file_id, kMaxLinkCount);
  }
  RETURN_IF_ERROR(check_metadata_space(term_));
  RETURN_IF_ERROR(
      check_link_quotas(term_.state, quota_grants_, *inode, target.directory->get_id()));
  RETURN_IF_ERROR(directory_leases_.check_changes({inode}, {target.directory}));
  stored::Record record;
  add_entry(record, target, file_id);
  sessions_.write_outcome(caller, std::move(record), file_id);
  return make_attributes_reply<pb::Link::Reply>(file_id);
}

Result<pb::Remove::Reply> NamespaceService::remove_name(const Caller& caller,
                                                        const pb::Remove::Request& request) {
  if (caller.outcome) return {};
  ASSIGN_OR_RETURN(const ResolvedPath path, resolve_existing_path(term_.state, caller.credentials,
                                                                  request.location(), false));
  RETURN_IF_ERROR(check_expected_inode(path, request.expected_file_id()));
  RETURN_IF_ERROR(check_removal(caller.credentials, path, request.is_directory()));
  RETURN_IF_ERROR(directory_leases_.check_changes({path.inode}, {path.directory}));
  RETURN_IF_ERROR(sessions_.check_deadline(caller, request.location()));
  stored::Record record;
  RETURN_IF_ERROR(add_trash_entry(record, term_, caller.credentials, path));
  remove_entry(record, path);
  sessions_.write_outcome(caller, std::move(record));
  return {};
}

Result<pb::Rename::Reply> NamespaceService::rename_entry(const Caller& caller,
                                                         const pb::Rename::Request& request) {
  if (caller.outcome) return {};
  ASSIGN_OR_RETURN(const ResolvedPath source,
                   resolve_existing_path(term_.state, caller.credentials, request.source(), false));
  ASSIGN_OR_RETURN(const ResolvedPath target,
                   resolve_path(term_.state, caller.credentials, request.target(), false));
  if (source.directory == nullptr || target.directory == nullptr) {
    return make_error(ErrorCode::kInvalidArgument, "the root, \".\" and \"..\" cannot be renamed");
  }
  RETURN_IF_ERROR(check_expected_inode(target, request.expected_target_id()));
  if (request.no_replace() && target.inode != nullptr) {
    return make_error(ErrorCode::kExists, "\"{}\" exists", target.name);
  }
  stored::Record record;
  if (source.inode != target.inode) {
    RETURN_IF_ERROR(check_rename(term_.state, caller.credentials, source, target));
    RETURN_IF_ERROR(directory_leases_.check_changes({source.inode, target.inode},
                                                    {source.directory, target.directory}));
    RETURN_IF_ERROR(check_link_quotas(term_.state, quota_grants_, *source.inode,
                                      target.directory->get_id(), source.directory->get_id()));
    RETURN_IF_ERROR(sessions_.check_deadline(caller, request.source(), ChangeScope::kTree));
    RETURN_IF_ERROR(sessions_.check_deadline(caller, request.target()));
    if (target.inode != nullptr) {
      RETURN_IF_ERROR(add_trash_entry(record, term_, caller.credentials, target));
      remove_entry(record, target);
    } else if (target.name.size() > source.name.size()) {
      RETURN_IF_ERROR(check_metadata_space(term_, Growth::kLongerName));
    }
    remove_entry(record, source);
    add_entry(record, target, source.inode->get_id());
  }
  sessions_.write_outcome(caller, std::move(record));
  return {};
}

}  // namespace leasefs::metadata
