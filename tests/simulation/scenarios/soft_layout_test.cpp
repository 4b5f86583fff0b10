// Read-only opens without a journal record.
#include "protocol/open_request.h"
#include "simulation/scenarios/reader_fixture.h"

namespace leasefs::simulation {
namespace {

constexpr const char* kSoftLayoutFilePath = "directory/file";

class SoftLayoutScenario : public ReaderScenario {
 protected:
  void SetUp() override {
    ReaderScenario::SetUp();
    write_file(kSoftLayoutFilePath, "data");
    reader = &connect_client();
    file = open_for_reading(*reader, kSoftLayoutFilePath);
  }
  void TearDown() override {
    file.reset();
    ReaderScenario::TearDown();
  }

  void expect_deletion_after_close() {
    EXPECT_EQ(read_text(*file), "data");
    EXPECT_THAT(run_task(file->close()), is_ok());
    expect_deletion(1s);
  }
  void expect_deletion(Duration timeout) {
    const auto is_deleted = [](const pb::GetStatus::Reply& status) {
      return status.inode_count() == 2 && status.layout_count() == 0;
    };
    EXPECT_THAT(cluster.wait_for_status(is_deleted, timeout), is_ok());
  }

  Client* reader = nullptr;
  FilePointer file;
  SimulatedTime last_expiry{};
};

TEST_F(SoftLayoutScenario, OpenIsSoftAndOutlastsItsTicket) {
  const pb::Ticket ticket =
      verify_ticket(file->get_ticket(), cluster.get_options().data.ticket_key).value();
  EXPECT_TRUE(is_soft_layout_id(ticket.layout_id()));
  simulator.run_for(3 * kLease);
  EXPECT_EQ(get_status().layout_count(), 1);
  remove_file(kSoftLayoutFilePath);
  simulator.run_for(3s);
  expect_deletion_after_close();
}

TEST_F(SoftLayoutScenario, FileThatIsReplacedBeforeAFailoverStaysReadable) {
  write_file("directory/new", "other");
  rename_entry("directory/new", kSoftLayoutFilePath);
  remove_file(kSoftLayoutFilePath);
  set_blocked_from_metadata_servers(reader->machine, true);
  fail_over();
  simulator.run_for(3s);
  set_blocked_from_metadata_servers(reader->machine, false);
  expect_deletion_after_close();
}

TEST_F(SoftLayoutScenario, FileThatIsRemovedAfterTheReclaimStaysReadable) {
  fail_over();
  ASSERT_THAT(cluster.wait_until_healthy(kLease), is_ok());
  remove_file(kSoftLayoutFilePath);
  simulator.run_for(3s);
  expect_deletion_after_close();
}

TEST_F(SoftLayoutScenario, FileThatIsRemovedBeforeTheReclaimStaysReadableAcrossTwoFailovers) {
  set_blocked_from_metadata_servers(reader->machine, true);
  fail_over();
  const SimulatedTime start_time = simulator.get_time();
  remove_file(kSoftLayoutFilePath);
  EXPECT_LT(simulator.get_time() - start_time, 2s);
  fail_over();
  simulator.run_for(2s);
  set_blocked_from_metadata_servers(reader->machine, false);
  ASSERT_THAT(cluster.wait_until_healthy(kLease), is_ok());
  simulator.run_for(3s);
  expect_deletion_after_close();
}

TEST_F(SoftLayoutScenario, RetainedFileIsDeletedOnceItsReaderHasExpired) {
  set_blocked_from_metadata_servers(reader->machine, true);
  fail_over();
  remove_file(kSoftLayoutFilePath);
  EXPECT_EQ(get_status().inode_count(), 3);
  expect_deletion(2 * kLease);
}

// A successor knows no holders, so its first commit waits for none.
TEST_F(SoftLayoutScenario, ViewLeasesEndBeforeASuccessorStarts) {
  const uint64_t term = get_status().term();
  cluster.get_monitor().observe_layouts([this, term](const pb::Layout& layout) {
    if (layout.term() != term || layout.view_lease_ns() == 0) return;
    last_expiry = std::max(last_expiry, simulator.get_time() + Duration(layout.view_lease_ns()));
  });
  const MetadataMachine* deposed = cluster.find_active_server();
  cluster.get_store().set_reachable(deposed->get_node(), false);
  const auto is_successor = [&](const auto& machine) {
    return machine.get() != deposed && machine->is_active();
  };
  const SimulatedTime start_time = simulator.get_time();
  while (std::ranges::none_of(cluster.get_metadata_machines(), is_successor)) {
    ASSERT_LT(simulator.get_time() - start_time, kLease);
    std::ignore = start_task(file->sync(), 10ms);
  }
  EXPECT_GT(last_expiry, start_time + 500ms);
  EXPECT_LE(last_expiry, simulator.get_time());
  simulator.run_for(kLease);
}

}  // namespace
}  // namespace leasefs::simulation
