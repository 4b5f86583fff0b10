// Metadata servers that keep the metadata on their disks.
#include "metadata/disk/image.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using simulation::SimulatedKeyValueStore;

class MetadataDiskTest : public ClusterFixture {
 protected:
  static constexpr int kFileCount = 40;

  // The servers start without disks, as before an upgrade.
  MetadataDiskTest() : client_(add_client()) {
    get_value(client_.make_node("/directory", S_IFDIR | 0755));
    for (int index = 0; index < kFileCount; ++index) write_file(get_path(index));
    simulator_.run_for(10s);
    options_.cached_inode_count = 0;
    options_.max_image_bytes = 0;
    for (MetadataNode& node : metadata_nodes_) stop_server(node);
    for (MetadataNode& node : metadata_nodes_) {
      if (!node.disk) node.disk = std::make_shared<SimulatedKeyValueStore>();
      start_metadata_server(node);
    }
    simulator_.run_for(30s);
  }

  static std::string get_path(int index) { return fmt::format("/directory/file{:03}", index); }

  void stop_server(MetadataNode& node) {
    network_.close_connections(node.node);
    node.server.reset();
    node.node.crash();
    if (node.disk) node.disk->lose_power(0);
  }

  MetadataNode& get_standby() {
    return metadata_nodes_[&get_active_node() == &metadata_nodes_[0] ? 1 : 0];
  }

  bool has_snapshot(std::string_view prefix) {
    return store_.get_snapshot().bytes.starts_with(prefix);
  }

  double read_gauge(std::string_view name) {
    MetadataNode& node = get_active_node();
    node.server->update_gauges();
    for (const auto& family : node.metrics.Collect()) {
      if (family.name == name) return family.metric.at(0).gauge.value;
    }
    throw std::runtime_error(fmt::format("no gauge is named {}", name));
  }

  void expect_all_files() {
    for (int index = 0; index < kFileCount; ++index) {
      EXPECT_EQ(get_value(client_.stat_path(get_path(index))).size(), 64 * kMiB);
    }
  }

  ScriptedClient& client_;
};

TEST_F(MetadataDiskTest, UpgradeMovesTheMetadataFromEtcdAndMemoryToTheDisks) {
  EXPECT_TRUE(has_snapshot(kMarkerPrefix));
  EXPECT_LT(store_.get_entry_count(), 60);
  EXPECT_EQ(read_gauge("leasefs_metadata_cached_inodes"), 1);
  EXPECT_EQ(get_status().inode_count(), kFileCount + 2);
  expect_all_files();
}

TEST_F(MetadataDiskTest, RequestsAndRepairsDoNotReadOnTheLogicThread) {
  const double initial_count = read_gauge("leasefs_metadata_blocking_reads");
  const auto run_with_cold_cache = [&](std::string_view name, const std::function<void()>& step) {
    simulator_.run_for(5s);
    step();
    simulator_.run_for(5s);
    EXPECT_EQ(read_gauge("leasefs_metadata_blocking_reads"), initial_count) << name;
  };
  run_with_cold_cache("stat", [&] { expect_all_files(); });
  run_with_cold_cache("list", [&] {
    pb::ReadDirectory::Request request;
    *request.mutable_location() = make_location("/directory");
    EXPECT_EQ(get_value(client_.call<pb::ReadDirectory>(request)).entries_size(), kFileCount);
  });
  run_with_cold_cache("create", [&] { write_file("/directory/new"); });
  run_with_cold_cache("open", [&] { client_.close_layout(client_.open_file(get_path(0))); });
  run_with_cold_cache("rename", [&] { get_value(client_.rename_path(get_path(1), get_path(2))); });
  run_with_cold_cache("remove", [&] { get_value(client_.remove_path(get_path(3))); });
  run_with_cold_cache("drain", [&] {
    pb::SetDraining::Request request;
    request.set_server_name("ds0");
    request.set_is_draining(true);
    get_value(operator_->call<pb::SetDraining>(request));
    simulator_.run_for(60s);
    EXPECT_EQ(get_server_status(data_servers_[0]).state(), "drained");
  });
}

TEST_F(MetadataDiskTest, ServerWithAnEmptyDiskCopiesTheCheckpointAndTakesOver) {
  MetadataNode& standby = get_standby();
  stop_server(standby);
  standby.disk->replace_pairs({});
  start_metadata_server(standby);
  simulator_.run_for(5s);
  stop_server(get_active_node());
  simulator_.run_for(2s);
  EXPECT_TRUE(standby.server->is_active());
  expect_all_files();
}

TEST_F(MetadataDiskTest, ServerWithAnOldDiskWaitsForAnotherServer) {
  const SimulatedKeyValueStore::Pairs old_pairs = metadata_nodes_[0].disk->get_durable_pairs();
  write_file("/later");
  simulator_.run_for(30s);
  for (MetadataNode& node : metadata_nodes_) stop_server(node);
  metadata_nodes_[0].disk->replace_pairs(old_pairs);
  start_metadata_server(metadata_nodes_[0]);
  simulator_.run_for(5s);
  EXPECT_FALSE(metadata_nodes_[0].server->is_active());
  start_metadata_server(metadata_nodes_[1]);
  simulator_.run_for(10s);
  stop_server(metadata_nodes_[1]);
  simulator_.run_for(3s);
  EXPECT_TRUE(metadata_nodes_[0].server->is_active());
  get_value(add_client().stat_path("/later"));
}

TEST_F(MetadataDiskTest, LoneServerKeepsAllMetadataInEtcd) {
  MetadataNode& active = get_active_node();
  stop_server(get_standby());
  write_file("/later");
  const size_t entry_count = store_.get_entry_count();
  simulator_.run_for(30s);
  EXPECT_GT(store_.get_entry_count(), entry_count + 100) << "etcd keeps what the standby lacks";

  store_.get_options().usage.used_bytes = journal::kMaxStoreCapacity / 2;
  simulator_.run_for(30s);
  EXPECT_TRUE(has_snapshot(kImagePrefix));
  stop_server(active);
  active.disk->replace_pairs({});
  start_metadata_server(active);
  simulator_.run_for(3s);
  expect_all_files();
  get_value(client_.stat_path("/later"));
}

TEST_F(MetadataDiskTest, LimitOfEtcdAppliesUnlessTwoDisksKeepUp) {
  store_.get_options().usage.capacity_bytes = 16 * kKiB;
  simulator_.run_for(10s);
  get_value(client_.make_node("/first", S_IFDIR | 0755));
  MetadataNode& standby = get_standby();
  stop_server(standby);
  standby.disk->replace_pairs({});
  network_.set_isolated(standby.node, true);
  start_metadata_server(standby);
  simulator_.run_for(10s);
  EXPECT_EQ(get_error_code(client_.make_node("/second", S_IFDIR | 0755)), ErrorCode::kNoSpace);
  network_.set_isolated(standby.node, false);
  simulator_.run_for(20s);
  get_value(client_.make_node("/second", S_IFDIR | 0755));
}

TEST_F(MetadataDiskTest, CheckpointSurvivesAnEmptyJournal) {
  MetadataNode& node = metadata_nodes_[0];
  stop_server(node);
  const SimulatedKeyValueStore::Pairs pairs = node.disk->get_durable_pairs();
  simulation::SimulatedStore empty_store(simulator_);
  MetadataServerOptions options = options_;
  options.name = options.listen_address = node.node.get_name();
  options.disk = node.disk;
  node.server = get_value(
      MetadataServer::start(node.node, network_.attach_node(node.node, rpc::Role::kServer),
                            empty_store.attach_node(node.node), node.metrics, options));
  simulator_.run_for(10s);
  EXPECT_FALSE(node.server->is_active());
  EXPECT_EQ(node.disk->get_durable_pairs(), pairs);
  stop_server(node);
}

TEST(BatchTest, DecodingRefusesEveryTruncation) {
  BatchEncoder encoder;
  encoder.add_change("key", "value");
  const std::string batch = encoder.take_bytes();
  for (size_t size = 1; size < batch.size(); ++size) {
    EXPECT_TRUE(has_error(decode_batch(batch.substr(0, size), [](auto, auto) { return true; }),
                          ErrorCode::kCorrupt));
  }
}

}  // namespace
}  // namespace leasefs::metadata
