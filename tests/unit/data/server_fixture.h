// Three simulated data servers, a fake metadata server, and a client that makes single calls.
#pragma once

#include <prometheus/registry.h>

#include "data/data_server.h"
#include "protocol/admin.pb.h"
#include "protocol/write_request.h"
#include "simulation/disk_provider.h"
#include "simulation/network.h"
#include "unit/data/fake_metadata_server.h"
#include "unit/data/test_data.h"

namespace leasefs::data {

// The file starts on servers 0 and 1. Stripe 0 holds the bytes below kMaxStripeUnit.
class ServerFixture : public testing::Test {
 protected:
  static constexpr FileId kFileId = FakeMetadataServer::kFileId;
  static constexpr TicketKey kTicketKey = {1, 2, 3};
  static constexpr ClientId kClientId = 5;
  static constexpr const char* kLogName = "9-0.log";

  struct Host {
    Host(simulation::Node& host_node, rpc::Network& host_network)
        : node(host_node), network(host_network), disks(node, 1) {}

    simulation::Node& node;
    rpc::Network& network;
    simulation::SimulatedDiskProvider disks;
    simulation::SimulatedDisk& disk = disks.get_disk(0);
    DataServerOptions options;
    std::unique_ptr<prometheus::Registry> metrics;
    std::unique_ptr<DataServer> server;
  };

  ServerFixture();

  static std::string get_name(size_t host) { return fmt::format("ds{}", host); }
  // Returns the outcome of DataServer::wait_until_ready().
  Status start_server(size_t host);
  void cut_power(size_t host);
  // Changes the placement in a new epoch; nullopt removes the replica.
  void place_replica(size_t host, std::optional<pb::ReplicaState> state);
  FakeMetadataServer::DataServerState& get_state(size_t host) {
    return metadata_.servers.at(get_name(host));
  }
  // Waits for a report of the present epoch and version without is_incomplete.
  [[nodiscard]] bool wait_until_complete(size_t host, Duration timeout = 10s);

  // For the whole file, in the present epoch, valid for one lease.
  pb::Ticket make_ticket(LayoutId layout_id = 1);
  template <typename M>
  Future<Result<rpc::Response<M>>> start_call(size_t host, const typename M::Request& request,
                                              BufferList payload = {},
                                              std::vector<uint32_t> part_sizes = {}) {
    rpc::ChannelPointer& channel = channels_[host];
    if (!channel || !channel->is_open()) {
      channel =
          rpc::Channel::create(client_node_, client_network_.connect(get_name(host)), nullptr);
    }
    return channel->call<M>(request, 60s, std::move(payload), std::move(part_sizes));
  }
  Future<Result<rpc::Response<pb::Write>>> start_write(size_t host, const TestBatch& batch,
                                                       std::optional<pb::Ticket> ticket = {});
  Status write_batch(size_t host, const TestBatch& batch, std::optional<pb::Ticket> ticket = {});
  Status confirm_batches(size_t host, BatchId id, uint32_t batch_count);
  // min_version is the present version.
  Result<std::string> read_bytes(size_t host, uint64_t offset, uint32_t length,
                                 std::optional<pb::Ticket> ticket = {});
  Result<std::string> read_content(size_t host) { return read_bytes(host, 0, content_.size()); }
  pb::InspectReplica::Reply inspect_replica(size_t host);

  void add_record(const StripeRecord& record);
  // Writes new bytes to every writable replica and to content_, and commits them.
  void commit_bytes(uint64_t offset, size_t size);
  // Waits until the writable replicas have every record, then trims them.
  void trim_records();

  simulation::Simulator simulator_{1};
  simulation::SimulatedNetwork network_{simulator_};
  simulation::Node& metadata_node_ = simulator_.add_node("mds");
  FakeMetadataServer metadata_{metadata_node_,
                               network_.attach_node(metadata_node_, rpc::Role::kServer)};
  std::deque<Host> hosts_;
  std::string content_;

 private:
  simulation::Node& client_node_ = simulator_.add_node("client");
  rpc::Network& client_network_ = network_.attach_node(client_node_, rpc::Role::kOperator);
  std::map<size_t, rpc::ChannelPointer> channels_;
  uint64_t last_transaction_ = 0;
};

}  // namespace leasefs::data
