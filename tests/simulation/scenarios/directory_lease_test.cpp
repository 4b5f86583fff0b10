// What a client that caches names sees of other clients' changes, and whom it can delay.
#include "metadata/namespace/directory_leases.h"
#include "simulation/scenarios/reader_fixture.h"
#include "simulation/scenarios/uncached_call_counter.h"

namespace leasefs::simulation {
namespace {

using metadata::DirectoryLeases;

constexpr const char* kFilePath = "directory/file";

class DirectoryLeaseScenario : public ReaderScenario {
 protected:
  void SetUp() override {
    ReaderScenario::SetUp();
    cluster.get_session_options().caches_names = true;
    cluster.get_session_options().data_cache_bytes = kMiB;
    reader = &connect_client();
    write_file(kFilePath, "data");
  }

  Task<Result<pb::StatPath::Reply>> start_stat(const std::string& path, bool needs_leases) {
    pb::StatPath::Request request;
    request.mutable_location()->set_path(path);
    request.set_needs_leases(needs_leases);
    return (needs_leases ? reader->machine.get_session() : writer)->call(request);
  }
  // Returns what a lease covers.
  std::string describe_path(const std::string& path, bool needs_leases = true) {
    const pb::StatPath::Reply reply = run_task(start_stat(path, needs_leases)).value();
    std::string text;
    for (const pb::Attributes& step : reply.steps()) {
      text += S_ISDIR(step.mode()) ? fmt::format("{} {:o}, ", step.file_id(), step.mode())
                                   : step.ShortDebugString();
    }
    return text;
  }
  bool is_cached(const std::string& path) {
    const UncachedCallCounter counter(cluster.get_monitor());
    describe_path(path);
    return counter.get_count() == 0;
  }
  void lease_file() {
    simulator.run_for(2 * DirectoryLeases::kMinUnchangedDuration);
    describe_path(kFilePath);
    ASSERT_TRUE(is_cached(kFilePath));
  }
  void change_attributes(const std::string& path, pb::SetAttributes::Request request) {
    request.mutable_location()->set_path(path);
    ASSERT_THAT(run_task(writer->call(request)), is_ok());
  }
  std::vector<std::function<void()>> list_changes();

  Client* reader = nullptr;
};

std::vector<std::function<void()>> DirectoryLeaseScenario::list_changes() {
  const auto change_mode = [this](const std::string& path) {
    pb::SetAttributes::Request request;
    request.set_mode(0700);
    change_attributes(path, request);
  };
  return {[this] { write_file(kFilePath, "longer"); },
          [this] {
            pb::SetAttributes::Request request;
            request.set_size(1);
            change_attributes(kFilePath, request);
          },
          [=] { change_mode(kFilePath); },
          [=] { change_mode("directory"); },
          [=] { change_mode(""); },
          [this] {
            pb::Link::Request request;
            request.mutable_source()->set_path(kFilePath);
            request.mutable_target()->set_path("link");
            ASSERT_THAT(run_task(writer->call(request)), is_ok());
          },
          [this] { remove_file("link"); },
          [this] {
            pb::SetExtendedAttribute::Request request;
            request.mutable_location()->set_path(kFilePath);
            request.set_name("user.name");
            request.set_value("value");
            ASSERT_THAT(run_task(writer->call(request)), is_ok());
          },
          [this] {
            write_file("new", "other");
            rename_entry("new", kFilePath);
          },
          [this] { rename_entry("directory", "moved"); }};
}

TEST_F(DirectoryLeaseScenario, UnreachableHolderSeesEachChange) {
  for (const auto& change : list_changes()) {
    lease_file();
    const std::string previous = describe_path(kFilePath);
    hold_frames<pb::RevokeView>(*reader, rpc::FrameKind::kRequest);
    const SimulatedTime start_time = simulator.get_time();
    change();
    EXPECT_LT(simulator.get_time() - start_time, 3 * DirectoryLeases::kDuration);
    const std::string current = describe_path(kFilePath);
    EXPECT_NE(current, previous);
    EXPECT_EQ(current, describe_path(kFilePath, false));
    release_frames();
  }
}

TEST_F(DirectoryLeaseScenario, HolderSeesEachChangeFromDuringItsClockStop) {
  for (const auto& change : list_changes()) {
    lease_file();
    hold_frames<pb::RevokeView>(*reader, rpc::FrameKind::kRequest);
    reader->machine.get_node().stop_clock(1s);
    change();
    const std::string current = describe_path(kFilePath);
    EXPECT_EQ(current, describe_path(kFilePath, false));
    release_frames();
  }
}

TEST_F(DirectoryLeaseScenario, StatByIdSeesACommitFromDuringAClockStop) {
  lease_file();
  pb::Stat::Request request;
  request.mutable_location()->set_base_id(
      run_task(start_stat(kFilePath, true)).value().steps(2).file_id());
  hold_frames<pb::RevokeView>(*reader, rpc::FrameKind::kRequest);
  reader->machine.get_node().stop_clock(1s);
  write_file(kFilePath, "longer");
  EXPECT_EQ(run_task(reader->machine.get_session()->call(request)).value().attributes().size(), 6);
  release_frames();
}

TEST_F(DirectoryLeaseScenario, ReachableHolderSeesEachChangeWithoutDelayingIt) {
  for (const auto& change : list_changes()) {
    lease_file();
    const SimulatedTime start_time = simulator.get_time();
    change();
    EXPECT_LT(simulator.get_time() - start_time, DirectoryLeases::kDuration / 2);
    EXPECT_EQ(describe_path(kFilePath), describe_path(kFilePath, false));
  }
}

TEST_F(DirectoryLeaseScenario, OneRequestRenewsAListingUnlessAnEntryHasChanged) {
  write_file("directory/other", "data");
  lease_file();
  pb::ReadDirectory::Request request;
  request.mutable_location()->set_path("directory");
  ASSERT_THAT(run_task(reader->machine.get_session()->call(request)), is_ok());
  EXPECT_TRUE(is_cached("directory/other"));
  lease_file();
  EXPECT_TRUE(is_cached("directory/other"));
  simulator.run_for(1s);
  write_file("directory/other", "longer");
  lease_file();
  EXPECT_EQ(describe_path("directory/other"), describe_path("directory/other", false));
  fail_over();
  write_file("directory/other", "the longest");
  lease_file();
  EXPECT_EQ(describe_path("directory/other"), describe_path("directory/other", false));
}

TEST_F(DirectoryLeaseScenario, CheckpointRevokesNoLease) {
  for (const char* path : {"directory/old", "directory/older"}) {
    write_file(path, "header");
    pb::SetAttributes::Request request;
    request.set_size(DirectoryLeases::kMaxFileSize + 1);
    change_attributes(path, request);
  }
  lease_file();
  size_t revocation_count = 0;
  cluster.get_monitor().observe_requests<pb::RevokeView>(
      [&](const auto&, const auto&) { ++revocation_count; });
  describe_path("directory/old");
  describe_path("directory/older");
  describe_path("directory/new");
  write_file("directory/new", "header");
  describe_path("directory/new");
  write_file("directory/old", "overwritten");
  rename_entry("directory/new", "directory/old");
  remove_file("directory/older");
  EXPECT_EQ(revocation_count, 0);
}

TEST_F(DirectoryLeaseScenario, RepeatedOpenNeedsOnlyProbesUntilTheFileChanges) {
  lease_file();
  pb::Open::Request request = make_open_request("", false);
  request.mutable_location()->set_base_id(
      run_task(start_stat(kFilePath, true)).value().steps(2).file_id());
  const auto read_again = [&] {
    const FilePointer file = run_task(reader->machine.get_session()->open(request)).value();
    const std::string text = read_text(*file);
    EXPECT_THAT(run_task(file->close()), is_ok());
    return text;
  };
  EXPECT_EQ(read_again(), "data");
  const UncachedCallCounter counter(cluster.get_monitor());
  EXPECT_EQ(read_again(), "data");
  EXPECT_EQ(counter.get_count(), 0);
  write_file(kFilePath, "changed");
  EXPECT_EQ(read_again(), "changed");
  simulator.run_for(2s);
  EXPECT_EQ(get_status().layout_count(), 0);
}

}  // namespace
}  // namespace leasefs::simulation
