#include "metadata/quota/quota_checks.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/units.h"

namespace leasefs::metadata {
namespace {

Status check_quotas(const State& state, const QuotaKeys& keys, const Usage& added) {
  for (const QuotaKey key : keys) RETURN_IF_ERROR(check_quota(state, key, added));
  return {};
}

// Checks the quotas that `usage` enters when its charge changes.
Status check_transfer(const State& state, const Charge& source, const Charge& target,
                      const Usage& usage) {
  const QuotaKeys source_keys = state.usage.list_quotas(source);
  for (const QuotaKey key : state.usage.list_quotas(target)) {
    if (std::ranges::count(source_keys, key) == 0) RETURN_IF_ERROR(check_quota(state, key, usage));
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
  const uint64_t required_bytes = std::max<uint64_t>(added.byte_count, added.file_count > 0);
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

Status check_creation_quotas(const State& state, const stored::Attributes& attributes,
                             FileId directory_id) {
  const Charge charge{attributes.user_id(), attributes.group_id(), directory_id, {.file_count = 1}};
  return check_quotas(state, state.usage.list_quotas(charge), charge.usage);
}

Status check_growth_quotas(const State& state, const File& file, uint64_t size) {
  return check_quotas(state, state.usage.list_quotas(compute_charge(state, file.id)),
                      {.byte_count = subtract_saturating(size, file.size)});
}

Status check_owner_change_quotas(const State& state, const stored::Attributes& attributes) {
  const Charge source = compute_charge(state, attributes.file_id());
  Charge target = source;
  target.user_id = attributes.user_id();
  target.group_id = attributes.group_id();
  return check_transfer(state, source, target, source.usage);
}

Status check_link_quotas(const State& state, const Inode& inode, FileId directory_id,
                         bool replaces_name) {
  const Charge source = compute_charge(state, inode.get_id());
  if (state.usage.find_quota_directory(source.directory_id) ==
      state.usage.find_quota_directory(directory_id)) {
    return {};
  }
  Usage usage = source.usage;
  if (inode.is_directory()) {
    usage += state.usage.get_usage({pb::QUOTA_KIND_DIRECTORY, inode.get_id()});
  } else if (inode.link_count > (replaces_name ? 1 : 0)) {
    return make_error(ErrorCode::kCrossDevice,
                      "the hard links of inode {} would be under different directory quotas",
                      inode.get_id());
  }
  Charge target = source;
  target.directory_id = directory_id;
  return check_transfer(state, source, target, usage);
}

}  // namespace leasefs::metadata
