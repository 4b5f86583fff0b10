// FINDENTRIES, PURGEFILES and the access times on which they rely.
#include <sys/stat.h>

#include "protocol/find.pb.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class FindTest : public ClusterFixture {
 protected:
  using Purge = pb::PurgeFiles;

  static pb::FileFilter make_age_filter(Duration min_age) {
    pb::FileFilter filter;
    filter.set_min_age_ns(min_age.count());
    filter.set_used_before_ns(INT64_MAX);
    filter.set_type(S_IFREG);
    return filter;
  }
  static pb::FileFilter make_name_filter(const std::string& pattern) {
    pb::FileFilter filter;
    filter.set_name_pattern(pattern);
    return filter;
  }
  void create_file(const std::string& path) { get_value(client_.make_node(path, S_IFREG | 0644)); }
  void create_directory(const std::string& path, uint32_t mode = 0755) {
    get_value(client_.make_node(path, S_IFDIR | mode));
  }
  pb::Layout open_for_reading(const std::string& path) {
    pb::Open::Request request = make_open_request(path, pb::IOMODE_READ);
    request.set_write(false);
    request.set_create(false);
    return get_value(client_.call<pb::Open>(request)).layout();
  }
  void read_file(const std::string& path) { client_.close_layout(open_for_reading(path)); }
  void step_wall_clocks(Duration step) {
    for (MetadataNode& server : metadata_nodes_) server.node.step_wall_clock(step);
  }
  void complete_failover() {
    fail_over();
    simulator_.run_for(20s);
  }
  int64_t get_access_time(const std::string& path) {
    return get_value(client_.stat_path(path)).access_time_ns();
  }

  // Calls `between_steps` after each page but the last.
  std::vector<std::string> find_paths(
      const pb::FileFilter& filter, const std::function<void()>& between_steps = [] {}) {
    std::vector<std::string> paths;
    pb::FindEntries::Request request;
    *request.mutable_filter() = filter;
    while (true) {
      const auto reply = get_value(caller_->call<pb::FindEntries>(request));
      for (const auto& entry : reply.entries()) paths.push_back(entry.path());
      for (const auto& entry : reply.skipped_directories()) paths.push_back("!" + entry.path());
      if (reply.cursor().empty()) return paths;
      *request.mutable_cursor() = reply.cursor();
      between_steps();
    }
  }
  Purge::Request make_purge_request(const std::string& path, const pb::FileFilter& filter) {
    Purge::Request request;
    *request.mutable_filter() = filter;
    Purge::Item& item = *request.add_items();
    item.set_path(path);
    item.set_file_id(get_value(client_.stat_path(path)).file_id());
    return request;
  }
  Purge::Outcome send_purge(Purge::Request request) {
    return get_value(caller_->call<Purge>(request)).outcomes(0);
  }
  Purge::Outcome purge_file(const std::string& path, const pb::FileFilter& filter) {
    return send_purge(make_purge_request(path, filter));
  }

  ScriptedClient& client_ = add_client();
  ScriptedClient* caller_ = operator_;
  const pb::FileFilter month_filter_ = make_age_filter(30 * 24h);
};

TEST_F(FindTest, FiltersByNameSizeOwnerAndType) {
  create_directory("d", 0777);
  write_file("d/large.tmp", 4096);
  get_value(add_user(7, {8}).make_node("d/owned", S_IFREG | 0644));
  get_value(client_.make_node("link", S_IFLNK, "d"));
  EXPECT_THAT(find_paths({}), ElementsAre("d", "d/large.tmp", "d/owned", "link"));
  EXPECT_THAT(find_paths(make_name_filter("*.tmp")), ElementsAre("d/large.tmp"));
  pb::FileFilter filter;
  filter.set_larger_than(4095);
  EXPECT_THAT(find_paths(filter), ElementsAre("d/large.tmp"));
  filter.set_larger_than(4096);
  EXPECT_THAT(find_paths(filter), IsEmpty());
  filter.Clear();
  filter.set_smaller_than(4096);
  EXPECT_THAT(find_paths(filter), ElementsAre("d/owned"));
  filter.Clear();
  filter.set_user_id(7);
  filter.set_group_id(8);
  EXPECT_THAT(find_paths(filter), ElementsAre("d/owned"));
  filter.set_group_id(7);
  EXPECT_THAT(find_paths(filter), IsEmpty());
  filter.Clear();
  filter.set_type(S_IFLNK);
  EXPECT_THAT(find_paths(filter), ElementsAre("link"));
}

TEST_F(FindTest, WalkContinuesAfterAFailoverAndAfterItsDirectoryHasMoved) {
  std::vector<std::string> expected{"a"};
  create_directory("a");
  for (int index = 0; index < 1200; ++index) {
    expected.push_back(fmt::format("a/{:0250}", index));
    get_value(client_.make_node(expected.back(), S_IFIFO | 0644));
  }
  create_file(expected.emplace_back("b"));
  int failover_count = 0;
  const auto count_failover = [&] {
    fail_over();
    ++failover_count;
  };
  EXPECT_EQ(find_paths({}, count_failover), expected);
  EXPECT_GT(failover_count, 0);

  const auto paths = find_paths({}, [&] {
    get_value(client_.rename_path("a", "0"));
    get_value(client_.make_node("a", S_IFLNK, "0"));
  });
  EXPECT_LT(paths.size(), expected.size());
  EXPECT_EQ(paths.back(), "b");
}

TEST_F(FindTest, CallerNeedsThePermissionsOfLsAndRm) {
  create_directory("private", 0700);
  create_directory("public");
  for (const char* path : {"private/x", "public/x", "x"}) create_file(path);
  const pb::FileFilter filter = make_name_filter("x");
  caller_ = &add_user(7, {7});
  EXPECT_THAT(find_paths(filter), ElementsAre("public/x", "x", "!private"));
  EXPECT_EQ(purge_file("private/x", filter), Purge::ABSENT);
  EXPECT_EQ(purge_file("public/x", filter), Purge::DENIED);
  EXPECT_EQ(purge_file("x", filter), Purge::DENIED);  // The root is sticky.
  pb::FindEntries::Request request;
  request.add_cursor("private");
  request.add_cursor("");
  *request.mutable_filter() = filter;
  EXPECT_EQ(get_value(caller_->call<pb::FindEntries>(request)).entries(0).path(), "public/x");
}

TEST_F(FindTest, ReadJournalsTheAccessTimeOncePerDay) {
  create_file("input");
  create_file("unused");
  create_file("updated");
  const pb::Attributes initial = get_value(client_.stat_path("input"));
  step_wall_clocks(23h);
  read_file("input");
  EXPECT_EQ(get_access_time("input"), initial.access_time_ns());
  step_wall_clocks(40 * 24h);
  read_file("input");
  client_.close_layout(client_.open_file("updated"));  // For reading and writing.
  const pb::Attributes updated = get_value(client_.stat_path("input"));
  EXPECT_GT(updated.access_time_ns(), initial.access_time_ns());
  EXPECT_EQ(updated.change_time_ns(), initial.change_time_ns());
  complete_failover();
  step_wall_clocks(2 * 24h);
  EXPECT_EQ(get_access_time("input"), updated.access_time_ns());
  EXPECT_THAT(find_paths(month_filter_), ElementsAre("unused"));
}

TEST_F(FindTest, OpenByStatPathIsDurableBeforeItsReply) {
  create_file("input");
  const int64_t initial_time_ns = get_access_time("input");
  step_wall_clocks(40 * 24h);
  pb::StatPath::Request request;
  *request.mutable_location() = make_location("input");
  request.set_opens_last_step(true);
  const auto reply = get_value(client_.call<pb::StatPath>(request));
  ASSERT_TRUE(reply.has_layout());
  EXPECT_GT(reply.steps(1).access_time_ns(), initial_time_ns);
  fail_over();
  EXPECT_EQ(get_access_time("input"), reply.steps(1).access_time_ns());
}

TEST_F(FindTest, FileThatStaysOpenKeepsItsAccessTimeCurrent) {
  create_file("input");
  open_for_reading("input");
  const int64_t initial_time_ns = get_access_time("input");
  step_wall_clocks(40 * 24h);
  simulator_.run_for(6min);
  EXPECT_GT(get_access_time("input"), initial_time_ns);
}

TEST_F(FindTest, UnjournaledReadCountsBeforeAndAfterAFailover) {
  create_file("input");
  create_file("unused");
  step_wall_clocks(10h);
  read_file("input");
  EXPECT_THAT(find_paths(make_age_filter(1h)), ElementsAre("unused"));
  complete_failover();
  EXPECT_EQ(purge_file("input", make_age_filter(1h)), Purge::UNCERTAIN);
  EXPECT_THAT(find_paths(make_age_filter(1h)), IsEmpty());
  EXPECT_THAT(find_paths(make_age_filter(5s)), ElementsAre("input", "unused"));
}

TEST_F(FindTest, ReadAfterALoweredAccessTimeCountsAfterAFailover) {
  create_file("input");
  const pb::Layout layout = open_for_reading("input");
  pb::SetAttributes::Request request;
  request.mutable_location()->set_path("input");
  request.set_access_time_ns(1);
  request.set_modify_time_ns(1);
  get_value(client_.call<pb::SetAttributes>(request));
  step_wall_clocks(30min);
  client_.close_layout(layout);
  complete_failover();
  EXPECT_EQ(purge_file("input", make_age_filter(10min)), Purge::UNCERTAIN);
}

// The first term without an access_time_start_ns sets it, as after an upgrade or a restore.
TEST_F(FindTest, FileFromBeforeTheFirstAccessTimeCountsAsReadAtThatTime) {
  step_wall_clocks(-100 * 24h);
  create_file("file");
  step_wall_clocks(129 * 24h);
  complete_failover();
  EXPECT_EQ(purge_file("file", month_filter_), Purge::UNCERTAIN);
  step_wall_clocks(2 * 24h);
  EXPECT_EQ(purge_file("file", month_filter_), Purge::REMOVED);
}

TEST_F(FindTest, EarlierCutoffOfTheCommandOverridesTheServerClock) {
  create_file("file");
  pb::FileFilter filter = month_filter_;
  filter.set_used_before_ns(get_access_time("file") - filter.min_age_ns());
  step_wall_clocks(40 * 24h);
  EXPECT_THAT(find_paths(filter), IsEmpty());
}

TEST_F(FindTest, PurgeRechecksEachFile) {
  for (const char* path : {"read", "replaced", "unused", "open", "written"}) create_file(path);
  open_for_reading("open");
  client_.open_file("written");
  step_wall_clocks(40 * 24h);
  const Purge::Request replaced_request = make_purge_request("replaced", month_filter_);
  EXPECT_THAT(find_paths(month_filter_), ElementsAre("read", "replaced", "unused"));
  read_file("read");
  get_value(client_.remove_path("replaced"));
  create_file("replaced");
  EXPECT_EQ(purge_file("read", month_filter_), Purge::CHANGED);
  EXPECT_EQ(send_purge(replaced_request), Purge::ABSENT);
  for (const char* path : {"open", "written"}) {
    EXPECT_EQ(purge_file(path, month_filter_), Purge::OPEN);
    EXPECT_EQ(purge_file(path, make_name_filter(path)), Purge::OPEN);
  }

  Purge::Request request = make_purge_request("unused", month_filter_);
  request.set_is_dry_run(true);
  EXPECT_EQ(send_purge(request), Purge::REMOVED);
  request.set_is_dry_run(false);
  *request.add_items() = Purge::Item(request.items(0));
  EXPECT_THAT(get_value(caller_->call<Purge>(request)).outcomes(),
              ElementsAre(Purge::REMOVED, Purge::ABSENT));
  EXPECT_THAT(find_paths({}), ElementsAre("open", "read", "replaced", "written"));
}

TEST_F(FindTest, PurgeWaitsForClientsAfterAFailover) {
  create_file("file");
  const Purge::Request request = make_purge_request("file", make_name_filter("file"));
  network_.set_isolated(add_client().node, true);
  fail_over();
  EXPECT_EQ(send_purge(request), Purge::AWAITS_CLIENTS);
  simulator_.run_for(60s);
  EXPECT_EQ(send_purge(request), Purge::REMOVED);
}

TEST_F(FindTest, PurgeRefusesAFilterForAllFilesAndAReplacedRoot) {
  create_file("file");
  for (const auto& filter : {make_age_filter(0s), make_age_filter(-1s), make_name_filter("**"),
                             make_name_filter(""), make_name_filter("a/b")}) {
    EXPECT_EQ(get_error_code(caller_->call<Purge>(make_purge_request("file", filter))),
              ErrorCode::kInvalidArgument);
  }
  Purge::Request request = make_purge_request("file", make_name_filter("file"));
  request.set_root_id(request.items(0).file_id());
  EXPECT_EQ(get_error_code(caller_->call<Purge>(request)), ErrorCode::kNotFound);
  EXPECT_THAT(find_paths({}), ElementsAre("file"));
}

}  // namespace
}  // namespace leasefs::metadata
