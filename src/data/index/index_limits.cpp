#include "data/index/index_limits.h"

namespace leasefs::data {
namespace {

// Longer than a client waits before it repeats a refused request.
constexpr Duration kIndexShortageDuration = 10s;

}  // namespace

Status check_index_size(const DiskContext& server, const ReplicaStore& store) {
  if (store.estimate_memory_bytes() < server.options.index_memory_bytes) return {};
  return make_error(
      ErrorCode::kLimitExceeded,
      "the stripe has {} extents, whose index takes {}; the limit is index_memory={}; "
      "write larger records or use more stripes",
      store.estimate_extent_count(), format_size(store.estimate_memory_bytes()),
      format_size(server.options.index_memory_bytes));
}

Status check_total_index_memory(DiskContext& server, const Replica& replica, bool is_write) {
  const uint64_t memory_bytes = server.shared.loaded_index_bytes;
  if (memory_bytes <= server.options.index_memory_bytes) return {};
  // A replica that is too large by itself gets the final error of check_index_size() instead.
  const StorePointer& store = replica.get_store();
  ReplicaContext& context = server.replicas.get_context();
  if (store && !context.evicting.contains(replica.get_key()) &&
      (!is_write || !check_index_size(server, *store))) {
    return {};
  }
  const LocalTime now = server.runtime.get_time();
  if (std::exchange(server.shared.index_shortage_end_time, now + kIndexShortageDuration) <= now) {
    context.unload_needed.notify_all();
  }
  return make_error(ErrorCode::kRetryLater, "the extent indexes in use take {}; index_memory is {}",
                    format_size(memory_bytes), format_size(server.options.index_memory_bytes));
}

}  // namespace leasefs::data
