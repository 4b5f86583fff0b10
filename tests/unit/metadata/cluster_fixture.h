// Two real metadata servers in the simulator, with fake data servers and scripted clients.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <prometheus/registry.h>

#include <deque>

#include "metadata/metadata_server.h"
#include "protocol/admin.pb.h"
#include "protocol/placement.h"
#include "simulation/key_value/key_value_store.h"
#include "simulation/store.h"
#include "unit/metadata/fake_data_server.h"
#include "unit/metadata/scripted_client.h"

namespace leasefs::metadata {

class ClusterFixture : public testing::Test {
 protected:
  struct MetadataNode {
    simulation::Node& node;
    prometheus::Registry metrics;
    std::unique_ptr<MetadataServer> server;
    std::shared_ptr<simulation::SimulatedKeyValueStore> disk;  // For the next start.
  };

  // By default snapshots are frequent, so that a restarted server restores one. The journal starts
  // with `snapshot` unless that is empty.
  explicit ClusterFixture(int data_server_count = 4,
                          journal::JournalOptions journal = {.snapshot_entry_count = 10},
                          std::string snapshot = {});

  FakeDataServer& add_data_server();
  FakeDataServer& get_data_server(ServerId id);
  // Does not wait for the connection.
  ScriptedClient& start_client(rpc::Role role = rpc::Role::kClient,
                               std::optional<uint32_t> key_user_id = std::nullopt);
  ScriptedClient& add_client(rpc::Role role = rpc::Role::kClient,
                             std::optional<uint32_t> key_user_id = std::nullopt);
  ScriptedClient& add_user(uint32_t user_id, std::vector<uint32_t> group_ids);
  void start_metadata_server(MetadataNode& node);
  MetadataNode& get_active_node();
  // Kills and restarts the active server, and waits until one is active.
  void fail_over();
  // Waits until every data server is up.
  void wait_for_data_servers();

  // Returns a commit of one batch on every stripe, acknowledged by the current incarnations.
  pb::LayoutCommit::Request make_commit_request(const pb::Layout& layout, uint64_t transaction,
                                                uint64_t end_offset);
  // Creates and closes a file that has data on every stripe.
  FileId write_file(std::string_view path, uint64_t size = 64 * kMiB);
  pb::GetStatus::Reply get_status();
  pb::DataServerStatus get_server_status(const FakeDataServer& server);
  Placement get_placement(std::string_view path);
  // Returns how many replicas of `path` on `server` are in `state`.
  int count_replicas(std::string_view path, const FakeDataServer& server, pb::ReplicaState state);
  Duration measure_time(const std::function<void()>& action);
  // Prints the CPU time that the active server takes during `step`. Returns that of each callback.
  std::vector<Duration> measure_step(std::string_view name, const std::function<void()>& step);

  MetadataServerOptions options_{.eviction_timeout = 0s};  // A lease ends with its tickets.
  simulation::Simulator simulator_{1};
  simulation::SimulatedNetwork network_{simulator_};
  simulation::SimulatedStore store_{simulator_};
  std::deque<MetadataNode> metadata_nodes_;
  std::deque<FakeDataServer> data_servers_;
  std::deque<ScriptedClient> clients_;
  ScriptedClient* operator_ = nullptr;
};

}  // namespace leasefs::metadata
