#include "client/write/write_notice.h"

namespace leasefs::client {

void WriteNotice::record_call(std::span<const WritePiece> pieces) {
  uint64_t end_offset = 0;
  for (const WritePiece& piece : pieces) {
    if (piece.bytes.empty()) continue;
    const bool starts_run = piece.offset != 0 && piece.offset != previous_end_;
    previous_end_ = piece.offset + piece.bytes.size();
    if (starts_run && piece.offset >= layout_.get_view().get_size()) {
      end_offset = std::max(end_offset, previous_end_);
    }
  }
  if (end_offset == 0 || notice_epoch_ == layout_.get_epoch()) return;
  notice_epoch_ = layout_.get_epoch();
  if (pending_count_++ == 0) {
    deadline_ = layout_.get_runtime().get_time() + get_timeout();
  }
  scope_.spawn(send_notice(end_offset));
}

Task<> WriteNotice::wait_for_reply() {
  Runtime& runtime = layout_.get_runtime();
  while (is_pending() && runtime.get_time() < deadline_) {
    co_await answered_.wait(deadline_ - runtime.get_time());
  }
}

Task<> WriteNotice::send_notice(uint64_t end_offset) {
  pb::LayoutGet::Request request;
  request.set_known_epoch(layout_.get_epoch());
  request.set_announced_end(end_offset);
  TaskScope relay_scope;
  relay_scope.spawn(relay_notice(end_offset));
  Result<pb::LayoutGet::Reply> reply;
  do {
    reply = co_await layout_.call<pb::LayoutGet>(request);
  } while (has_error(reply, ErrorCode::kTimeout) && layout_.get_status());
  --pending_count_;
  answered_.notify_all();
}

Task<> WriteNotice::relay_notice(uint64_t end_offset) {
  co_await sleep_for(layout_.get_runtime(), get_timeout() / 2);
  if (!layout_.get_status()) co_return;
  const Placement& placement = *layout_.get_placement();
  const StripePlacement stripe =
      placement.stripes[placement.get_striping().get_stripe(end_offset - 1)];
  std::vector<Task<Status>> tasks;
  tasks.reserve(stripe.replicas.size());
  for (const ReplicaPlacement& replica : stripe.replicas) {
    DataServerLink& link = layout_.get_pool().get_link(replica.server_id);
    tasks.push_back(link.relay_notice(layout_.get_ticket(), end_offset));
  }
  std::ignore = co_await wait_for_all(layout_.get_runtime(), std::move(tasks));
}

}  // namespace leasefs::client
