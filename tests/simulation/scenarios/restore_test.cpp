// The restore of an older backup and then of a later one, with a crash during each decision.
#include "journal/backup.h"
#include "metadata/restore/backup.h"
#include "protocol/restore.pb.h"
#include "protocol/striping_options.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr int kFileCountPerKind = 12;

struct RestoreFault {
  size_t server_count = 0;
  std::string fault_point;
  bool crashes_data_servers = false;  // Else the metadata server.
  std::optional<RedundancyScheme> erasure_coding;
};

class RestoreTest : public testing::TestWithParam<RestoreFault> {
 protected:
  void SetUp() override {
    simulator_.set_size_limit("replicas_per_inventory_page", 3);
    ASSERT_THAT(cluster_.wait_until_healthy(60s), is_ok());
    connect_client();
  }

  void connect_client() {
    client_ = &cluster_.add_client();
    ASSERT_TRUE(simulator_.run_until([&] { return client_->get_session() != nullptr; }));
  }

  // Appends up to 120 kB, which can reach several hundred stripes.
  void append_to_files(const std::string& prefix) {
    for (int index = 0; index < kFileCountPerKind; ++index) {
      const std::string path = fmt::format("/{}{}", prefix, index);
      const std::string bytes = random_.draw_bytes(1 + index * index * 1000);
      pb::Open::Request request = make_open_request(path, true);
      if (const auto scheme = GetParam().erasure_coding)
        set_scheme(*request.mutable_striping(), *scheme);
      const auto file = simulator_.run_task(client_->get_session()->open(request)).value();
      const std::array pieces{client::WritePiece{contents_[path].size(), bytes}};
      ASSERT_THAT(simulator_.run_task(file->write(pieces)), is_ok());
      ASSERT_THAT(simulator_.run_task(file->close()), is_ok());
      contents_[path] += bytes;
    }
  }

  Result<std::string> read_whole_file(const std::string& path) {
    pb::Open::Request request = make_open_request(path, false);
    request.clear_create();
    ASSIGN_OR_RETURN(const auto file, simulator_.run_task(client_->get_session()->open(request)));
    std::string bytes(contents_[path].size(), '?');
    const std::array pieces{client::ReadPiece{0, bytes}};
    ASSIGN_OR_RETURN(const uint64_t byte_count, simulator_.run_task(file->read(pieces)));
    RETURN_IF_ERROR(simulator_.run_task(file->close()));
    return bytes.substr(0, byte_count);
  }

  journal::Backup take_backup() {
    return simulator_.run_task(journal::read_backup(store_, cluster_.get_store().get_last_index()))
        .value();
  }

  // The simulated store cannot be erased, so the restored state becomes its next snapshot.
  void restore_backup(const journal::Backup& backup, uint32_t number, bool expects_health = true) {
    simulator_.run_for(5s);  // The replicas save their records.
    client_->crash_process();
    for (Machine* machine : cluster_.list_servers()) machine->crash_process(CrashKind::kPowerLoss);
    simulator_.run_for(5s);
    pb::RestoreIdentity restore;
    restore.set_number(number);
    restore.set_id(number * uint64_t{1000});
    const uint64_t index = cluster_.get_store().get_last_index() + 1;
    ASSERT_TRUE(simulator_.run_task(store_.append_entry(index, "restore")).value());
    const journal::Snapshot snapshot =
        journal::encode_snapshot({.index = index, .term = number * uint64_t{1000}},
                                 metadata::prepare_restored_state(backup, restore).value());
    ASSERT_THAT(simulator_.run_task(store_.save_snapshot(snapshot)), is_ok());
    start_servers();
    finish_restore();
    if (expects_health) {
      ASSERT_THAT(cluster_.wait_until_healthy(120s), is_ok());
    }
    connect_client();
  }

  void start_servers() {
    for (Machine* machine : cluster_.list_servers()) machine->start_process();
  }

  void inject_crash() {
    if (!GetParam().crashes_data_servers) return cluster_.find_active_server()->crash_process();
    for (size_t index = 0; index < GetParam().server_count; index += 2) {
      cluster_.get_data_machines()[index]->crash_process(CrashKind::kPowerLoss);
    }
  }

  void finish_restore() {
    Timer crash_timer;
    bool has_crashed = false;
    simulator_.set_fault_point_observer([&](Node& /*node*/, std::string_view name) {
      if (name != GetParam().fault_point || std::exchange(has_crashed, true)) return;
      crash_timer = Timer(node_, 0s, [this] { inject_crash(); });
    });
    pb::FinishRestore::Request request;
    for (int attempt = 1; attempt <= 10 && is_restoring(); ++attempt) {
      request.set_attempt_id(random_.draw_integer(1, UINT32_MAX));
      Result<pb::FinishRestore::Reply> reply;
      while (reply && !reply->is_done()) {
        reply = simulator_.run_task(link_.call<pb::FinishRestore>(request, 10s));
      }
      simulator_.run_for(2s);
      start_servers();
    }
    simulator_.set_fault_point_observer({});
    EXPECT_TRUE(has_crashed);
    ASSERT_FALSE(is_restoring());
  }

  bool is_restoring() {
    return simulator_.run_task(cluster_.call_as_operator<pb::GetStatus>({}))->is_restoring();
  }

  pb::ListLostFiles::Reply list_lost_files() {
    return simulator_.run_task(cluster_.call_as_operator<pb::ListLostFiles>({})).value();
  }

  Simulator simulator_{1};
  Cluster cluster_{simulator_,
                   {.data_server_count = GetParam().server_count,
                    .disk_count = 2,
                    .erasure_coding = GetParam().erasure_coding}};
  Node& node_ = simulator_.add_node("restore");
  journal::Store& store_ = cluster_.get_store().attach_node(node_);
  rpc::MetadataLink link_{node_,
                          cluster_.get_network().attach_node(node_, rpc::Role::kServer),
                          {cluster_.get_options().session.metadata_addresses}};
  Random random_{1};
  ClientMachine* client_ = nullptr;
  std::map<std::string, std::string> contents_;
};

TEST_P(RestoreTest, LaterBackupBringsBackWhatAnOlderOneHasSetAside) {
  append_to_files("unchanged");
  append_to_files("changed");
  const journal::Backup older_backup = take_backup();
  append_to_files("changed");
  append_to_files("created");
  const journal::Backup later_backup = take_backup();

  ASSERT_NO_FATAL_FAILURE(restore_backup(older_backup, 1));
  const pb::ListLostFiles::Reply lost_files = list_lost_files();
  ASSERT_EQ(lost_files.entries_size(), 2 * kFileCountPerKind);
  for (const auto& [path, content] : contents_) {
    if (path.starts_with("/unchanged")) continue;
    EXPECT_THAT(read_whole_file(path), fails_with(ErrorCode::kNotFound));
  }
  for (int index = 0; const pb::ListLostFiles::Entry& entry : lost_files.entries()) {
    const bool is_changed = index < kFileCountPerKind;
    const std::string path =
        fmt::format("/{}{}", is_changed ? "changed" : "created", index++ % kFileCountPerKind);
    EXPECT_EQ(entry.file().path(), is_changed ? path : "");
    EXPECT_EQ(entry.size(), contents_[path].size());
    pb::RecoverLostFile::Request request;
    request.set_file_id(entry.file().file_id());
    *request.mutable_location() = client::make_location(path);
    ASSERT_THAT(simulator_.run_task(cluster_.call_as_operator<pb::RecoverLostFile>(request)),
                is_ok());
  }

  ASSERT_NO_FATAL_FAILURE(restore_backup(later_backup, 2));
  EXPECT_EQ(list_lost_files().entries_size(), 0);
  for (const auto& [path, content] : contents_) {
    EXPECT_TRUE(read_whole_file(path) == content) << path;
  }
  EXPECT_THAT(cluster_.get_report().get_violations(), testing::IsEmpty());
}

using ShardRestoreTest = RestoreTest;

TEST_P(ShardRestoreTest, FilesSurviveTwoEmptyDisksAndAreMarkedAfterThree) {
  append_to_files("file");
  const auto restore_without_disks = [&](size_t count, uint32_t number) {
    const journal::Backup backup = take_backup();
    simulator_.run_for(5s);
    for (Machine* machine : cluster_.list_servers()) machine->crash_process();
    for (size_t index = 0; index < count; ++index)
      cluster_.get_data_machines()[index]->wipe_disks();
    restore_backup(backup, number, /*expects_health=*/count <= 2);
  };
  ASSERT_NO_FATAL_FAILURE(restore_without_disks(2, 1));
  EXPECT_EQ(list_lost_files().entries_size(), 0);
  for (const auto& [path, content] : contents_)
    EXPECT_TRUE(read_whole_file(path) == content) << path;
  ASSERT_NO_FATAL_FAILURE(restore_without_disks(3, 2));
  EXPECT_EQ(list_lost_files().entries_size(), kFileCountPerKind);
}

INSTANTIATE_TEST_SUITE_P(Faults, ShardRestoreTest,
                         testing::Values(RestoreFault{6, "restore_joined", false, {{4, 2}}}));
INSTANTIATE_TEST_SUITE_P(Faults, RestoreTest,
                         testing::Values(RestoreFault{5, "restore_window_decided", false},
                                         RestoreFault{5, "restore_window_decided", true},
                                         RestoreFault{5, "restore_names_removed", false},
                                         RestoreFault{5, "restore_names_removed", true},
                                         RestoreFault{5, "restore_joined", false},
                                         RestoreFault{5, "restore_joined", true},
                                         RestoreFault{8, "restore_window_decided", true, {{4, 2}}},
                                         RestoreFault{12, "restore_joined", false, {{8, 2}}},
                                         RestoreFault{200, "restore_window_decided", false}),
                         [](const testing::TestParamInfo<RestoreFault>& info) {
                           return fmt::format("{}_{}_of_{}", info.param.fault_point,
                                              info.param.crashes_data_servers ? "ds" : "mds",
                                              info.param.server_count);
                         });

}  // namespace
}  // namespace leasefs::simulation
