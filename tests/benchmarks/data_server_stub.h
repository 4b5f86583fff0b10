// A data server that stores nothing, and reports each stripe record as durable.
#pragma once

#include "protocol/control.pb.h"
#include "protocol/limits.h"
#include "rpc/metadata_link.h"

namespace leasefs::benchmarks {

class DataServerStub {
 public:
  DataServerStub(Runtime& runtime, rpc::Network& network, const std::string& metadata_address,
                 size_t index);

  [[nodiscard]] bool is_ready() const { return is_ready_; }
  [[nodiscard]] const pb::Register::Reply& get_registration() const { return registration_; }
  [[nodiscard]] uint64_t get_update_bytes() const { return update_bytes_; }
  // The sum of the batch counts in the received commit records.
  [[nodiscard]] uint64_t get_committed_batch_count() const { return committed_batch_count_; }

 private:
  Task<Status> register_server(rpc::ChannelPointer channel);
  Task<> send_heartbeats();
  Task<Result<rpc::Response<pb::UpdateReplicas>>> update_replicas(
      rpc::Call<pb::UpdateReplicas> call);

  Runtime& runtime_;
  size_t index_;
  pb::Register::Reply registration_;
  bool has_listing_ = false;
  bool is_ready_ = false;
  uint64_t update_bytes_ = 0;
  uint64_t committed_batch_count_ = 0;
  uint64_t report_number_ = 0;
  std::map<std::pair<FileId, uint32_t>, pb::ReplicaReport> reports_;  // For the next heartbeat.
  rpc::Dispatcher dispatcher_;
  rpc::MetadataLink link_;
  TaskScope scope_;
};

}  // namespace leasefs::benchmarks
