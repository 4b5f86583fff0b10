// What a client that caches names sees of other clients' changes, and whom it can delay.
#include "metadata/namespace/directory_leases.h"
#include "protocol/access_times.h"
#include "protocol/find.pb.h"
#include "simulation/scenarios/reader_fixture.h"
#include "simulation/scenarios/uncached_call_counter.h"

namespace leasefs::simulation {
namespace {

using metadata::CacheLeases;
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
  // A lookup may also start to prefetch a listing, for which it does not wait.
  bool is_cached(const std::string& path) {
    const auto count = std::make_shared<size_t>();
    cluster.get_monitor().observe_requests<pb::StatPath>(
        [count](const auto&, const auto&) { ++*count; });
    describe_path(path);
    return *count == 0;
  }
  void lease_file() {
    simulator.run_for(2 * DirectoryLeases::kMinUnchangedDuration);
    describe_path(kFilePath);
    ASSERT_TRUE(is_cached(kFilePath));
  }
  std::string list_directory(const std::string& path, bool needs_lease = true) {
    pb::ReadDirectory::Request request;
    request.mutable_location()->set_base_id(
        run_task(start_stat(path, needs_lease)).value().steps().rbegin()->file_id());
    request.set_needs_lease(needs_lease);
    const auto reply = run_task(reader->machine.get_session()->call(request)).value();
    std::string text;
    for (const pb::DirectoryEntry& entry : reply.entries()) text += entry.name() + " ";
    return text;
  }
  void lease_listing() {
    lease_file();
    list_directory("directory");
    ASSERT_TRUE(is_cached("directory/absent"));
  }
  void make_directory(const std::string& path) {
    pb::MakeNode::Request request;
    request.mutable_location()->set_path(path);
    request.set_mode(S_IFDIR | 0755);
    ASSERT_THAT(run_task(writer->call(request)), is_ok());
  }
  FilePointer open_by_id() {
    pb::Open::Request request;
    request.set_read(true);
    request.mutable_location()->set_base_id(
        run_task(start_stat(kFilePath, true)).value().steps(2).file_id());
    return run_task(reader->machine.get_session()->open(request)).value();
  }
  // Returns a handle that has no layout.
  FilePointer open_deferred() {
    for (int count = 0; count < 2; ++count) {
      lease_file();
      const FilePointer file = open_by_id();
      EXPECT_EQ(read_text(*file), "data");
      EXPECT_THAT(run_task(file->close()), is_ok());
    }
    simulator.run_for(1500ms);  // The closed handle ends.
    FilePointer file = open_by_id();
    EXPECT_EQ(get_status().layout_count(), 0);
    return file;
  }
  // Repeats the request while the leases are being revoked.
  pb::PurgeFiles::Outcome purge_file(Duration min_age) {
    pb::PurgeFiles::Request request;
    request.mutable_filter()->set_name_pattern("file");
    request.mutable_filter()->set_min_age_ns(min_age.count());
    request.mutable_filter()->set_used_before_ns(INT64_MAX);
    pb::PurgeFiles::Item& item = *request.add_items();
    item.set_path(kFilePath);
    item.set_file_id(run_task(start_stat(kFilePath, false)).value().steps(2).file_id());
    while (true) {
      const auto reply = run_task(cluster.call_as_operator<pb::PurgeFiles>(request)).value();
      if (reply.outcomes(0) != pb::PurgeFiles::RETRY) return reply.outcomes(0);
      simulator.run_for(20ms);
    }
  }
  // Returns the count of the callbacks from now on.
  std::shared_ptr<size_t> count_revocations() {
    auto count = std::make_shared<size_t>();
    cluster.get_monitor().observe_requests<pb::RevokeCache>(
        [count](const auto&, const auto&) { ++*count; });
    return count;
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
    hold_frames<pb::RevokeCache>(*reader, rpc::FrameKind::kRequest);
    const SimulatedTime start_time = simulator.get_time();
    change();
    EXPECT_LT(simulator.get_time() - start_time, CacheLeases::kDuration + 300ms);
    const std::string current = describe_path(kFilePath);
    EXPECT_NE(current, previous);
    EXPECT_EQ(current, describe_path(kFilePath, false));
    release_frames();
  }
}

// Random faults rarely block a callback while its holder continues to use the cache.
TEST_F(DirectoryLeaseScenario, HolderWithoutCallbacksSeesRandomChanges) {
  ClientMachine& changer = connect_client().machine;
  ClientMachine& holder = reader->machine;
  Random random(1);
  bool is_stopping = false;
  TreeWorkload trees(random, cluster.get_report(), is_stopping,
                     [](const Node&, const Status& status) { EXPECT_THAT(status, is_ok()); });
  hold_frames<pb::RevokeCache>(*reader, rpc::FrameKind::kRequest);
  TaskScope scope;
  scope.spawn(trees.run_changes(changer.get_node(), *changer.get_session()));
  scope.spawn(trees.run_lookups(holder.get_node(), *holder.get_session()));
  simulator.run_for(120s);
  is_stopping = true;
  EXPECT_TRUE(simulator.run_until([&] { return scope.get_task_count() == 0; }, 60s));
  release_frames();
}

TEST_F(DirectoryLeaseScenario, HolderSeesEachChangeFromDuringItsClockStop) {
  for (const auto& change : list_changes()) {
    lease_file();
    hold_frames<pb::RevokeCache>(*reader, rpc::FrameKind::kRequest);
    reader->machine.get_node().stop_clock(2 * CacheLeases::kDuration);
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
  hold_frames<pb::RevokeCache>(*reader, rpc::FrameKind::kRequest);
  reader->machine.get_node().stop_clock(2 * CacheLeases::kDuration);
  write_file(kFilePath, "longer");
  EXPECT_EQ(run_task(reader->machine.get_session()->call(request)).value().attributes().size(), 6);
  release_frames();
}

TEST_F(DirectoryLeaseScenario, ReachableHolderSeesEachChangeWithoutDelayingIt) {
  for (const auto& change : list_changes()) {
    lease_file();
    const SimulatedTime start_time = simulator.get_time();
    change();
    EXPECT_LT(simulator.get_time() - start_time, 50ms);
    EXPECT_EQ(describe_path(kFilePath), describe_path(kFilePath, false));
  }
}

TEST_F(DirectoryLeaseScenario, OneRequestRenewsAListingUnlessAnEntryHasChanged) {
  write_file("directory/other", "data");
  lease_file();
  list_directory("directory");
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
  cluster.get_monitor().observe_requests<pb::RevokeCache>(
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

TEST_F(DirectoryLeaseScenario, UnreachableHolderOfAListingSeesEachNewAndRemovedName) {
  const std::vector<std::function<void()>> changes = {
      [this] { write_file("directory/new", "data"); },
      [this] { rename_entry("directory/new", "outside"); },
      [this] { rename_entry("outside", "directory/new"); },
      [this] { remove_file("directory/new"); },
      [this] {
        pb::Link::Request request;
        write_file("outside", "data");
        request.mutable_source()->set_path("outside");
        request.mutable_target()->set_path("directory/link");
        ASSERT_THAT(run_task(writer->call(request)), is_ok());
      },
      [this] { make_directory("directory/new"); }};
  for (const auto& change : changes) {
    lease_listing();
    const std::string previous = list_directory("directory");
    hold_frames<pb::RevokeCache>(*reader, rpc::FrameKind::kRequest);
    change();
    EXPECT_EQ(describe_path("directory/new"), describe_path("directory/new", false));
    const std::string current = list_directory("directory");
    EXPECT_NE(current, previous);
    EXPECT_EQ(current, list_directory("directory", false));
    release_frames();
  }
}

TEST_F(DirectoryLeaseScenario, IdleHolderGetsNoCallbackAndSeesTheChange) {
  lease_listing();
  simulator.run_for(2 * CacheLeases::kDuration);
  const auto revocation_count = count_revocations();
  write_file("directory/new", "data");
  EXPECT_EQ(*revocation_count, 0);
  EXPECT_TRUE(is_cached(kFilePath));
  EXPECT_EQ(list_directory("directory"), "file new ");
}

TEST_F(DirectoryLeaseScenario, IdleHolderSeesMoreChangesThanTheServerRemembers) {
  std::vector<std::string> paths;
  while (paths.size() <= CacheLeases::kMaxRevocationCount + 1) {
    const std::string directory = std::to_string(paths.size());
    make_directory(directory);
    write_file(paths.emplace_back(directory + "/file"), "data");
  }
  lease_file();
  for (const std::string& path : paths) describe_path(path);
  simulator.run_for(2 * CacheLeases::kDuration);
  for (const std::string& path : paths) remove_file(path);
  for (const std::string& path : paths) EXPECT_EQ(describe_path(path), describe_path(path, false));
}

TEST_F(DirectoryLeaseScenario, ReplyThatARevocationHasOvertakenIsNotCached) {
  write_file("directory/other", "data");
  lease_file();
  hold_frames<pb::StatPath>(*reader, rpc::FrameKind::kReply);
  TaskScope scope;
  scope.spawn([](Task<Result<pb::StatPath::Reply>> lookup) -> Task<> {
    std::ignore = co_await lookup;
  }(start_stat("directory/other", true)));
  simulator.run_for(50ms);
  remove_file("directory/other");
  release_frames();
  simulator.run_for(50ms);
  EXPECT_EQ(describe_path("directory/other"), describe_path("directory/other", false));
}

TEST_F(DirectoryLeaseScenario, ListedDirectoryOfCheckpointsRevokesNoLease) {
  write_file("directory/old", "header");
  pb::SetAttributes::Request request;
  request.set_size(DirectoryLeases::kMinCheckpointSize);
  change_attributes("directory/old", request);
  make_directory("empty");
  lease_file();
  const auto revocation_count = count_revocations();
  list_directory("directory");
  list_directory("empty");
  write_file("directory/new", "header");
  write_file("empty/new", "header");
  rename_entry("directory/new", "directory/old");
  EXPECT_EQ(*revocation_count, 0);
}

TEST_F(DirectoryLeaseScenario, WalkOfATreeFetchesSeveralDirectoriesPerRequest) {
  constexpr size_t kDirectoryCount = 40;
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    make_directory(fmt::format("directory/{}", index));
    write_file(fmt::format("directory/{}/file", index), "data");
  }
  lease_file();
  const UncachedCallCounter counter(cluster.get_monitor());
  list_directory("");
  list_directory("directory");
  for (size_t index = 0; index < kDirectoryCount; ++index) {
    EXPECT_EQ(list_directory(fmt::format("directory/{}", index)), "file ");
    describe_path(fmt::format("directory/{}/file", index));
  }
  EXPECT_LE(counter.get_count(), 4);
}

TEST_F(DirectoryLeaseScenario, DeferredOpenNeedsNoRequestAndSeesALaterWrite) {
  const FilePointer file = open_deferred();
  const UncachedCallCounter counter(cluster.get_monitor());
  EXPECT_EQ(read_text(*file), "data");
  EXPECT_EQ(counter.get_count(), 0);
  write_file(kFilePath, "changed");
  EXPECT_EQ(read_text(*file), "changed");
}

TEST_F(DirectoryLeaseScenario, DeferredOpenOutlivesTheRemovalOfItsFile) {
  const FilePointer file = open_deferred();
  remove_file(kFilePath);
  simulator.run_for(20s);
  EXPECT_EQ(read_text(*file), "data");
}

TEST_F(DirectoryLeaseScenario, DeferredOpenOfAnIdleClientGetsItsLayoutBeforeARemoval) {
  const FilePointer file = open_deferred();
  simulator.run_for(CacheLeases::kDuration + 100ms);
  ASSERT_EQ(get_status().layout_count(), 0);
  remove_file(kFilePath);
  EXPECT_EQ(get_status().layout_count(), 1);
}

TEST_F(DirectoryLeaseScenario, DeferredOpenOfAnUnreachableClientKeepsItsFileUntilItsClose) {
  for (const bool has_failover : {false, true}) {
    write_file(kFilePath, "data");
    const uint64_t inode_count = get_status().inode_count();
    const FilePointer file = open_deferred();
    set_blocked_from_metadata_servers(reader->machine, true);
    write_file(kFilePath, "changed");
    remove_file(kFilePath);
    if (has_failover) fail_over();
    simulator.run_for(2s);
    set_blocked_from_metadata_servers(reader->machine, false);
    simulator.run_for(20s);
    EXPECT_EQ(read_text(*file), "changed");
    EXPECT_THAT(run_task(file->close()), is_ok());
    simulator.run_for(5s);
    EXPECT_EQ(get_status().inode_count(), inode_count - 1);
  }
}

TEST_F(DirectoryLeaseScenario, ReclaimedLayoutStaysUntilTheDeferredOpenHasItsOwn) {
  // The deferral waits for this reply, and completes no open meanwhile.
  const FilePointer file = open_deferred();
  set_blocked_from_metadata_servers(reader->machine, true);
  fail_over();
  remove_file(kFilePath);
  hold_frames<pb::DeferOpens>(*reader, rpc::FrameKind::kRequest);
  set_blocked_from_metadata_servers(reader->machine, false);
  simulator.run_for(kLease);
  release_frames();
  simulator.run_for(20s);
  EXPECT_EQ(read_text(*file), "data");
}

TEST_F(DirectoryLeaseScenario, FullQuotaKeepsTheFileOfADeferredOpen) {
  pb::SetQuota::Request quota;
  quota.mutable_subject()->set_kind(pb::QUOTA_KIND_DIRECTORY);
  quota.set_max_file_count(get_status().inode_count() - 1);
  const FilePointer file = open_deferred();
  ASSERT_THAT(run_task(cluster.call_as_operator<pb::SetQuota>(quota)), is_ok());
  set_blocked_from_metadata_servers(reader->machine, true);
  remove_file(kFilePath);
  const auto create_file = [](client::Session& session) -> Task<Status> {
    CO_ASSIGN_OR_RETURN(const auto output, co_await session.open(make_open_request("new", true)));
    co_return co_await output->close();
  };
  Future<Status> creation = start_task(create_file(*writer), 2s);
  set_blocked_from_metadata_servers(reader->machine, false);
  EXPECT_THAT(run_task(std::move(creation)), fails_with(ErrorCode::kQuotaExceeded));
  EXPECT_EQ(read_text(*file), "data");
}

TEST_F(DirectoryLeaseScenario, PurgeKeepsAFileWithADeferredOpen) {
  const FilePointer file = open_deferred();
  EXPECT_EQ(purge_file(0s), pb::PurgeFiles::OPEN);
}

TEST_F(DirectoryLeaseScenario, PurgeWaitsForTheDeferredOpensOfAnUnreachableClient) {
  const FilePointer file = open_deferred();
  set_blocked_from_metadata_servers(reader->machine, true);
  EXPECT_EQ(purge_file(0s), pb::PurgeFiles::AWAITS_CLIENTS);
  set_blocked_from_metadata_servers(reader->machine, false);
  simulator.run_for(20s);
  EXPECT_EQ(purge_file(0s), pb::PurgeFiles::OPEN);
}

TEST_F(DirectoryLeaseScenario, PurgeKeepsAFileThatIsReadOnlyThroughDeferredOpens) {
  const FilePointer first_file = open_deferred();
  ASSERT_THAT(run_task(first_file->close()), is_ok());
  const auto open_count = std::make_shared<size_t>();
  cluster.get_monitor().observe_requests<pb::Open>(
      [open_count](const auto&, const auto&) { ++*open_count; });
  const auto read_repeatedly = [&](Duration duration) {
    for (Duration elapsed = 0s; elapsed < duration; elapsed += 1500ms) {
      simulator.run_for(1500ms);
      const FilePointer file = open_by_id();
      ASSERT_EQ(read_text(*file), "data");
      ASSERT_THAT(run_task(file->close()), is_ok());
    }
  };
  read_repeatedly(30s);
  EXPECT_EQ(*open_count, 0);
  EXPECT_EQ(purge_file(10s), pb::PurgeFiles::UNCERTAIN);
  read_repeatedly(kMaxUnreportedOpenPeriod);
  EXPECT_GT(*open_count, 0);
  simulator.run_for(20s);
  EXPECT_EQ(purge_file(10s), pb::PurgeFiles::REMOVED);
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
