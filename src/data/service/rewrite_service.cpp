#include "data/service/rewrite_service.h"

#include <algorithm>

namespace leasefs::data {
namespace {

constexpr Duration kRewriteVersionTimeout = 1s;

// Returns the first offset from `offset` on that belongs to the stripe of `request`.
uint64_t find_stripe_offset(const pb::CheckRewrite::Request& request, uint64_t offset) {
  const uint64_t unit = request.stripe_unit();
  const uint64_t row_size = unit * request.stripe_count();
  const uint64_t unit_offset = (offset / row_size * row_size) + (request.stripe() * unit);
  return offset < unit_offset + unit ? std::max(offset, unit_offset) : unit_offset + row_size;
}

// True if `lost` covers a byte of the request's stripe in `range`.
bool has_lost_byte(const LostExtents& lost, const pb::CheckRewrite::Request& request,
                   ByteRange range) {
  while (!range.is_empty()) {
    const uint64_t offset = lost.find_first_later_byte(range, INT64_MIN);
    if (offset == kMaxFileSize) break;
    range.offset = find_stripe_offset(request, offset);
    if (range.offset == offset) return true;
  }
  return false;
}

}  // namespace

bool is_stripe_rewritten(const ExtentIndex& index, const pb::CheckRewrite::Request& request,
                         const LostExtents* lost) {
  const uint64_t end = request.end_offset();
  uint64_t offset = find_stripe_offset(request, request.start_offset());
  for (ExtentIndex::Iterator extent(index, offset); offset < end; ++extent) {
    const ByteRange hole{offset,
                         extent == ExtentIndex::end() ? end : std::min(extent->offset, end)};
    if (hole.offset < hole.end &&
        (!request.allows_holes() || (lost != nullptr && has_lost_byte(*lost, request, hole)))) {
      return false;
    }
    if (hole.end == end) break;
    if (extent->layout_id < request.first_layout_id() || extent->stamp < request.loss_time() ||
        std::ranges::binary_search(request.excluded_layout_ids(), extent->layout_id)) {
      return false;
    }
    offset = find_stripe_offset(request, extent->get_range().end);
  }
  return true;
}

RewriteService::RewriteService(DiskRouter& router, rpc::Dispatcher& dispatcher) : router_(router) {
  dispatcher.add_handler(rpc::Role::kServer, this, &RewriteService::handle_check_rewrite);
}

Task<Result<rpc::Response<pb::CheckRewrite>>> RewriteService::handle_check_rewrite(
    rpc::Call<pb::CheckRewrite> call) {
  const pb::CheckRewrite::Request& request = call.request;
  if (request.stripe_unit() == 0 || request.stripe() >= request.stripe_count()) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "invalid stripe {} of {}, with stripe_unit {}", request.stripe(),
                         request.stripe_count(), request.stripe_unit());
  }
  CO_RETURN_IF_ERROR(router_.check_started());
  const RoutedReplica target = router_.find_stripe_replica(request.file_id(), request.stripe());
  StorePointer store;
  if (target.replica) {
    CO_RETURN_IF_ERROR(target.disk->check_responsive());
    CO_ASSIGN_OR_RETURN(store, co_await target.replica->wait_for_version(request.min_version(),
                                                                         kRewriteVersionTimeout));
  }
  if ((store ? store->get_version() : 0) < request.min_version()) {
    co_return make_error(ErrorCode::kNotReady, "stripe {} of file {} lacks version {}",
                         request.stripe(), request.file_id(), request.min_version());
  }
  const auto reply = std::make_shared<pb::CheckRewrite::Reply>();
  if (!store) {
    reply->set_is_rewritten(is_stripe_rewritten(ExtentIndex(), request));
    co_return *reply;
  }
  for (const LayoutId layout_id : request.unreported_layout_ids()) {
    const uint64_t end_offset = store->get_state().find_uncommitted_end(layout_id);
    if (end_offset > request.end_offset()) co_return *reply;
    if (end_offset > 0) reply->add_layout_ids_with_batches(layout_id);
  }
  const ReplicaStore::View view = co_await store->get_view();
  std::shared_ptr<const LostExtents> lost = store->get_state().get_summary().lost_extents;
  // The writes of an earlier loss have been accepted or repeated.
  if (request.loss_id() == 0 || (lost && lost->get_loss_id() < request.loss_id())) lost = nullptr;
  Callback check = [reply, request, index = view.index, lost] {
    reply->set_is_rewritten(is_stripe_rewritten(*index, request, lost.get()));
  };
  co_await target.disk->get_storage().process_extents(view.index->get_extent_count(),
                                                      std::move(check));
  co_return *reply;
}

}  // namespace leasefs::data
