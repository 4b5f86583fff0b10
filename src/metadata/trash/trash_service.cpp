#include "metadata/trash/trash_service.h"

#include <absl/strings/str_split.h>

#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/permissions.h"
#include "metadata/quota/quota_checks.h"
#include "metadata/trash/trash_ancestors.h"
#include "metadata/trash/trash_records.h"
#include "protocol/trash.h"

namespace leasefs::metadata {
namespace {

constexpr int kMaxExaminedEntryCount = 4096;
// With one more entry and the paths of the reply, a page fits into an extended attribute.
constexpr size_t kMaxPageBytes = 30 * kKiB;
constexpr Duration kTrashExpiryCheckInterval = 500ms;
// Between two steps of one expiry; each deletion is an update for every data server of the file.
constexpr Duration kExpiryStepDelay = 20ms;
constexpr std::chrono::days kMaxRetention{365};

bool may_purge(const State& state, const pb::Credentials& credentials,
               const stored::TrashEntry& entry) {
  return is_owner_or_superuser(credentials, *state.find_inode(entry.file_id())) ||
         credentials.user_id() == entry.directory_user_id();
}

// The deleting user could as well have renamed the inode to any other directory.
bool may_restore(const State& state, const pb::Credentials& credentials,
                 const stored::TrashEntry& entry) {
  return may_purge(state, credentials, entry) || credentials.user_id() == entry.deleting_user_id();
}

struct CanonicalPath {
  std::string path = "/";
  FileId directory_id = kRootId;  // The deepest one that exists and that the caller can reach.
};

// Follows symbolic links, except in a last component without a trailing slash.
Result<CanonicalPath> canonicalize_path(const State& state, const pb::Credentials& credentials,
                                        const std::string& path) {
  if (path.size() > kMaxPathLength) {
    return make_error(ErrorCode::kNameTooLong, "the path has {} bytes; the limit is {}",
                      path.size(), kMaxPathLength);
  }
  const std::vector<std::string> names = absl::StrSplit(path, '/', absl::SkipEmpty());
  CanonicalPath result;
  auto name = names.begin();
  for (; name != names.end(); ++name) {
    pb::Location location;
    location.set_base_id(result.directory_id);
    location.set_path(*name);
    location.set_follow_symlink(name + 1 != names.end() || path.ends_with('/'));
    const Result<const Inode*> inode = resolve_inode(state, credentials, location);
    if (!inode || !(*inode)->is_directory()) break;
    result.directory_id = (*inode)->get_id();
  }
  result.path = state.usage.get_path(result.directory_id).value_or("/");
  for (; name != names.end(); ++name) {
    if (*name == "..") {
      return make_error(ErrorCode::kNotFound, "\"..\" follows a directory that does not exist");
    }
    if (*name != ".") result.path = append_name(std::move(result.path), *name);
  }
  return result;
}

Status check_item_count(int count) {
  if (count <= kMaxTrashItemCount) return {};
  return make_error(ErrorCode::kLimitExceeded, "the request has {} items; the limit is {}", count,
                    kMaxTrashItemCount);
}

pb::TrashEntry encode_entry(const State& state, const pb::Credentials& credentials,
                            const stored::TrashEntry& entry) {
  pb::TrashEntry message;
  message.set_entry_id(entry.entry_id());
  message.set_path(entry.path());
  *message.mutable_attributes() = encode_outcome_attributes(state, entry.file_id());
  message.set_deleting_user_id(entry.deleting_user_id());
  message.set_delete_time_ns(entry.delete_time_ns());
  message.set_expiry_time_ns(entry.expiry_time_ns());
  message.set_may_purge(may_purge(state, credentials, entry));
  message.set_original_id(get_original_id(state.find_inode(entry.file_id())->attributes));
  for (const stored::TrashAncestor& ancestor : entry.ancestors()) {
    message.add_ancestor_ids(get_original_id(ancestor));
  }
  return message;
}

// Another user could otherwise redirect the restoration with a symbolic link.
Result<ResolvedPath> resolve_target(const State& state, const pb::Credentials& credentials,
                                    const std::string& path) {
  pb::Location location;
  location.set_path(path);
  bool is_at_symlink = false;
  bool has_followed_symlink = false;
  const auto check_step = [&](const ResolvedPath& step) {
    has_followed_symlink |= is_at_symlink;
    is_at_symlink = step.inode != nullptr && step.inode->is_symlink();
  };
  auto target = resolve_path(state, credentials, location, false, std::ref(check_step));
  if (!has_followed_symlink) return target;
  return make_error(ErrorCode::kNotDirectory, "a directory of the path is a symbolic link");
}

}  // namespace

TrashService::TrashService(Term& term, DirectoryLeases& directory_leases, QuotaGrants& quota_grants)
    : term_(term), directory_leases_(directory_leases), quota_grants_(quota_grants) {
  scope_.spawn(expire_entries());
}

Result<pb::SetTrashRetention::Reply> TrashService::set_retention(
    const Caller& caller, const pb::SetTrashRetention::Request& request) {
  const Duration retention(request.retention_ns());
  if (retention < 0s || retention > kMaxRetention) {
    return make_error(ErrorCode::kInvalidArgument, "the retention of {} s is outside 0 to {} days",
                      convert_to_seconds(retention), kMaxRetention.count());
  }
  ASSIGN_OR_RETURN(const Inode* directory,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  if (!directory->is_directory()) {
    return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", directory->get_id());
  }
  if (!is_owner_or_superuser(caller.credentials, *directory)) {
    return make_error(ErrorCode::kNotPermitted, "user {} does not own directory {}",
                      caller.credentials.user_id(), directory->get_id());
  }
  stored::Record record;
  stored::TrashRetention& change = *record.add_mutations()->mutable_set_trash_retention();
  change.set_directory_id(directory->get_id());
  if (request.has_retention_ns()) change.set_retention_ns(request.retention_ns());
  term_.write_record(std::move(record));
  return {};
}

Result<pb::ListTrash::Reply> TrashService::list_entries(const Caller& caller,
                                                        const pb::ListTrash::Request& request) {
  ASSIGN_OR_RETURN(const CanonicalPath canonical,
                   canonicalize_path(term_.state, caller.credentials, request.selection().path()));
  pb::TrashSelection selection = request.selection();
  selection.set_path(canonical.path);
  return list_page(caller.credentials, selection, canonical.directory_id);
}

Result<pb::ListTrash::Reply> TrashService::list_page(const pb::Credentials& credentials,
                                                     const pb::TrashSelection& selection,
                                                     FileId directory_id) const {
  const State& state = term_.state;
  const std::string& path = selection.path();
  pb::ListTrash::Reply reply;
  reply.set_canonical_path(path);
  if (const FileId retention_id = find_retention_directory(state, directory_id)) {
    reply.set_retention_ns(state.trash.retention_times.at(retention_id));
    reply.set_retention_path(state.usage.get_path(retention_id).value_or(""));
  }
  const std::string prefix = append_name(path, "");
  const auto& index = state.trash.get_path_index();
  TrashTable::PathKey start{path, 0};
  if (const uint64_t entry_id = selection.start_entry_id()) {
    const stored::TrashEntry* entry = state.trash.find_entry(entry_id);
    if (entry == nullptr) {
      return make_error(ErrorCode::kWouldBlock, "trash entry {} has been removed", entry_id);
    }
    start = std::max(start, {entry->path(), entry_id});
  }
  auto position = index.lower_bound(start);
  size_t byte_count = 0;
  for (int count = 0; position != index.end(); ++count, ++position) {
    // Names such as "a-b" are ordered between "a" and "a/".
    if (position->first != path && position->first < prefix)
      position = index.lower_bound({prefix, 0});
    if (position == index.end()) break;
    const auto [entry_path, entry_id] = *position;
    if (selection.excludes_descendants() ? entry_path != path : !is_within(path, entry_path)) break;
    const stored::TrashEntry& entry = *state.trash.find_entry(entry_id);
    const bool is_visible = may_restore(state, credentials, entry);
    if (count >= kMaxExaminedEntryCount || (is_visible && byte_count >= kMaxPageBytes)) {
      reply.set_next_entry_id(entry_id);
      break;
    }
    if (is_visible) {
      byte_count += (*reply.add_entries() = encode_entry(state, credentials, entry)).ByteSizeLong();
    }
  }
  return reply;
}

Result<pb::PurgeTrash::Reply> TrashService::purge_entries(const Caller& caller,
                                                          const pb::PurgeTrash::Request& request) {
  RETURN_IF_ERROR(purge_ids(caller.credentials, request, "/"));
  return {};
}

Status TrashService::purge_ids(const pb::Credentials& credentials,
                               const pb::PurgeTrash::Request& request,
                               std::string_view scope_path) {
  RETURN_IF_ERROR(check_item_count(request.entry_ids_size()));
  stored::Record record;
  for (const uint64_t entry_id :
       absl::btree_set<uint64_t>(request.entry_ids().begin(), request.entry_ids().end())) {
    const stored::TrashEntry* entry = term_.state.trash.find_entry(entry_id);
    if (entry == nullptr) continue;
    if (!may_purge(term_.state, credentials, *entry) || !is_within(scope_path, entry->path())) {
      return make_error(ErrorCode::kNotPermitted, "user {} may not purge entry {}",
                        credentials.user_id(), entry_id);
    }
    record.add_mutations()->set_remove_trash_entry(entry_id);
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  return {};
}

Result<pb::Undelete::Reply> TrashService::restore_entries(const Caller& caller,
                                                          const pb::Undelete::Request& request) {
  RETURN_IF_ERROR(check_item_count(request.items_size()));
  pb::Undelete::Reply reply;
  for (const pb::Undelete::Item& item : request.items()) {
    const Status status = restore_entry(caller.credentials, item, "/");
    // The repeated request finds the earlier items restored.
    if (has_error(status, ErrorCode::kRetryLater)) return tl::unexpected(status.error());
    *reply.add_results() = encode_status(status);
  }
  return reply;
}

Status TrashService::restore_entry(const pb::Credentials& credentials,
                                   const pb::Undelete::Item& item, std::string_view scope_path) {
  const State& state = term_.state;
  ASSIGN_OR_RETURN(const ResolvedPath target,
                   resolve_target(state, credentials, item.target_path()));
  const stored::TrashEntry* entry = state.trash.find_entry(item.entry_id());
  if (entry == nullptr && target.inode != nullptr &&
      (item.is_directory() ? target.inode->is_directory()
                           : target.inode->get_id() == item.file_id())) {
    return {};
  }
  if (entry == nullptr || !may_restore(state, credentials, *entry) ||
      !is_within(scope_path, entry->path())) {
    return make_error(ErrorCode::kNotFound, "the trash has no entry {} that user {} may restore",
                      item.entry_id(), credentials.user_id());
  }
  const Inode& inode = *state.find_inode(entry->file_id());
  // The owner of a restored directory could make it writable, so its mode need not allow this.
  const Status status = check_new_entry(credentials, target, inode.is_directory());
  if (!has_error(status, ErrorCode::kAccessDenied) ||
      !is_owner_or_superuser(credentials, *target.directory)) {
    RETURN_IF_ERROR(status);
  }
  if (!is_within(scope_path, state.usage.get_path(target.directory->get_id()).value_or(""))) {
    return make_error(ErrorCode::kCrossDevice, "the target is not below {}", scope_path);
  }
  if (inode.is_directory()) RETURN_IF_ERROR(state.usage.check_depth(target.directory->get_id()));
  RETURN_IF_ERROR(check_restored_privacy(state, credentials, *entry, *target.directory,
                                         item.chosen_prefix_length()));
  RETURN_IF_ERROR(may_mix_quotas(*entry, *target.directory, item.target_path())
                      ? check_link_room(state, quota_grants_, inode, target.directory->get_id())
                      : check_link_quotas(state, quota_grants_, inode, target.directory->get_id()));
  RETURN_IF_ERROR(directory_leases_.check_changes({&inode}, {target.directory}));
  stored::Record record;
  add_entry(record, target,
            inode.is_directory() ? add_directory_copy(record, inode) : inode.get_id());
  record.add_mutations()->set_remove_trash_entry(item.entry_id());
  term_.write_record(std::move(record));
  return {};
}

FileId TrashService::add_directory_copy(stored::Record& record, const Inode& directory) const {
  const State& state = term_.state;
  const FileId copy_id = term_.allocate_id(record);
  stored::Attributes& attributes =
      *record.add_mutations()->mutable_create_inode()->mutable_attributes() = directory.attributes;
  attributes.set_file_id(copy_id);
  attributes.set_original_id(get_original_id(directory.attributes));
  for (const auto& [name, value] : directory.extended_attributes) {
    stored::ExtendedAttribute& change = *record.add_mutations()->mutable_set_extended_attribute();
    change.set_file_id(copy_id);
    change.set_name(name);
    change.set_value(value);
  }
  const QuotaKey key{pb::QUOTA_KIND_DIRECTORY, directory.get_id()};
  if (const QuotaLimits* limits = find_value(state.usage.get_limits(), key)) {
    *record.add_mutations()->mutable_set_quota() = encode_quota({key.kind, copy_id}, *limits);
  }
  if (const int64_t* retention_ns = find_value(state.trash.retention_times, directory.get_id())) {
    stored::TrashRetention& change = *record.add_mutations()->mutable_set_trash_retention();
    change.set_directory_id(copy_id);
    change.set_retention_ns(*retention_ns);
  }
  return copy_id;
}

void TrashService::annotate_error(Error& error) const {
  const size_t entry_count = term_.state.trash.get_entries().size();
  if (error.code != ErrorCode::kNoSpace || entry_count == 0) return;
  error.message +=
      fmt::format("; the trash holds {} in {} entries, see `leasefs trash purge`",
                  format_size(term_.state.usage.get_total().trash_byte_count), entry_count);
}

// Both clocks must agree. The wall clock can step forward, and the cluster time does at a failover.
Task<> TrashService::expire_entries() {
  TrashTable::ExpiryKey start;  // Of the next step, behind the entries that only one clock expires.
  while (true) {
    const TrashTable& trash = term_.state.trash;
    stored::Record record;
    auto position = trash.get_expiry_index().lower_bound(start);
    const auto is_due = [&] {
      return position != trash.get_expiry_index().end() &&
             position->first <= term_.runtime.get_wall_time_ns();
    };
    for (int count = 0; is_due() && count < kMaxTrashItemCount; ++count, ++position) {
      if (trash.find_entry(position->second)->expiry_cluster_time() <= term_.get_time()) {
        record.add_mutations()->set_remove_trash_entry(position->second);
      }
    }
    const bool has_more = is_due();
    start = has_more ? *position : TrashTable::ExpiryKey();
    if (!record.mutations().empty()) {
      term_.write_record(std::move(record));
      co_await term_.wait_until_durable();
    }
    co_await sleep_for(term_.runtime, has_more ? kExpiryStepDelay : kTrashExpiryCheckInterval);
  }
}

}  // namespace leasefs::metadata
