// Which STAT requests are answered while journal records are not durable.
#include <sys/stat.h>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class PendingChangesTest : public ClusterFixture {
 protected:
  PendingChangesTest() {
    get_value(writer_.make_node("/directory", S_IFDIR | 0755));
    get_value(writer_.make_node("/link", S_IFLNK, "/directory"));
    write_file("/directory/file");
    write_file("/directory/unrelated");
    layout_ = writer_.open_file("/directory/file");
    simulator_.run_for(2s);
  }

  // Returns once the server has applied `request`, whose record cannot be stored.
  template <typename M>
  void start_change(typename M::Request request) {
    store_.set_available(false);
    const Pending<M> change = writer_.start_call<M>(request);
    simulator_.run_for(20ms);
    EXPECT_FALSE(change.is_ready());
  }
  bool is_stat_answered(std::string_view path) {
    pb::Stat::Request request;
    *request.mutable_location() = make_location(path);
    const Pending<pb::Stat> stat = reader_.start_call<pb::Stat>(request);
    pb::StatPath::Request path_request;
    *path_request.mutable_location() = request.location();
    const Pending<pb::StatPath> path_stat = reader_.start_call<pb::StatPath>(path_request);
    simulator_.run_for(20ms);
    EXPECT_EQ(path_stat.is_ready(), stat.is_ready()) << path;
    return stat.is_ready();
  }

  ScriptedClient& writer_ = add_user(0, {0});
  ScriptedClient& reader_ = add_user(1000, {100});
  pb::Layout layout_;
};

TEST_F(PendingChangesTest, NewEntryStaysHiddenInTheAttributesOfItsDirectory) {
  const pb::Attributes previous = get_value(reader_.stat_path("/directory"));
  for (const char* path : {"/directory/first", "/directory/second"}) {
    pb::MakeNode::Request request;
    *request.mutable_location() = make_location(path);
    request.set_mode(S_IFDIR | 0755);
    start_change<pb::MakeNode>(request);
    EXPECT_FALSE(is_stat_answered(path));
  }
  EXPECT_TRUE(is_stat_answered("/directory/missing"));
  ASSERT_TRUE(is_stat_answered("/directory"));
  EXPECT_EQ(get_value(reader_.stat_path("/directory")).DebugString(), previous.DebugString());

  store_.set_available(true);
  get_value(reader_.stat_path("/directory/second"));
  EXPECT_EQ(get_value(reader_.stat_path("/directory")).link_count(), previous.link_count() + 2);
}

TEST_F(PendingChangesTest, StatPathEndsWhereTheKernelMustTakeOver) {
  get_value(writer_.make_node("/private", S_IFDIR | 0700));
  const std::vector<std::tuple<std::string, int, bool>> cases = {
      {"directory/file", 3, false},    {"directory/missing/file", 2, true},
      {"directory/file/x", 3, false},  {"link/file", 2, false},
      {"directory/../link", 2, false}, {"private/missing", 2, false}};
  for (const auto& [path, step_count, is_missing] : cases) {
    pb::StatPath::Request request;
    *request.mutable_location() = make_location(path);
    const pb::StatPath::Reply reply = get_value(reader_.call<pb::StatPath>(request));
    EXPECT_EQ(reply.steps_size(), step_count) << path;
    EXPECT_EQ(reply.is_missing(), is_missing) << path;
  }
}

TEST_F(PendingChangesTest, RenameDelaysBothNamesAndThePathsThroughThem) {
  pb::Rename::Request request;
  *request.mutable_source() = make_location("/directory");
  *request.mutable_target() = make_location("/renamed");
  start_change<pb::Rename>(request);
  for (const char* path : {"/directory", "/directory/file", "/renamed/file", "/link/file"}) {
    EXPECT_FALSE(is_stat_answered(path)) << path;
  }
  EXPECT_TRUE(is_stat_answered("/"));
}

TEST_F(PendingChangesTest, ModeOfADirectoryDelaysThePathsThroughIt) {
  pb::SetAttributes::Request request;
  *request.mutable_location() = make_location("/directory");
  request.set_mode(0700);
  start_change<pb::SetAttributes>(request);
  EXPECT_FALSE(is_stat_answered("/directory/unrelated"));
  EXPECT_TRUE(is_stat_answered("/missing"));
}

TEST_F(PendingChangesTest, CommitDelaysOnlyItsFileUntilTheLeaderLeaseEnds) {
  start_change<pb::LayoutCommit>(make_commit_request(layout_, 1, kGiB));
  EXPECT_FALSE(is_stat_answered("/directory/file"));
  EXPECT_TRUE(is_stat_answered("/directory/unrelated"));
  simulator_.run_for(journal::JournalOptions().leader_lease);
  EXPECT_FALSE(is_stat_answered("/directory/unrelated"));
}

TEST_F(PendingChangesTest, SpaceIsGrantedWithoutTheJournalOnlyUnderTheLeaderLease) {
  pb::MakeNode::Request change;
  *change.mutable_location() = make_location("/new");
  change.set_mode(S_IFDIR | 0755);
  start_change<pb::MakeNode>(change);
  pb::GetSpace::Request request;
  request.set_layout_id(layout_.layout_id());
  for (const bool has_leader_lease : {true, false}) {
    request.set_sequence(request.sequence() + 1);
    Pending<pb::GetSpace> grant = writer_.start_call<pb::GetSpace>(request);
    simulator_.run_for(20ms);
    const bool is_granted = grant.is_ready() && writer_.finish_call<pb::GetSpace>(std::move(grant));
    EXPECT_EQ(is_granted, has_leader_lease);
    simulator_.run_for(1s);
  }
}

}  // namespace
}  // namespace leasefs::metadata
