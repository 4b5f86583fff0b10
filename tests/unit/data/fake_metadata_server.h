// The metadata server's side of control.proto for one stripe of one file, scripted by a test.
#pragma once

#include "common/cluster_clock.h"
#include "protocol/stripe_record.h"
#include "rpc/server.h"

namespace leasefs::data {

// A data server's name is also its address.
class FakeMetadataServer {
 public:
  static constexpr const char* kAddress = "mds";
  static constexpr uint64_t kTerm = 1;
  static constexpr FileId kFileId = 9;
  static constexpr Duration kLease = 10s;

  struct DataServerState {
    ServerId server_id = 0;
    rpc::ChannelPointer channel;
    uint64_t update_number = 0;
    pb::Heartbeat::Request heartbeat;
    std::optional<pb::ReplicaReport> report;
    // Whether the replica was last reported as incomplete when the process first became ready.
    std::optional<bool> was_incomplete_when_ready;
  };

  FakeMetadataServer(Runtime& runtime, rpc::Network& network);

  [[nodiscard]] ClusterTime get_time() const {
    return runtime_.get_time().time_since_epoch().count();
  }
  [[nodiscard]] uint64_t get_version() const { return records.size(); }
  // Sends the present state of the file to every connected server.
  void send_updates();

  uint64_t cluster_id = 77;
  uint64_t epoch = 1;
  std::map<std::string, pb::ReplicaState> placement;
  std::vector<StripeRecord> records;
  uint64_t trimmed_version = 0;
  std::vector<ServerId> required_source_ids;
  bool is_short_of_space = false;
  uint64_t scrub_id = 0;
  uint64_t copy_bytes = 0;
  uint64_t copy_bytes_per_second = 0;
  uint64_t scrub_bytes_per_second = 0;
  std::map<std::string, DataServerState> servers;

 private:
  template <typename M>
  void add_handler(std::function<Result<typename M::Reply>(rpc::Call<M>&)> handler);
  Result<pb::Register::Reply> register_server(rpc::Call<pb::Register>& call);
  pb::Heartbeat::Reply receive_heartbeat(rpc::Call<pb::Heartbeat>& call);
  void send_update(const std::string& name);

  Runtime& runtime_;
  uint64_t last_incarnation_ = 0;
  rpc::Dispatcher dispatcher_;
  rpc::Server server_{runtime_, dispatcher_};
};

}  // namespace leasefs::data
