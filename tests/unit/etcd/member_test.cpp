#include "etcd/member.h"

#include <gmock/gmock.h>

#include "unit/etcd/etcd_fixture.h"

namespace leasefs::etcd {
namespace {

namespace fs = std::filesystem;

class MemberTest : public EtcdFixture {
 protected:
  uint64_t get_member_id(size_t index) { return wait_until_voting(index).header().member_id(); }

  // A follower, so that stopping it leaves the leader's record of its progress in place.
  size_t find_follower() {
    api::GetStatus::Reply status = wait_until_voting(0);
    return status.leader_id() == status.header().member_id() ? 1 : 0;
  }

  // Stops the member, and leaves it with a copy of its disk from before entry 1.
  void roll_back_disk(size_t index) {
    fs::path data = get_node(index).get_data_path();
    members[index].reset();
    fs::copy(data, directory / "copy", fs::copy_options::recursive);
    start_member(index);
    wait_until_voting(index);
    ASSERT_TRUE(append_entry(1, "first"));
    wait_until_voting(index);
    members[index].reset();
    fs::remove_all(data);
    fs::rename(directory / "copy", data);
  }

  // The member must have a new identity, and its vote must count.
  void expect_rejoin(size_t index, uint64_t old_id) {
    start_member(index);
    EXPECT_NE(get_member_id(index), old_id);
    members[(index + 1) % kMemberCount].reset();
    EXPECT_TRUE(append_entry(2, "second"));
    EXPECT_THAT(*read_entries(1), testing::ElementsAre("first", "second"));
  }
};

TEST_F(MemberTest, IntactDiskKeepsItsIdentity) {
  uint64_t old_id = get_member_id(0);
  members[0].reset();
  ASSERT_TRUE(append_entry(1, "first"));
  start_member(0);
  EXPECT_EQ(get_member_id(0), old_id);
}

TEST_F(MemberTest, EmptyDiskRejoins) {
  uint64_t old_id = get_member_id(0);
  ASSERT_TRUE(append_entry(1, "first"));
  members[0].reset();
  fs::remove_all(get_node(0).get_data_path());
  expect_rejoin(0, old_id);
}

TEST_F(MemberTest, RestoredCopyRejoins) {
  uint64_t old_id = get_member_id(0);
  roll_back_disk(0);
  expect_rejoin(0, old_id);
}

// A rollback of the block device keeps the inode of the mark.
TEST_F(MemberTest, RollbackThatKeepsTheMarkRecovers) {
  size_t index = find_follower();
  roll_back_disk(index);
  ASSERT_TRUE(mark_directory_current(get_node(index).get_data_path()));
  start_member(index);
  wait_until_voting(index);
  members[(index + 1) % kMemberCount].reset();
  EXPECT_TRUE(append_entry(2, "second"));
}

// Member 1 lacks entry 1, and member 0 has forgotten it. Together they would lose it.
TEST_F(MemberTest, RestoredCopyDoesNotVoteWithALaggingMember) {
  members[0].reset();
  members[1].reset();
  fs::copy(get_node(0).get_data_path(), directory / "copy", fs::copy_options::recursive);
  start_member(0);
  ASSERT_TRUE(append_entry(1, "first"));
  members[0].reset();
  members[2].reset();
  fs::remove_all(get_node(0).get_data_path());
  fs::rename(directory / "copy", get_node(0).get_data_path());

  start_member(0);
  start_member(1);
  for (LocalTime end = runtime.get_time() + 4s; runtime.get_time() < end;) {
    ASSERT_FALSE(run_once([&] { return store->read_entries(1, 0s); }));
    std::this_thread::sleep_for(100ms);
  }
  start_member(2);
  wait_until_voting(0);
  EXPECT_THAT(*read_entries(1), testing::ElementsAre("first"));
}

TEST(MemberAddressTest, ParsesNamesAndAddresses) {
  EXPECT_EQ(parse_member_address(" a = host.example:1:2 ")->get_peer_url(),
            "https://host.example:2");
  EXPECT_EQ(parse_member_address("a=[::1]:1:2")->get_client_address(), "[::1]:1");
  for (const char* text :
       {"", "host:1:2", "a=host:1", "a=host:0:2", "a=host:1:65536", "a=x,y:1:2"}) {
    EXPECT_TRUE(has_error(parse_member_address(text), ErrorCode::kInvalidArgument)) << text;
  }
}

}  // namespace
}  // namespace leasefs::etcd
