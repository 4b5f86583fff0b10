#include "metadata/namespace/metadata_space.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {
namespace {

constexpr uint64_t kWarningPercentage = 80;
constexpr Duration kWarningInterval = 10min;
// etcd stays this full only if snapshots fail or lag, or if it holds other keys.
constexpr uint64_t kMaxStorePercentage = 75;

}  // namespace

bool is_namespace_nearly_full(uint64_t namespace_bytes, const journal::StoreUsage& usage) {
  return namespace_bytes >= usage.get_namespace_limit() / 100 * kWarningPercentage;
}

bool is_store_full(const journal::StoreUsage& usage) {
  return usage.used_bytes - usage.recent_bytes > usage.capacity_bytes / 100 * kMaxStorePercentage;
}

Status check_metadata_space(const Term& term) {
  const journal::StoreUsage usage = term.get_store_usage();
  if (term.state.namespace_bytes >= usage.get_namespace_limit()) {
    term.metrics.space_refusals.Increment();
    return make_error(ErrorCode::kNoSpace,
                      "the metadata is full: {} inodes take {}, and the limit is {}; delete files",
                      term.state.inodes.size(), format_size(term.state.namespace_bytes),
                      format_size(usage.get_namespace_limit()));
  }
  if (is_store_full(usage)) {
    term.metrics.space_refusals.Increment();
    return make_error(ErrorCode::kNoSpace, "the metadata is full: etcd uses {} of its quota of {}",
                      format_size(usage.used_bytes), format_size(usage.capacity_bytes));
  }
  return {};
}

void MetadataSpaceReporter::report_usage() {
  const journal::StoreUsage usage = term_.get_store_usage();
  const uint64_t namespace_bytes = term_.state.namespace_bytes;
  Metrics& metrics = term_.metrics;
  metrics.namespace_bytes.Set(static_cast<double>(namespace_bytes));
  metrics.namespace_limit_bytes.Set(static_cast<double>(usage.get_namespace_limit()));
  metrics.file_bytes.Set(static_cast<double>(term_.state.usage.get_total().byte_count));
  metrics.trash_bytes.Set(static_cast<double>(term_.state.usage.get_total().trash_byte_count));
  metrics.etcd_used_bytes.Set(static_cast<double>(usage.used_bytes));
  metrics.etcd_quota_bytes.Set(static_cast<double>(usage.capacity_bytes));

  const LocalTime now = term_.runtime.get_time();
  if (!is_namespace_nearly_full(namespace_bytes, usage) ||
      (last_warning_time_ && now - *last_warning_time_ < kWarningInterval)) {
    return;
  }
  last_warning_time_ = now;
  spdlog::warn("the metadata takes {}; at {}, creating a file fails with ENOSPC",
               format_size(namespace_bytes), format_size(usage.get_namespace_limit()));
}

}  // namespace leasefs::metadata
