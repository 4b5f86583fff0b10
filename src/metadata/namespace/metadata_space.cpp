#include "metadata/namespace/metadata_space.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {
namespace {

constexpr uint64_t kWarningPercentage = 80;
constexpr Duration kWarningInterval = 10min;
// etcd stays this full only if snapshots fail or lag, or if it holds other keys.
constexpr uint64_t kMaxStorePercentage = 75;
// Estimates of snapshot bytes. Those of a client and a layout include an outcome.
constexpr uint64_t kBytesPerLock = 56;
constexpr uint64_t kBytesPerClient = 128;
constexpr uint64_t kBytesPerLayout = 64;
constexpr uint64_t kBytesPerSegment = 24;
// The size of each share, relative to the limit. Writers get a fourth one.
constexpr uint64_t kSharesPerLimit = 16;
constexpr uint64_t kShareCount = 4;

uint64_t estimate_layout_bytes(const State& state) {
  return state.layouts.size() * kBytesPerLayout + state.segment_count * kBytesPerSegment;
}

// For a state that has reached the limit.
bool has_reserved_room(const State& state, const journal::StoreUsage& usage, Growth growth) {
  const uint64_t share_bytes = usage.get_state_limit() / kSharesPerLimit;
  switch (growth) {
    case Growth::kName:
      break;
    case Growth::kTrashEntry:
      return state.trash.get_entry_bytes() < share_bytes;
    case Growth::kLock:
      return state.lock_count * kBytesPerLock < share_bytes;
    case Growth::kLayout:
      return estimate_layout_bytes(state) < share_bytes;
    case Growth::kStripes:
      return estimate_metadata_bytes(state) < usage.get_state_limit() + kShareCount * share_bytes;
    case Growth::kLongerName:
      return estimate_metadata_bytes(state) < usage.capacity_bytes;
  }
  return false;
}

}  // namespace

uint64_t estimate_metadata_bytes(const State& state) {
  return state.namespace_bytes + state.lock_count * kBytesPerLock +
         state.clients.size() * kBytesPerClient + estimate_layout_bytes(state);
}

bool is_namespace_nearly_full(uint64_t namespace_bytes, const journal::StoreUsage& usage) {
  return namespace_bytes >= usage.get_state_limit() / 100 * kWarningPercentage;
}

bool is_store_full(const journal::StoreUsage& usage) {
  return usage.used_bytes - usage.recent_bytes > usage.capacity_bytes / 100 * kMaxStorePercentage;
}

Status check_metadata_space(const Term& term, Growth growth) {
  const State& state = term.state;
  const journal::StoreUsage usage = term.get_store_usage();
  const uint64_t byte_count = estimate_metadata_bytes(state);
  const bool is_at_limit = byte_count >= usage.get_state_limit();
  if ((!is_at_limit && !is_store_full(usage)) || has_reserved_room(state, usage, growth)) return {};
  term.metrics.space_refusals.Increment();
  const ErrorCode code = growth == Growth::kLock ? ErrorCode::kTooManyLocks : ErrorCode::kNoSpace;
  if (!is_at_limit) {
    return make_error(code, "the metadata is full: etcd uses {} of its quota of {}",
                      format_size(usage.used_bytes), format_size(usage.capacity_bytes));
  }
  return make_error(code,
                    "the metadata is full: {} inodes, {} locks and {} layouts take {}, and the "
                    "limit is {}; delete files",
                    state.inodes.size(), state.lock_count, state.layouts.size(),
                    format_size(byte_count), format_size(usage.get_state_limit()));
}

void MetadataSpaceReporter::report_usage() {
  const journal::StoreUsage usage = term_.get_store_usage();
  const uint64_t namespace_bytes = estimate_metadata_bytes(term_.state);
  Metrics& metrics = term_.metrics;
  metrics.namespace_bytes.Set(static_cast<double>(namespace_bytes));
  metrics.namespace_limit_bytes.Set(static_cast<double>(usage.get_state_limit()));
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
               format_size(namespace_bytes), format_size(usage.get_state_limit()));
}

}  // namespace leasefs::metadata
