// The mutations of quotas, the trash, key policies and the replies to commands.
#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxCommandReplyCount = 4096;

Status check_directory(const State& state, FileId directory_id) {
  const Inode* inode = state.find_inode(directory_id);
  if (inode != nullptr && inode->is_directory()) return {};
  return make_error(ErrorCode::kCorrupt, "the record names the unknown directory {}", directory_id);
}

}  // namespace

Status RecordApplier::set_quota(const stored::Quota& quota) {
  if (!pb::QuotaKind_IsValid(quota.kind())) {
    return make_error(ErrorCode::kCorrupt, "the quota of id {} has an unknown kind", quota.id());
  }
  if (quota.kind() == pb::QUOTA_KIND_DIRECTORY)
    RETURN_IF_ERROR(check_directory(state_, quota.id()));
  state_.usage.set_limits({quota.kind(), quota.id()}, {quota.max_bytes(), quota.max_file_count()});
  return {};
}

void RecordApplier::charge_unlinked_file(FileId file_id, FileId directory_id) {
  if (directory_id == 0) {
    state_.usage.unlinked_file_directories.erase(file_id);
  } else {
    state_.usage.unlinked_file_directories[file_id] = directory_id;
  }
}

void RecordApplier::charge_trash_directory(const Inode& inode) {
  const stored::TrashEntry* entry = state_.trash.find_latest_entry(inode.get_id());
  if (entry == nullptr || inode.is_directory() || inode.link_count > 0) return;
  // A directory may have moved since the deletion, so its present ancestors count only above the
  // last recorded one, which is the root unless the entry's path was truncated.
  FileId directory_id = 0;
  for (const stored::TrashAncestor& ancestor : entry->ancestors()) {
    const Inode* directory = state_.find_inode(ancestor.file_id());
    if (directory == nullptr || directory->parent_id == 0) continue;
    directory_id = ancestor.file_id();
    if (state_.usage.get_limits().contains({pb::QUOTA_KIND_DIRECTORY, directory_id})) break;
  }
  if (directory_id == 0) return;
  charge_unlinked_file(inode.get_id(), state_.usage.find_quota_directory(directory_id));
}

Status RecordApplier::set_unlinked_file_directory(const stored::Entry& entry) {
  RETURN_IF_ERROR(get_inode(entry.file_id()));
  const UsageUpdate update(state_, entry.file_id());
  charge_unlinked_file(entry.file_id(), entry.directory_id());
  return {};
}

Status RecordApplier::set_trash_retention(const stored::TrashRetention& change) {
  RETURN_IF_ERROR(check_directory(state_, change.directory_id()));
  if (change.has_retention_ns()) {
    state_.trash.retention_times[change.directory_id()] = change.retention_ns();
  } else {
    state_.trash.retention_times.erase(change.directory_id());
  }
  return {};
}

Status RecordApplier::charge_unreported_bytes(const stored::UnreportedBytes& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const UsageUpdate update(state_, file->id);
  Allocation allocation = file->allocation;
  allocation.add_unreported_bytes(change.byte_count());
  state_.replicas.resize_file(*file, file->size, allocation);
  return {};
}

Status RecordApplier::add_trash_entry(const stored::TrashEntry& entry) {
  RETURN_IF_ERROR(get_inode(entry.file_id()));
  const UsageUpdate update(state_, entry.file_id());
  if (!state_.trash.add_entry(entry)) {
    return make_error(ErrorCode::kCorrupt, "trash entry {} exists", entry.entry_id());
  }
  state_.namespace_bytes += estimate_trash_entry_bytes(entry);
  return {};
}

Status RecordApplier::remove_trash_entry(uint64_t entry_id) {
  const stored::TrashEntry* entry = state_.trash.find_entry(entry_id);
  if (entry == nullptr) {
    return make_error(ErrorCode::kCorrupt, "the record names the unknown trash entry {}", entry_id);
  }
  const UsageUpdate update(state_, entry->file_id());
  state_.namespace_bytes -= estimate_trash_entry_bytes(*entry);
  ASSIGN_OR_RETURN(const Inode* inode, get_inode(entry->file_id()));
  deletion_candidates_.push_back(inode->get_id());
  state_.trash.remove_entry(entry_id);
  charge_trash_directory(*inode);
  return {};
}

void RecordApplier::remove_inode_policies(const Inode& inode) {
  if (inode.is_directory()) {
    state_.usage.remove_directory(inode.get_id());
    state_.trash.retention_times.erase(inode.get_id());
  }
  charge_unlinked_file(inode.get_id(), 0);
}

// A policy without flags stays, so that an older copy on a data server does not replace it.
void RecordApplier::set_key_policy(const pb::KeyPolicy& policy) {
  if (policy.is_revoked() || policy.squashes_root() || policy.revocation_change_id() != 0 ||
      policy.squash_change_id() != 0) {
    state_.key_policies[policy.name()] = policy;
  } else {
    state_.key_policies.erase(policy.name());
  }
}

void RecordApplier::add_command_reply(const stored::CommandReply& reply) {
  auto& replies = state_.command_replies;
  replies[{reply.send_time(), reply.request_checksum()}] = reply;
  if (replies.size() > kMaxCommandReplyCount) replies.erase(replies.begin());
}

}  // namespace leasefs::metadata
