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
    simulator_.run_for(20ms);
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

}  // namespace
}  // namespace leasefs::metadata
