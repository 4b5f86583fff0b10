#include "client/write/write_notice.h"

namespace leasefs::client {
namespace {

// A file that more commits have extended is no header. A program that syncs each write then stops
// paying for notices.
constexpr size_t kMaxGrowthNoticeCount = 8;

}  // namespace

void WriteNotice::record_call(std::span<const WritePiece> pieces, uint64_t transaction_number,
                              bool has_stamp_lease) {
  if (sent_.epoch != layout_.get_epoch()) sent_ = {.epoch = layout_.get_epoch()};
  uint64_t end_offset = 0;
  bool has_run_start = false;
  for (const WritePiece& piece : pieces) {
    if (piece.bytes.empty()) continue;
    const bool starts_run = piece.offset == 0 || piece.offset != previous_end_;
    if (starts_run) prefix_transaction_number_ = piece.offset == 0 ? transaction_number : 0;
    previous_end_ = piece.offset + piece.bytes.size();
    const uint64_t size = layout_.get_view().get_size();
    if (prefix_transaction_number_ == transaction_number || previous_end_ <= size) continue;
    end_offset = std::max(end_offset, previous_end_);
    has_run_start |= starts_run && piece.offset >= size;
  }
  const bool is_first_run = has_run_start && !std::exchange(sent_.includes_run_start, true);
  const bool is_first_growth = end_offset > 0 && sent_.notice_count < kMaxGrowthNoticeCount &&
                               sent_.last_transaction_number != transaction_number;
  if (!is_first_run && (!is_first_growth || has_stamp_lease)) return;
  sent_.last_transaction_number = transaction_number;
  ++sent_.notice_count;
  if (pending_count_++ == 0) {
    deadline_ = layout_.get_runtime().get_time() + get_timeout();
  }
  scope_.spawn(send_notice(end_offset, transaction_number));
}

Task<> WriteNotice::wait_for_reply() {
  Runtime& runtime = layout_.get_runtime();
  while (is_pending() && runtime.get_time() < deadline_) {
    co_await answered_.wait(deadline_ - runtime.get_time());
  }
}

Task<> WriteNotice::send_notice(uint64_t end_offset, uint64_t transaction_number) {
  pb::LayoutGet::Request request;
  request.set_known_epoch(layout_.get_epoch());
  request.set_announced_end(end_offset);
  request.set_announced_transaction(transaction_number);
  TaskScope relay_scope;
  relay_scope.spawn(relay_notice(end_offset, transaction_number));
  Result<pb::LayoutGet::Reply> reply;
  do {
    reply = co_await layout_.call<pb::LayoutGet>(request);
  } while (has_error(reply, ErrorCode::kTimeout) && layout_.get_status());
  --pending_count_;
  answered_.notify_all();
}

Task<> WriteNotice::relay_notice(uint64_t end_offset, uint64_t transaction_number) {
  co_await sleep_for(layout_.get_runtime(), get_timeout() / 2);
  if (!layout_.get_status()) co_return;
  const Placement& placement = *layout_.get_placement();
  const StripePlacement stripe =
      placement.stripes[placement.get_striping().get_stripe(end_offset - 1)];
  std::vector<Task<Status>> tasks;
  tasks.reserve(stripe.replicas.size());
  for (const ReplicaPlacement& replica : stripe.replicas) {
    DataServerLink& link = layout_.get_pool().get_link(replica.server_id);
    tasks.push_back(link.relay_notice(layout_.get_ticket(), end_offset, transaction_number));
  }
  std::ignore = co_await wait_for_all(layout_.get_runtime(), std::move(tasks));
}

}  // namespace leasefs::client
