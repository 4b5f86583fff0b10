#include "metadata/namespace/attribute_service.h"

#include <algorithm>

#include "metadata/layout/executable_guard.h"
#include "metadata/namespace/incomplete_file_service.h"
#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/permissions.h"
#include "metadata/namespace/system_attributes.h"
#include "metadata/quota/quota_checks.h"
#include "metadata/quota/quota_grants.h"
#include "protocol/acl.h"

namespace leasefs::metadata {
namespace {

auto make_missing_attribute_error(const Inode& inode, const std::string& name) {
  return make_error(ErrorCode::kNoAttribute, "inode {} has no attribute \"{}\"", inode.get_id(),
                    name);
}

// Applies the rules of Linux's namespaces. The attributes of the namespace "system" are
// not stored under their names.
Status check_extended_access(const pb::Credentials& credentials, const Inode& inode,
                             const std::string& name, int access) {
  if (name.size() > kMaxNameLength || name.find('\0') != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an attribute name must have at most {} bytes and no NUL", kMaxNameLength);
  }
  bool is_permitted = is_superuser(credentials);
  if (name.starts_with("user.")) {
    const bool is_sticky = inode.is_directory() && (inode.attributes.mode() & S_ISVTX) != 0;
    is_permitted = (inode.is_regular() || inode.is_directory()) &&
                   (access == R_OK || !is_sticky || is_owner_or_superuser(credentials, inode));
    if (is_permitted) return check_access(credentials, inode, access);
  } else if (name.starts_with("security.")) {
    is_permitted |= access == R_OK;
  } else if (!name.starts_with("trusted.")) {
    return make_error(ErrorCode::kNotSupported, "the namespace of \"{}\" is not supported", name);
  }
  if (is_permitted) return {};
  if (access == R_OK) return make_missing_attribute_error(inode, name);
  return make_error(ErrorCode::kNotPermitted, "user {} may not change \"{}\" of inode {}",
                    credentials.user_id(), name, inode.get_id());
}

Status check_extended_change(const Inode& inode, const pb::SetExtendedAttribute::Request& request) {
  if (request.name() == kIncompleteAttributeName) {
    return make_error(ErrorCode::kNotPermitted,
                      "\"{}\" is read-only; `leasefs accept-loss` clears it", request.name());
  }
  const bool exists = inode.extended_attributes.contains(request.name());
  if (exists && request.must_create()) {
    return make_error(ErrorCode::kExists, "inode {} has the attribute \"{}\"", inode.get_id(),
                      request.name());
  }
  if (!exists && (request.must_replace() || !request.has_value())) {
    return make_missing_attribute_error(inode, request.name());
  }
  size_t total_size = request.name().size() + request.value().size();
  for (const auto& [name, value] : inode.extended_attributes) {
    if (name != request.name()) total_size += name.size() + value.size();
  }
  if (request.value().size() > AttributeService::kMaxExtendedValueSize ||
      total_size > AttributeService::kMaxExtendedTotalSize) {
    return make_error(ErrorCode::kNoSpace,
                      "extended attributes are limited to {} per value and {} per inode",
                      format_size(AttributeService::kMaxExtendedValueSize),
                      format_size(AttributeService::kMaxExtendedTotalSize));
  }
  return {};
}

// True if `next` may deny some user an access that `previous` permits.
bool may_restrict_access(const stored::Attributes& previous, const stored::Attributes& next) {
  return (previous.mode() & ~next.mode()) != 0 || previous.user_id() != next.user_id() ||
         previous.group_id() != next.group_id() ||
         previous.access_acl().SerializeAsString() != next.access_acl().SerializeAsString();
}

// Keeps a restore from undoing the record's change of `inode` unnoticed, if that restricts the
// access or `is_growth`. The first mutation of `record` sets the attributes.
void add_change_marker(stored::Record& record, const Term& term, const Inode& inode,
                       bool is_growth = false) {
  const File* file = term.state.find_file(inode.get_id());
  // The marker would abort stale batches, which the restore of a later backup may need until
  // their loss has been accepted.
  if (file == nullptr || file->stripes.get_entries().empty() ||
      (file->has_stale_batches && get_losses(*file).has_loss()) ||
      !(is_growth || may_restrict_access(inode.attributes, record.mutations(0).set_attributes()))) {
    return;
  }
  stored::ChangeMarker& marker = *record.add_mutations()->mutable_add_change_marker();
  marker.set_file_id(file->id);
  marker.set_unused_id(term.allocate_id(record));
}

bool changes_only_size(const pb::SetAttributes::Request& request) {
  return !request.has_mode() && !request.has_user_id() && !request.has_group_id() &&
         !request.has_access_time_ns() && !request.has_modify_time_ns();
}

// Starts a flush of each writable layout of `file` that another client holds.
std::vector<Recalls::RecallPointer> start_foreign_flushes(const State& state, Recalls& recalls,
                                                          const File& file, const Caller& caller) {
  std::vector<Recalls::RecallPointer> flushes;
  if (file.open_transaction_count == 0) return flushes;
  for (const LayoutId layout_id : file.layout_ids) {
    const Layout& layout = state.layouts.at(layout_id);
    if (layout.is_writer() && layout.client_id != caller.client_id) {
      flushes.push_back(recalls.start_recall(layout, {.range = kWholeFile, .is_flush = true}));
    }
  }
  return flushes;
}

}  // namespace

Task<Result<pb::Stat::Reply>> AttributeService::stat_inode(const Caller& caller,
                                                           const pb::Stat::Request& request) {
  if (request.checks_rewrite()) {
    const auto inode = resolve_inode(term_.state, caller.credentials, request.location());
    if (inode) std::ignore = co_await rewrites_.clear_if_rewritten((*inode)->get_id());
    co_await term_.wait_until_durable();
  }
  const PendingChanges* changes = term_.find_pending_changes();
  size_t step_count = 0;
  bool is_durable = false;  // Also without any step: the removal of the base may be pending.
  const auto check_step = [&](const ResolvedPath& step) {
    is_durable =
        (step_count++ == 0 || is_durable) && changes != nullptr && changes->is_step_durable(step);
  };
  auto result =
      resolve_inode(term_.state, caller.credentials, request.location(), std::ref(check_step))
          .map([&](const Inode* inode) {
            pb::Stat::Reply reply;
            *reply.mutable_attributes() = is_durable ? changes->encode_durable_attributes(*inode)
                                                     : encode_attributes(term_.state, *inode);
            return reply;
          });
  if (!is_durable) co_await term_.wait_until_durable();
  co_return result;
}

Task<Result<pb::SetAttributes::Reply>> AttributeService::set_attributes(
    const Caller& caller, const pb::SetAttributes::Request& request) {
  FileId file_id = caller.outcome.value_or(0);
  if (!caller.outcome) {
    CO_ASSIGN_OR_RETURN(file_id, co_await apply_attributes(caller, request));
  }
  pb::SetAttributes::Reply reply;
  *reply.mutable_attributes() = encode_outcome_attributes(term_.state, file_id);
  co_return reply;
}

Task<Result<FileId>> AttributeService::apply_attributes(const Caller& caller,
                                                        const pb::SetAttributes::Request& request) {
  ConflictQueue::Claim claim(conflict_queue_, sessions_.make_requester(caller));
  ExecutableGuard guard(term_, sessions_, caller);
  bool needs_flush = request.size() == 0 && !request.grow_only();
  bool needs_commits = request.has_modify_time_ns();
  while (true) {
    CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
    CO_ASSIGN_OR_RETURN(const Inode* inode,
                        resolve_inode(term_.state, caller.credentials, request.location()));
    stored::Record record;
    CO_ASSIGN_OR_RETURN(
        *record.add_mutations()->mutable_set_attributes(),
        change_attributes(caller.credentials, *inode, request, term_.runtime.get_wall_time_ns()));
    CO_RETURN_IF_ERROR(check_owner_change_quotas(term_.state, quota_grants_,
                                                 record.mutations(0).set_attributes()));
    CO_RETURN_IF_ERROR(directory_leases_.check_change(*inode));
    // The later commit of an earlier write would replace the modification time.
    if (const File* file = term_.state.find_file(inode->get_id());
        file != nullptr && std::exchange(needs_commits, false)) {
      Recalls& recalls = conflict_queue_.get_recalls();
      auto flushes = start_foreign_flushes(term_.state, recalls, *file, caller);
      if (!flushes.empty()) {
        // The time is worth no writes: it is set after one lease, even without those commits.
        co_await recalls.wait_until_finished(std::move(flushes), Requester());
        continue;
      }
    }
    bool is_growth = false;
    bool is_redundant = false;  // As when every rank of a job sets the same size.
    if (request.has_size()) {
      CO_ASSIGN_OR_RETURN(const File* file, check_resize(caller, *inode, request));
      CO_ASSIGN_OR_RETURN(const bool is_admitted,
                          co_await guard.try_admit(*file, ExecutableGuard::Access::kWrite));
      if (!is_admitted) continue;
      if (std::exchange(needs_flush, false) &&
          co_await conflict_queue_.get_recalls().flush_writers_without_segments(*file, caller)) {
        continue;
      }
      const uint64_t size = std::max(request.size(), request.grow_only() ? file->size : 0);
      if (request.grow_only()) {
        const bool is_allocation = request.has_allocation_offset();
        const ByteRange range{is_allocation ? request.allocation_offset() : file->size,
                              request.size()};
        CO_RETURN_IF_ERROR(quota_grants_.check_allocation(*file, range, is_allocation));
        if (request.keeps_size()) co_return file->id;
      }
      if (!request.grow_only() || size > file->size) {
        const auto describe_access =
            request.grow_only() ? AccessRequest::make_growth : AccessRequest::make_truncate;
        if (!co_await claim.try_acquire(describe_access(*file, size, request.layout_id())))
          continue;
      }
      add_size_change(record, term_, *file, size, !request.grow_only());
      is_growth = size > file->size;
      is_redundant = is_redundant_truncate(*file, size) && changes_only_size(request);
    }
    if (!is_redundant) CO_RETURN_IF_ERROR(sessions_.check_deadline(caller, request.location()));
    add_change_marker(record, term_, *inode, is_growth);
    sessions_.write_outcome(caller, std::move(record), inode->get_id());
    co_return inode->get_id();
  }
}

Result<const File*> AttributeService::check_resize(
    const Caller& caller, const Inode& inode, const pb::SetAttributes::Request& request) const {
  ASSIGN_OR_RETURN(const File* file, get_regular_file(term_.state, inode));
  if (request.size() > kMaxFileSize) {
    return make_error(ErrorCode::kFileTooLarge, "size {} exceeds {}", request.size(), kMaxFileSize);
  }
  if (request.layout_id() == 0) {
    RETURN_IF_ERROR(check_access(caller.credentials, inode, W_OK));
    return file;
  }
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (layout->file_id != file->id || !layout->may_write) {
    return make_error(ErrorCode::kInvalidArgument, "layout {} is not open for writing on file {}",
                      layout->id, file->id);
  }
  return file;
}

Result<pb::GetExtendedAttributes::Reply> AttributeService::get_extended_attributes(
    const Caller& caller, const pb::GetExtendedAttributes::Request& request) {
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  pb::GetExtendedAttributes::Reply reply;
  const bool is_incomplete = term_.state.incomplete_file_ids.contains(inode->get_id());
  if (!request.has_name()) {
    if (is_incomplete) reply.add_names(std::string(kIncompleteAttributeName));
    if (inode->attributes.has_access_acl()) reply.add_names(kAccessAclAttribute);
    if (inode->attributes.has_default_acl()) reply.add_names(kDefaultAclAttribute);
    for (const auto& [name, value] : inode->extended_attributes) {
      if (is_superuser(caller.credentials) || !name.starts_with("trusted.")) reply.add_names(name);
    }
    return reply;
  }
  if (request.name().starts_with(kSystemAttributePrefix)) {
    ASSIGN_OR_RETURN(*reply.mutable_value(), read_system_attribute(term_, *inode, request.name()));
    return reply;
  }
  if (is_acl_attribute(request.name())) {
    std::optional<std::string> value = encode_acl_attribute(inode->attributes, request.name());
    if (!value) return make_missing_attribute_error(*inode, request.name());
    reply.set_value(std::move(*value));
    return reply;
  }
  RETURN_IF_ERROR(check_extended_access(caller.credentials, *inode, request.name(), R_OK));
  if (is_incomplete && request.name() == kIncompleteAttributeName) {
    reply.set_value(std::to_string(get_losses(*term_.state.find_file(inode->get_id())).lost_end));
    return reply;
  }
  const std::string* value = find_value(inode->extended_attributes, request.name());
  if (value == nullptr) return make_missing_attribute_error(*inode, request.name());
  reply.set_value(*value);
  return reply;
}

Task<Status> AttributeService::run_command_once(const Caller& caller, const pb::Location& location,
                                                ChangeScope scope,
                                                std::function<Task<Status>()> run_command) {
  if (caller.outcome) co_return Status();
  CO_RETURN_IF_ERROR(sessions_.check_deadline(caller, location, scope));
  CO_RETURN_IF_ERROR(co_await run_command());
  // If a failover loses this record, the deadline refuses the repetition after a later change.
  if (sessions_.check_caller(caller)) sessions_.write_outcome(caller, {});
  co_return Status();
}

Result<pb::SetExtendedAttribute::Reply> AttributeService::set_extended_attribute(
    const Caller& caller, const pb::SetExtendedAttribute::Request& request) {
  if (caller.outcome) return {};
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  RETURN_IF_ERROR(directory_leases_.check_change(*inode));
  RETURN_IF_ERROR(sessions_.check_deadline(caller, request.location()));
  stored::Record record;
  if (request.name().starts_with(kSystemAttributePrefix)) {
    ASSIGN_OR_RETURN(*record.add_mutations()->mutable_set_attributes(),
                     change_system_attribute(servers_, caller.credentials, *inode, request));
    sessions_.write_outcome(caller, std::move(record));
    return {};
  }
  if (is_acl_attribute(request.name())) {
    ASSIGN_OR_RETURN(auto attributes, change_acl(caller.credentials, *inode, request));
    if (count_acl_bytes(attributes) > count_acl_bytes(inode->attributes)) {
      RETURN_IF_ERROR(check_metadata_space(term_));
    }
    *record.add_mutations()->mutable_set_attributes() = std::move(attributes);
    add_change_marker(record, term_, *inode);
    sessions_.write_outcome(caller, std::move(record));
    return {};
  }
  RETURN_IF_ERROR(check_extended_access(caller.credentials, *inode, request.name(), W_OK));
  RETURN_IF_ERROR(check_extended_change(*inode, request));
  if (request.has_value()) RETURN_IF_ERROR(check_metadata_space(term_));
  stored::ExtendedAttribute& change = *record.add_mutations()->mutable_set_extended_attribute();
  change.set_file_id(inode->get_id());
  change.set_name(request.name());
  if (request.has_value()) change.set_value(request.value());
  sessions_.write_outcome(caller, std::move(record));
  return {};
}

}  // namespace leasefs::metadata
