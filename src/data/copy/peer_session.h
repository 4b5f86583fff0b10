// The target's end of a session on one peer; see peer.proto.
#pragma once

#include "data/copy/fetch_window.h"
#include "data/copy/peer.pb.h"
#include "data/index/extent_index.h"
#include "rpc/channel.h"

namespace leasefs::data {

inline BatchId get_entry_id(const pb::ListBatches::Entry& entry) {
  return {entry.layout_id(), entry.transaction(), entry.sequence()};
}

// Closes the session when it is destroyed.
class PeerSession {
 public:
  // Uncommitted batches that one FetchBatches can return.
  struct BatchTransfer {
    std::vector<std::pair<uint64_t, pb::ListBatches::Entry>> batches;  // With session indexes.
    uint64_t byte_count = 0;
    uint64_t extent_count = 0;
  };

  PeerSession(Runtime& runtime, rpc::ChannelPointer channel, uint64_t session_id)
      : channel_(std::move(channel)), session_id_(session_id), fetch_window_(runtime) {}
  PeerSession(const PeerSession&) = delete;
  ~PeerSession() {
    if (!is_borrowed_) close_session(*channel_, session_id_);
  }

  // Leaves the session open, because another server has opened it.
  void mark_borrowed() { is_borrowed_ = true; }
  [[nodiscard]] bool is_connected() const { return channel_->is_open(); }

  // Ends a session that was opened and not used.
  static void close_session(rpc::Channel& channel, uint64_t session_id);

  template <typename M>
  Future<Result<rpc::Response<M>>> call_source(typename M::Request request) {
    request.set_session_id(session_id_);
    return channel_->call<M>(request, kCallTimeout);
  }

  // For the requests whose reply has a payload of about `byte_count` bytes.
  template <typename M>
  Task<Result<rpc::Response<M>>> fetch_from_source(typename M::Request request,
                                                   uint64_t byte_count) {
    const Semaphore::Permit permit = co_await fetch_window_.admit_fetch(byte_count);
    // Otherwise each waiting fetch would take its own timeout after a source has stopped answering.
    CO_RETURN_IF_ERROR(fetch_status_);
    auto response = co_await call_source<M>(std::move(request));
    if (response) fetch_window_.record_reply(byte_count);
    if (has_error(response, ErrorCode::kTimeout)) fetch_status_ = tl::unexpected(response.error());
    co_return response;
  }

  // Lists the peer's uncommitted batches for which `is_needed` holds.
  Task<Result<std::vector<BatchTransfer>>> plan_batch_transfers(
      uint64_t transfer_size, std::function<bool(BatchId)> is_needed);
  // Passes each page of the peer's visible extents to `add_page`, with the reply that it is from.
  using PageHandler = std::function<Task<Status>(StoredExtents, const pb::ListExtents::Reply&)>;
  Task<Status> list_extents(PageHandler add_page);

 private:
  static constexpr Duration kCallTimeout = 20s;

  rpc::ChannelPointer channel_;
  uint64_t session_id_;
  bool is_borrowed_ = false;
  Status fetch_status_;
  FetchWindow fetch_window_;
};

}  // namespace leasefs::data
