#include "data/service/notice_relay.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxNoticeCount = 32'768;
constexpr Duration kCallTimeout = 5s;

}  // namespace

NoticeRelay::NoticeRelay(SharedContext& server, rpc::Dispatcher& dispatcher) : server_(server) {
  dispatcher.add_handler(rpc::Role::kClient, this, &NoticeRelay::handle_notice);
}

Task<Result<rpc::Response<pb::RelayNotice>>> NoticeRelay::handle_notice(
    rpc::Call<pb::RelayNotice> call) {
  CO_RETURN_IF_ERROR(server_.admission.check_key(call.channel->get_peer()));
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      verify_ticket(call.request.ticket(), server_.options.ticket_key));
  const Notices::key_type key{ticket.layout_id(), call.request.announced_transaction()};
  if (notices_.size() >= kMaxNoticeCount && !notices_.contains(key)) {
    co_return make_error(ErrorCode::kRetryLater, "the data server already has {} write notices",
                         kMaxNoticeCount);
  }
  uint64_t& announced_end = notices_[key];
  announced_end = std::max(announced_end, call.request.announced_end());
  co_return pb::RelayNotice::Reply();
}

void NoticeRelay::start_forwarding(const rpc::ChannelPointer& channel) {
  if (!notices_.empty() && scope_.get_task_count() == 0) scope_.spawn(forward_notices(channel));
}

Task<> NoticeRelay::forward_notices(rpc::ChannelPointer channel) {
  pb::ForwardNotices::Request request;
  for (const auto& [key, announced_end] : notices_) {
    pb::ForwardNotices::Notice& notice = *request.add_notices();
    notice.set_layout_id(key.first);
    notice.set_announced_transaction(key.second);
    notice.set_announced_end(announced_end);
  }
  const auto response = co_await channel->call<pb::ForwardNotices>(request, kCallTimeout);
  if (!response && !has_error(response, ErrorCode::kNotSupported)) co_return;
  for (const pb::ForwardNotices::Notice& notice : request.notices()) {
    const Notices::key_type key{notice.layout_id(), notice.announced_transaction()};
    if (notices_.at(key) == notice.announced_end()) notices_.erase(key);
  }
}

}  // namespace leasefs::data
