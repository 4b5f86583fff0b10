// The server side of peer.proto.
#pragma once

#include "data/copy/decode_service.h"
#include "data/copy/open_log_allowance.h"
#include "data/copy/peer.pb.h"
#include "data/replica/fragment_io.h"
#include "data/service/disk_router.h"

namespace leasefs::data {

class CopySource {
 public:
  CopySource(SharedContext& server, DiskRouter& router, rpc::Dispatcher& dispatcher);

 private:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;

  struct Session {
    DiskPointer disk;
    StorePointer store;
    OpenLogAllowance allowance;  // Refers to `disk`.
    std::vector<BatchPointer> batches;
    std::shared_ptr<const ExtentIndex> index;
    FragmentPayloads fragments;  // Empty for a mirror.
    std::weak_ptr<rpc::Channel> channel;
    Timer expiry;
  };

  Outcome<pb::OpenCopy> handle_open_copy(rpc::Call<pb::OpenCopy> call);
  Outcome<pb::ListBatches> handle_list_batches(rpc::Call<pb::ListBatches> call);
  Outcome<pb::FetchBatches> handle_fetch_batches(rpc::Call<pb::FetchBatches> call);
  Outcome<pb::ListExtents> handle_list_extents(rpc::Call<pb::ListExtents> call);
  Outcome<pb::FetchExtents> handle_fetch_extents(rpc::Call<pb::FetchExtents> call);
  Outcome<pb::FetchFragments> handle_fetch_fragments(rpc::Call<pb::FetchFragments> call);
  Outcome<pb::DecodeFragments> handle_decode_fragments(rpc::Call<pb::DecodeFragments> call);
  Outcome<pb::CloseCopy> handle_close_copy(rpc::Call<pb::CloseCopy> call);

  [[nodiscard]] Status check_request(const pb::OpenCopy::Request& request) const;
  uint64_t add_session(Session session);
  // A session keeps its segments on the disk, so it ends with its connection or its replica.
  Task<> remove_abandoned_sessions();
  // Postpones the session's expiry. The pointer is valid until the next suspension.
  Result<Session*> use_session(uint64_t session_id);
  // Each target limits its own rate, but a draining server is the source for many of them.
  Status admit_transfer(uint64_t byte_count, bool is_background);

  SharedContext& server_;
  DiskRouter& router_;
  std::map<uint64_t, Session> sessions_;
  DecodeService decode_service_{server_.runtime, server_.network};
  TaskScope scope_;
};

}  // namespace leasefs::data
