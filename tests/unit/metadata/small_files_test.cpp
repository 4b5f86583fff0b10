// The metadata server with many files that each have data on one stripe. The large size needs about
// 25 GiB of memory, and no make target runs it.
#include <fmt/format.h>

#include <fstream>

#include "metadata/placement/ring_selector.h"
#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

struct SmallFileScale {
  uint32_t data_server_count;
  uint64_t file_count;
};

constexpr uint64_t kFilesPerDirectory = 1000;
constexpr int64_t kWallTimeNs = 1'800'000'000'000'000'000;

uint64_t read_resident_bytes() {
  uint64_t page_count = 0;
  std::ifstream("/proc/self/statm") >> page_count >> page_count;
  return page_count * sysconf(_SC_PAGESIZE);
}

// Applies the records that creating, writing and closing each file would journal.
class NamespaceBuilder {
 public:
  explicit NamespaceBuilder(uint32_t server_count) {
    for (ServerId id = 1; id <= server_count; ++id) {
      stored::Server& server = *record_.add_mutations()->mutable_put_server();
      server.set_server_id(id);
      server.set_name(fmt::format("ds{}", id - 1));
      server.set_address(server.name());
      server.set_failure_domain(server.name());
      candidates_.push_back({id, id - 1, kGiB});
    }
    record_.add_mutations()->mutable_add_client()->set_client_id(client_id_);
    striping_.set_stripe_unit(kDefaultStripeUnit);
    striping_.set_mirror_count(2);
  }

  void add_files(uint64_t file_count) {
    FileId directory_id = 0;
    for (uint64_t index = 0; index < file_count; ++index) {
      if (index % kFilesPerDirectory == 0) {
        add_inode(kRootId, std::to_string(index / kFilesPerDirectory), S_IFDIR | 0755);
        directory_id = last_id_;
      }
      stored::File& file =
          *add_inode(directory_id, fmt::format("output_{:010}.nc", index), S_IFREG | 0644)
               .mutable_file();
      file.set_mirror_count(striping_.mirror_count());
      *file.mutable_placement() =
          state.encode_stored_placement(select_placement(runtime_, rings_, candidates_, striping_));
      add_transaction(last_id_);
      apply_pending_record();
    }
    record_.add_mutations()->set_remove_client(client_id_);
    apply_pending_record();
  }

  State state;

 private:
  stored::CreateInode& add_inode(FileId directory_id, const std::string& name, uint32_t mode) {
    stored::CreateInode& creation = *record_.add_mutations()->mutable_create_inode();
    stored::Attributes& attributes = *creation.mutable_attributes();
    attributes.set_file_id(++last_id_);
    attributes.set_mode(mode);
    attributes.set_user_id(50'000);
    attributes.set_group_id(50'000);
    attributes.set_access_time_ns(kWallTimeNs);
    stored::Entry& entry = *record_.add_mutations()->mutable_add_entry();
    entry.set_directory_id(directory_id);
    entry.set_name(name);
    entry.set_file_id(last_id_);
    return creation;
  }

  void add_transaction(FileId file_id) {
    stored::Layout& layout = *record_.add_mutations()->mutable_add_layout();
    layout.set_layout_id(++last_id_);
    layout.set_file_id(file_id);
    layout.set_client_id(client_id_);
    *layout.add_segments()->mutable_range() = encode_range(kWholeFile);
    layout.mutable_segments(0)->set_iomode(pb::IOMODE_WRITE);
    stored::Commit& commit = *record_.add_mutations()->mutable_commit();
    commit.set_layout_id(last_id_);
    commit.set_end_offset(4 * kKiB);
    commit.add_stripes(0);
    commit.add_batch_counts(1);
    record_.add_mutations()->mutable_remove_layout()->set_layout_id(last_id_);
    stored::TrimRecords& trim = *record_.add_mutations()->mutable_trim_records();
    trim.set_file_id(file_id);
    trim.add_stripes(0);
    trim.add_versions(1);
  }

  void apply_pending_record() {
    record_.set_format_version(kFormatVersion);
    record_.set_wall_time_ns(kWallTimeNs);
    record_.set_ticket_horizon(Duration(24h * 365).count());
    record_.set_next_id(last_id_ + 1);
    get_value(apply_record(state, record_));
    record_.Clear();
  }

  simulation::Simulator simulator_{1};
  Runtime& runtime_ = simulator_.add_node("builder");
  RingSelector rings_{runtime_, 0};
  std::vector<Candidate> candidates_;
  pb::StripingOptions striping_;
  stored::Record record_;
  uint64_t last_id_ = kRootId;
  ClientId client_id_ = ++last_id_;
};

// A base class, so that it is constructed before the cluster.
struct BuiltNamespace {
  explicit BuiltNamespace(SmallFileScale scale) {
    const uint64_t initial_bytes = read_resident_bytes();
    NamespaceBuilder builder(scale.data_server_count);
    builder.add_files(scale.file_count);
    const State& state = builder.state;
    const uint64_t resident_bytes = std::max(read_resident_bytes(), initial_bytes) - initial_bytes;
    snapshot = serialize_snapshot(state);
    fmt::print("bytes per file: {} in memory, {} in the snapshot, {} towards the limit\n",
               resident_bytes / scale.file_count, snapshot.size() / scale.file_count,
               state.namespace_bytes / scale.file_count);
    EXPECT_LE(snapshot.size(), state.namespace_bytes);
    EXPECT_LT(state.namespace_bytes / scale.file_count * 10'000'000,
              journal::StoreUsage().get_state_limit());
    for (ServerId id = 1; id <= scale.data_server_count; ++id) {
      auto& file_ids = file_ids_by_server.emplace_back();
      state.replicas.get_replicas(id).file_ids.visit_ids(
          [&](FileId file_id) { file_ids.push_back(file_id); });
    }
  }

  std::string snapshot;
  std::vector<std::deque<FileId>> file_ids_by_server;
};

class SmallFilesTest : public testing::WithParamInterface<SmallFileScale>,
                       protected BuiltNamespace,
                       public ClusterFixture {
 protected:
  SmallFilesTest() : BuiltNamespace(GetParam()), ClusterFixture(0, {}, std::move(snapshot)) {
    measure_step("start of all data servers", [&] {
      while (data_servers_.size() < GetParam().data_server_count) start_data_server();
      wait_for_status([&](const auto& status) {
        return std::ranges::count(status.data_servers(), "up", &pb::DataServerStatus::state) ==
               std::ssize(data_servers_);
      });
    });
  }

  FakeDataServer& start_data_server() {
    FakeDataServer& server = add_data_server();
    server.keeps_files = false;
    server.start_process();
    return server;
  }

  void wait_for_status(const std::function<bool(const pb::GetStatus::Reply&)>& predicate) {
    const simulation::SimulatedTime deadline = simulator_.get_time() + 300s;
    while (!predicate(get_status())) {
      ASSERT_LT(simulator_.get_time(), deadline);
      simulator_.run_for(500ms);
    }
  }

  size_t take_file_update_count() {
    size_t count = 0;
    for (FakeDataServer& server : data_servers_)
      count += std::exchange(server.file_update_count, 0);
    return count;
  }
};

TEST_P(SmallFilesTest, EachOperationTouchesOnlyTheReplicasWithData) {
  FakeDataServer& server = data_servers_.front();
  const size_t replica_count = file_ids_by_server.front().size();
  const size_t mean_count = 2 * GetParam().file_count / data_servers_.size();
  EXPECT_NEAR(replica_count, mean_count, mean_count / 5.0);
  take_file_update_count();

  server.kill_process();
  measure_step("status", [&] { EXPECT_EQ(get_status().degraded_stripe_count(), replica_count); });
  measure_step("data server start", [&] {
    server.start_process();
    wait_for_data_servers();
  });
  EXPECT_EQ(take_file_update_count(), replica_count);

  measure_step("failover and first write", [&] {
    fail_over();
    wait_for_data_servers();
    write_file("/new", 0);
  });
  ASSERT_TRUE(operator_->remove_path("/new"));
  simulator_.run_for(1s);
  take_file_update_count();
  measure_step("comparison of all stored replicas", [&] {
    for (FakeDataServer& listing : data_servers_)
      listing.unlisted_file_ids = file_ids_by_server[listing.id - 1];
    while (std::ranges::any_of(
        data_servers_, [](const auto& listing) { return !listing.unlisted_file_ids.empty(); })) {
      simulator_.run_for(100ms);
    }
  });
  EXPECT_EQ(take_file_update_count(), 0);

  measure_step("drain", [&] {
    pb::SetDraining::Request request;
    request.set_server_name(server.name);
    request.set_is_draining(true);
    ASSERT_TRUE(operator_->call<pb::SetDraining>(request));
    wait_for_status([](const auto& status) { return status.data_servers(0).state() == "drained"; });
  });
  // Each of three servers learns of the new replica, of its state, and of the removal.
  EXPECT_LE(take_file_update_count(), 9 * replica_count);

  const FakeDataServer& added_server = start_data_server();
  wait_for_status([&](const auto& status) {
    return status.data_servers().rbegin()->name() == added_server.name &&
           status.data_servers().rbegin()->state() == "up";
  });
  measure_step("rebalance", [&] {
    ASSERT_TRUE(operator_->call<pb::Rebalance>());
    wait_for_status([](const auto& status) { return !status.is_rebalancing(); });
  });
  EXPECT_NEAR(get_server_status(added_server).replica_count(), mean_count, mean_count / 50.0);
  EXPECT_LE(take_file_update_count(), 18 * replica_count);
}

INSTANTIATE_TEST_SUITE_P(Small, SmallFilesTest, testing::Values(SmallFileScale{20, 20'000}));
INSTANTIATE_TEST_SUITE_P(DISABLED_Headroom, SmallFilesTest,
                         testing::Values(SmallFileScale{200, 1'000'000}));
INSTANTIATE_TEST_SUITE_P(DISABLED_TenMillion, SmallFilesTest,
                         testing::Values(SmallFileScale{200, 10'000'000}));

}  // namespace
}  // namespace leasefs::metadata
