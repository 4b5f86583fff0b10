#include "metadata/quota/quota_service.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include <ranges>

#include "common/arithmetic.h"
#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"
#include "metadata/quota/quota_checks.h"

namespace leasefs::metadata {
namespace {

constexpr int kQuotaPageSize = 1024;
constexpr size_t kMaxQuotaCount = 1 << 20;

Result<QuotaKey> resolve_subject(const State& state, const pb::Credentials& credentials,
                                 const pb::QuotaSubject& subject) {
  if (!pb::QuotaKind_IsValid(subject.kind())) {
    return make_error(ErrorCode::kInvalidArgument, "invalid quota kind {}",
                      static_cast<int>(subject.kind()));
  }
  if (subject.kind() != pb::QUOTA_KIND_DIRECTORY)
    return QuotaKey{subject.kind(), subject.owner_id()};
  pb::Location location;
  location.set_path(subject.path() + "/");
  ASSIGN_OR_RETURN(const Inode* directory, resolve_inode(state, credentials, location));
  return QuotaKey{subject.kind(), directory->get_id()};
}

pb::QuotaReport make_report(const State& state, QuotaKey key) {
  pb::QuotaReport report;
  pb::QuotaSubject& subject = *report.mutable_subject();
  subject.set_kind(key.kind);
  if (key.kind == pb::QUOTA_KIND_DIRECTORY) {
    subject.set_path(state.usage.get_path(key.id).value_or(""));
  } else {
    subject.set_owner_id(key.id);
  }
  const Usage usage = state.usage.get_usage(key);
  report.set_used_bytes(usage.byte_count);
  report.set_file_count(usage.file_count);
  report.set_trash_bytes(usage.trash_byte_count);
  if (const QuotaLimits* limits = find_value(state.usage.get_limits(), key)) {
    report.set_max_bytes(limits->max_bytes);
    report.set_max_file_count(limits->max_file_count);
  }
  return report;
}

bool may_see_usage(const State& state, const pb::Credentials& credentials, QuotaKey key) {
  if (key.kind == pb::QUOTA_KIND_DIRECTORY) return can_search_from_root(state, credentials, key.id);
  return is_superuser(credentials) ||
         (key.kind == pb::QUOTA_KIND_USER ? key.id == credentials.user_id()
                                          : is_group_member(credentials, key.id));
}

// Returns the first key from `start` on that has usage as an owner, or limits.
std::optional<QuotaKey> find_next_key(const UsageTable& usage, QuotaKey start) {
  std::optional<QuotaKey> key;
  const auto consider = [&](const auto& map) {
    const auto position = map.lower_bound(start);
    if (position != map.end()) key = std::min(position->first, key.value_or(position->first));
  };
  consider(usage.get_owners());
  consider(usage.get_limits());
  return key;
}

}  // namespace

pb::GetQuotas::Reply report_own_quotas(const State& state, const pb::Credentials& credentials,
                                       FileId directory_id) {
  pb::GetQuotas::Reply reply;
  *reply.add_reports() = make_report(state, {pb::QUOTA_KIND_USER, credentials.user_id()});
  for (const uint32_t group_id :
       absl::btree_set<uint32_t>(credentials.group_ids().begin(), credentials.group_ids().end())) {
    const QuotaKey key{pb::QUOTA_KIND_GROUP, group_id};
    if (find_next_key(state.usage, key) == key) *reply.add_reports() = make_report(state, key);
  }
  if (check_access(credentials, *state.find_inode(directory_id), X_OK)) {
    *reply.add_reports() = make_report(state, {pb::QUOTA_KIND_DIRECTORY, directory_id});
  }
  for (const QuotaKey key :
       state.usage.list_directory_quotas(state.usage.get_parent_id(directory_id))) {
    *reply.add_reports() = make_report(state, key);
  }
  return reply;
}

Result<pb::SetQuota::Reply> QuotaService::set_quota(const Caller& caller,
                                                    const pb::SetQuota::Request& request) {
  const State& state = term_.state;
  ASSIGN_OR_RETURN(const QuotaKey key, resolve_subject(state, {}, request.subject()));
  if (!caller.outcome) {
    const QuotaLimits* found = find_value(state.usage.get_limits(), key);
    if (found == nullptr && state.usage.get_limits().size() >= kMaxQuotaCount) {
      return make_error(ErrorCode::kLimitExceeded, "the cluster has {} quotas", kMaxQuotaCount);
    }
    QuotaLimits limits = found != nullptr ? *found : QuotaLimits();
    if (request.has_max_bytes()) limits.max_bytes = request.max_bytes();
    if (request.has_max_file_count()) limits.max_file_count = request.max_file_count();
    stored::Record record;
    *record.add_mutations()->mutable_set_quota() = encode_quota(key, limits);
    spdlog::info("the quota of {} is {} bytes and {} files (0: no limit)",
                 absl::CEscape(describe_quota(state, key)), limits.max_bytes,
                 limits.max_file_count);
    term_.write_record(std::move(record));
  }
  grants_.invalidate_excess_grants(key);
  grants_.recall_invalid_grants();
  pb::SetQuota::Reply reply;
  *reply.mutable_report() = make_report(state, key);
  return reply;
}

Result<pb::GetQuotas::Reply> QuotaService::get_quotas(const Caller& caller,
                                                      const pb::GetQuotas::Request& request) {
  const State& state = term_.state;
  const bool is_operator = caller.channel->get_peer().role >= rpc::Role::kOperator;
  const pb::Credentials credentials = is_operator ? pb::Credentials() : caller.credentials;
  pb::GetQuotas::Reply reply;
  if (request.has_subject()) {
    ASSIGN_OR_RETURN(const QuotaKey key, resolve_subject(state, credentials, request.subject()));
    if (!may_see_usage(state, credentials, key)) {
      return make_error(ErrorCode::kAccessDenied, "user {} may not see the usage of {}",
                        credentials.user_id(), describe_quota(state, key));
    }
    *reply.add_reports() = make_report(state, key);
    return reply;
  }
  auto key = find_next_key(state.usage, {request.start().kind(), request.start().id()});
  for (int count = 0; key && count < kQuotaPageSize; ++count) {
    if (may_see_usage(state, credentials, *key)) *reply.add_reports() = make_report(state, *key);
    key = find_next_key(state.usage, {key->kind, key->id + 1});
  }
  if (key) {
    reply.mutable_next()->set_kind(key->kind);
    reply.mutable_next()->set_id(key->id);
  }
  return reply;
}

Result<pb::StatFileSystem::Reply> QuotaService::stat_file_system(
    const Caller& caller, const pb::StatFileSystem::Request& request) {
  const State& state = term_.state;
  // A process can keep a removed inode as its working directory, or open.
  const FileId base_id = request.location().base_id();
  const bool is_removed = base_id != 0 && state.find_inode(base_id) == nullptr;
  ASSIGN_OR_RETURN(const Inode* inode, resolve_inode(state, caller.credentials,
                                                     is_removed ? pb::Location::default_instance()
                                                                : request.location()));
  const FileId directory_id =
      inode->is_directory() ? inode->get_id() : compute_charge(state, inode->get_id()).directory_id;
  const Inode& directory =
      state.inodes.at(state.inodes.contains(directory_id) ? directory_id : kRootId);
  ASSIGN_OR_RETURN(auto space, space_.compute_cluster_space(directory.attributes.striping()));

  pb::StatFileSystem::Reply reply;
  reply.set_inode_count(state.inodes.size());
  const stored::Attributes file =
      make_initial_attributes(caller.credentials, directory, S_IFREG, 0);
  // The deepest directory with a limit provides the total, and each quota bounds what is left.
  const QuotaKeys keys =
      state.usage.list_quotas({file.user_id(), file.group_id(), directory.get_id()});
  for (const QuotaKey key : std::views::reverse(keys)) {
    const QuotaLimits& limits = state.usage.get_limits().at(key);
    const Usage usage = state.usage.get_usage(key);
    const bool is_directory = key.kind == pb::QUOTA_KIND_DIRECTORY;
    if (limits.max_bytes != 0) {
      space.available_bytes = std::min(space.available_bytes, grants_.get_available_bytes(key));
      if (is_directory) {
        space.capacity_bytes = limits.max_bytes;
        space.free_bytes = subtract_saturating(limits.max_bytes, usage.byte_count);
      }
    }
    if (limits.max_file_count != 0) {
      const uint64_t count = subtract_saturating(limits.max_file_count, usage.file_count);
      reply.set_free_inode_count(
          reply.has_free_inode_count() ? std::min(count, reply.free_inode_count()) : count);
      if (is_directory) reply.set_inode_count(usage.file_count);
    }
  }
  reply.set_capacity_bytes(space.capacity_bytes);
  reply.set_free_bytes(space.free_bytes);
  reply.set_reserved_bytes(space.free_bytes - space.available_bytes);
  return reply;
}

}  // namespace leasefs::metadata
