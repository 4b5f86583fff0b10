#include "metadata/quota/quota_checks.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/units.h"
#include "metadata/quota/quota_grants.h"

namespace leasefs::metadata {
namespace {

Status check_room(const State& state, QuotaKey key, const Usage& added, uint64_t required_bytes,
                  uint64_t uncommitted_bytes = 0) {
  const QuotaLimits& limits = state.usage.get_limits().at(key);
  Usage usage = state.usage.get_usage(key);
  usage.byte_count += uncommitted_bytes;
  if (limits.max_file_count != 0 &&
      added.file_count > subtract_saturating(limits.max_file_count, usage.file_count)) {
    return make_error(
        ErrorCode::kQuotaExceeded, "quota exceeded for {}: {} of {} files used, {} more needed{}",
        describe_quota(state, key), usage.file_count, limits.max_file_count, added.file_count,
        state.trash.get_entries().empty() ? "" : "; files in the trash count too");
  }
  if (limits.max_bytes == 0 ||
      required_bytes <= subtract_saturating(limits.max_bytes, usage.byte_count)) {
    return {};
  }
  std::string message =
      fmt::format("quota exceeded for {}: {} of {} used", describe_quota(state, key),
                  format_size(usage.byte_count), format_size(limits.max_bytes));
  if (added.byte_count > 0)
    message += fmt::format(", {} more needed", format_size(added.byte_count));
  if (usage.trash_byte_count > 0) {
    message +=
        fmt::format("; `leasefs trash purge` would free {}", format_size(usage.trash_byte_count));
  }
  return make_error(ErrorCode::kQuotaExceeded, "{}", message);
}

Status check_quotas(const State& state, const QuotaKeys& keys, const Usage& added,
                    uint64_t required_bytes) {
  for (const QuotaKey key : keys) RETURN_IF_ERROR(check_room(state, key, added, required_bytes));
  return {};
}

// Returns the directory to which a file is charged after the change of check_link_quotas().
FileId predict_charged_directory(const State& state, FileId file_id, FileId directory_id,
                                 FileId previous_directory_id) {
  for (const auto& [linked_id, name_count] : state.inodes.at(file_id).name_counts) {
    if (linked_id != previous_directory_id || name_count > 1)
      return std::min(linked_id, directory_id);
  }
  return directory_id;
}

// Checks the quotas that `usage` enters when its charge changes.
Status check_transfer(const State& state, QuotaGrants& grants, const Charge& source,
                      const Charge& target, const Usage& usage) {
  const QuotaKeys source_keys = state.usage.list_quotas(source);
  QuotaKeys entered_keys;
  for (const QuotaKey key : state.usage.list_quotas(target)) {
    if (std::ranges::count(source_keys, key) == 0) entered_keys.push_back(key);
  }
  RETURN_IF_ERROR(check_quotas(state, entered_keys, usage, usage.byte_count));
  for (const QuotaKey key : entered_keys) {
    RETURN_IF_ERROR(grants.check_ungranted_room(key, usage.byte_count));
  }
  return {};
}

}  // namespace

std::string describe_quota(const State& state, QuotaKey key) {
  if (key.kind == pb::QUOTA_KIND_DIRECTORY) {
    return "directory " + state.usage.get_path(key.id).value_or(std::to_string(key.id));
  }
  return fmt::format("{} {}", key.kind == pb::QUOTA_KIND_USER ? "user" : "group", key.id);
}

Status check_quota(const State& state, QuotaKey key, const Usage& added,
                   uint64_t uncommitted_bytes) {
  return check_room(state, key, added, added.byte_count, uncommitted_bytes);
}

Status check_creation_quotas(const State& state, const stored::Attributes& attributes,
                             FileId directory_id) {
  const Charge charge{attributes.user_id(), attributes.group_id(), directory_id, {.file_count = 1}};
  return check_quotas(state, state.usage.list_quotas(charge), charge.usage, /*required_bytes=*/1);
}

Status check_owner_change_quotas(const State& state, QuotaGrants& grants,
                                 const stored::Attributes& attributes) {
  const Charge source = compute_charge(state, attributes.file_id());
  Charge target = source;
  target.user_id = attributes.user_id();
  target.group_id = attributes.group_id();
  return check_transfer(state, grants, source, target, source.usage);
}

Status check_link_quotas(const State& state, QuotaGrants& grants, const Inode& inode,
                         FileId directory_id, FileId previous_directory_id) {
  const UsageTable& table = state.usage;
  const FileId file_id = inode.get_id();
  const Charge source = compute_charge(state, file_id);
  // The names of a file can be under different quotas if they are older than those.
  const bool changes_quota =
      table.find_quota_directory(directory_id) !=
      table.find_quota_directory(previous_directory_id != 0 ? previous_directory_id
                                                            : source.directory_id);
  const bool has_other_names = inode.is_directory()
                                   ? table.has_external_links(file_id)
                                   : inode.link_count > (previous_directory_id != 0 ? 1 : 0);
  if (changes_quota && has_other_names) {
    return make_error(ErrorCode::kCrossDevice,
                      "the hard links {} inode {} would be under different directory quotas",
                      inode.is_directory() ? "of a file below" : "of", file_id);
  }
  return check_link_room(state, grants, inode, directory_id, previous_directory_id);
}

Status check_link_room(const State& state, QuotaGrants& grants, const Inode& inode,
                       FileId directory_id, FileId previous_directory_id) {
  const FileId file_id = inode.get_id();
  const Charge source = compute_charge(state, file_id);
  Usage usage = source.usage;
  Charge target = source;
  target.directory_id = directory_id;
  if (inode.is_directory()) {
    usage += state.usage.get_usage({pb::QUOTA_KIND_DIRECTORY, file_id});
  } else {
    target.directory_id =
        predict_charged_directory(state, file_id, directory_id, previous_directory_id);
  }
  return check_transfer(state, grants, source, target, usage);
}

}  // namespace leasefs::metadata
