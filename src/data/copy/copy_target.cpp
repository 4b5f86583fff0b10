#include "data/copy/copy_target.h"

namespace leasefs::data {
namespace {

constexpr Duration kDeferralDelay = 200ms;
constexpr uint64_t kMaxFetchSize = kMiB;
constexpr uint64_t kMinTransferSize = 16 * kKiB;
// Under a rate limit transfers shrink, so that sessions take turns long before they expire.
constexpr uint64_t kMinTransfersPerSecond = 8;

}  // namespace

uint64_t CopyTarget::get_transfer_size() const {
  const uint64_t limit = server.write_load.get_copy_limit();
  if (limit == 0 || replica.is_copy_urgent()) return kMaxFetchSize;
  return std::clamp(limit / kMinTransfersPerSecond, kMinTransferSize, kMaxFetchSize);
}

Task<Status> CopyTarget::run_transfer(uint64_t byte_count,
                                      std::function<Task<Status>()> attempt) const {
  co_await server.write_load.pace_copy(
      byte_count, [this] { return replica.is_copy_urgent() || store.get_log().is_closed(); });
  while (true) {
    CO_RETURN_IF_ERROR(store.get_log().get_status());
    Semaphore::Permit permit = co_await transfer_budget.acquire(byte_count);
    Status status = co_await attempt();
    if (!has_error(status, ErrorCode::kRetryLater)) co_return status;
    permit = {};
    co_await sleep_for(server.runtime, kDeferralDelay);
  }
}

void CopyTarget::count_copied_bytes(uint64_t byte_count) const {
  server.metrics.copied_bytes.Increment(byte_count);
  if (replica.is_copy_urgent()) ++server.replicas.get_context().urgent_copy_count;
}

Task<Status> CopyTarget::store_batch(pb::Batch batch, Buffer payload) const {
  CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, decode_batch(batch, payload.size()));
  CO_RETURN_IF_ERROR(co_await verify_payload(server.storage, payload, batch.chunk_checksums()));
  if (store.has_batch(get_batch_id(batch))) co_return Status();
  CO_RETURN_IF_ERROR(server.storage.check_copy_space(payload.size()));
  CO_RETURN_IF_ERROR(co_await store.append_batch(std::move(batch), std::move(extents), payload));
  count_copied_bytes(payload.size());
  co_return Status();
}

}  // namespace leasefs::data
