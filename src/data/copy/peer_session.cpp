#include "data/copy/peer_session.h"

#include "data/replica/state_codec.h"

namespace leasefs::data {

void PeerSession::close_session(rpc::Channel& channel, uint64_t session_id) {
  pb::CloseCopy::Request request;
  request.set_session_id(session_id);
  std::ignore = channel.call<pb::CloseCopy>(request, kCallTimeout);
}

Task<Result<std::vector<PeerSession::BatchTransfer>>> PeerSession::plan_batch_transfers(
    uint64_t transfer_size, std::function<bool(BatchId)> is_needed) {
  std::vector<BatchTransfer> transfers;
  pb::ListBatches::Request request;
  for (uint64_t index = 0;; request.set_first_index(index)) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_source<pb::ListBatches>(request));
    if (response.reply.entries().empty()) co_return transfers;
    for (const pb::ListBatches::Entry& entry : response.reply.entries()) {
      const uint64_t entry_index = index++;
      if (!is_needed(get_entry_id(entry))) continue;
      if (transfers.empty() || transfers.back().byte_count + entry.payload_size() > transfer_size ||
          transfers.back().extent_count + entry.extent_count() > kMaxExtentCount) {
        transfers.emplace_back();
      }
      transfers.back().batches.emplace_back(entry_index, entry);
      transfers.back().byte_count += entry.payload_size();
      transfers.back().extent_count += entry.extent_count();
    }
  }
}

Task<Status> PeerSession::list_extents(PageHandler add_page) {
  pb::ListExtents::Request request;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_source<pb::ListExtents>(request));
    CO_ASSIGN_OR_RETURN(StoredExtents page, decode_extents(response.reply.extents()));
    if (page.empty()) co_return Status();
    if (page.front().offset < request.start_offset()) {
      co_return make_error(ErrorCode::kCorrupt, "the peer listed offset {} after offset {}",
                           page.front().offset, request.start_offset());
    }
    request.set_start_offset(page.back().get_range().end);
    CO_RETURN_IF_ERROR(co_await add_page(std::move(page), response.reply));
  }
}

}  // namespace leasefs::data
