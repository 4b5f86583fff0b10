// A client that sends a mount's metadata requests for a checkpoint, and writes no data.
#pragma once

#include "protocol/layout.pb.h"
#include "protocol/placement.h"
#include "rpc/metadata_link.h"

namespace leasefs::benchmarks {

struct CheckpointShape {
  size_t mount_count = 4000;
  size_t file_count = 4;
  size_t server_count = 200;
  uint32_t stripe_count = 800;
  uint32_t listed_stripe_count = 0;  // Of each commit; 0 for all.
  double spread_seconds = 0;         // Each mount commits at a random time within this interval.
};

class MountStub {
 public:
  MountStub(Runtime& runtime, rpc::Network& network, const std::string& metadata_address,
            const CheckpointShape& shape, size_t index);

  // The phases, in this order.
  Task<Status> connect_client() { return link_.wait_until_established(kCallTimeout); }
  Task<Status> open_files();
  Task<Status> lease_stamps();
  // Sends nothing. `incarnations` is indexed by server id.
  void prepare_commits(std::span<const uint64_t> incarnations);
  Task<Status> commit_files();
  Task<Status> close_files();

  // The sum over all replicas of the batch counts in this mount's commits.
  [[nodiscard]] uint64_t get_committed_batch_count() const { return committed_batch_count_; }

 private:
  static constexpr Duration kCallTimeout = 120s;

  template <typename M>
  Task<Result<typename M::Reply>> call_with_id(typename M::Request request) {
    request.mutable_context()->set_request_id(++last_request_id_);
    request.mutable_context()->set_completed_below(last_request_id_);
    return link_.call<M>(std::move(request), kCallTimeout);
  }
  Task<Status> bind_channel(rpc::ChannelPointer channel);
  Task<> renew_lease();

  Runtime& runtime_;
  const CheckpointShape& shape_;
  size_t index_;
  ClientId client_id_ = 0;
  uint64_t connection_number_ = 0;
  uint64_t last_request_id_ = 0;
  uint64_t committed_batch_count_ = 0;
  std::vector<pb::Layout> layouts_;
  std::vector<pb::LayoutCommit::Request> commits_;
  rpc::Dispatcher dispatcher_;
  rpc::MetadataLink link_;
  TaskScope scope_;
};

}  // namespace leasefs::benchmarks
