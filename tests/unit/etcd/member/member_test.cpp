#include "etcd/member/member.h"

#include <gmock/gmock.h>

#include "etcd/member/wal.h"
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

  void expect_no_quorum() {
    for (LocalTime end = runtime.get_time() + 4s; runtime.get_time() < end;) {
      ASSERT_FALSE(run_once([&] { return store->read_entries(1, 0s); }));
      std::this_thread::sleep_for(100ms);
    }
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

// The parameter is true for a rollback of the block device, which keeps the inode of the mark.
struct OldDiskTest : MemberTest, testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(KeepsMark, OldDiskTest, testing::Bool());

// Member 1 lacks entry 1, and member 0 has forgotten it. Together they would lose it.
TEST_P(OldDiskTest, DoesNotVoteWithALaggingMember) {
  members[0].reset();
  fs::copy(get_node(0).get_data_path(), directory / "copy", fs::copy_options::recursive);
  start_member(0);
  wait_until_voting(0);
  members[1].reset();
  ASSERT_TRUE(append_entry(1, "first"));
  members[0].reset();
  members[2].reset();
  fs::remove_all(get_node(0).get_data_path());
  fs::rename(directory / "copy", get_node(0).get_data_path());
  if (GetParam()) ASSERT_TRUE(mark_directory_current(get_node(0).get_data_path()));

  start_member(0);
  start_member(1);
  expect_no_quorum();
  start_member(2);
  wait_until_voting(0);
  EXPECT_THAT(*read_entries(1), testing::ElementsAre("first"));
}

TEST_F(MemberTest, TwoMembersStartWithoutTheThirdOnlyAfterInitialization) {
  ASSERT_TRUE(append_entry(1, "first"));
  for (auto& member : members) member.reset();
  start_member(0);
  start_member(1);
  expect_no_quorum();
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(initialize_directory(get_node(index).get_data_path()));
  }
  EXPECT_THAT(*read_entries(1), testing::ElementsAre("first"));
}

TEST_F(MemberTest, AllMembersStartTogetherWithOneEmptyDisk) {
  ASSERT_TRUE(append_entry(1, "first"));
  for (auto& member : members) member.reset();
  fs::remove_all(get_node(2).get_data_path());
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  wait_until_voting(2);
  EXPECT_THAT(*read_entries(1), testing::ElementsAre("first"));
}

TEST_F(MemberTest, AllMembersStartTogetherWhenTheLongestLogHasADamagedDatabase) {
  ASSERT_TRUE(append_entry(1, "first"));
  wait_until_voting(2);  // Its name wins a tie.
  for (auto& member : members) member.reset();
  ASSERT_TRUE(system::overwrite_file(get_node(2).get_data_path() / "member/snap/db",
                                     std::string(64 * kKiB, 0)));
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  EXPECT_THAT(*read_entries(1), testing::ElementsAre("first"));
  wait_until_voting(2);
}

// Otherwise the others would start without the longest log.
TEST_F(MemberTest, KilledTrialRunDoesNotCountAsDamage) {
  for (auto& member : members) member.reset();
  fs::remove_all(get_node(0).get_data_path());
  fs::remove_all(get_node(1).get_data_path());
  for (size_t index = 0; index < kMemberCount; ++index) start_member(index);
  const std::string path = fmt::format("/proc/{0}/task/{0}/children", members[2]->get_pid());
  const LocalTime deadline = runtime.get_time() + 60s;
  std::string child_id;
  while ((child_id = system::read_file(path).value()).empty()) {
    ASSERT_LT(runtime.get_time(), deadline);
    std::this_thread::sleep_for(20ms);
  }
  kill(std::stoi(child_id), SIGKILL);
  while (!members[2]->has_exited()) {
    ASSERT_LT(runtime.get_time(), deadline);
    std::this_thread::sleep_for(20ms);
  }
}

TEST_F(MemberTest, InitializationEndsWithTheNextEntry) {
  for (const size_t index : {0, 1}) {
    ASSERT_TRUE(initialize_directory(get_node(index).get_data_path()));
  }
  ASSERT_TRUE(append_entry(1, "first"));
  for (const size_t index : {0, 1}) wait_until_voting(index);
  for (auto& member : members) member.reset();
  start_member(0);
  start_member(1);
  expect_no_quorum();
}

TEST_F(MemberTest, CopyOfADirectoryIsNotCurrent) {
  members[0].reset();
  fs::copy(get_node(0).get_data_path(), directory / "copy", fs::copy_options::recursive);
  EXPECT_TRUE(is_directory_current(get_node(0).get_data_path()));
  EXPECT_FALSE(is_directory_current(directory / "copy"));
}

TEST_F(MemberTest, LogPositionCountsEntriesAcrossFilesAndOmitsATornRecord) {
  const fs::path data = get_node(0).get_data_path();
  constexpr uint64_t kEntryCount = 70;  // Each file has 64 MB.
  const uint64_t first_index = read_log_summary(data).value().position.index();
  for (uint64_t index = 1; index <= kEntryCount; ++index) {
    ASSERT_TRUE(append_entry(index, std::string(1'000'000, 'x') + std::to_string(index)));
  }
  wait_until_voting(0);
  members[0].reset();
  const pb::LogPosition position = read_log_summary(data).value().position;
  EXPECT_GE(position.index(), first_index + kEntryCount);
  EXPECT_GT(position.term(), 1);

  for (const auto& file : fs::directory_iterator(data / "member" / "wal")) {
    std::string content = system::read_file(file).value();
    if (const size_t offset = content.rfind("xxxx70"); offset != std::string::npos) {
      content[offset] = 0;
      ASSERT_TRUE(system::overwrite_file(file, content));
    }
  }
  const uint64_t torn_index = read_log_summary(data).value().position.index();
  EXPECT_LT(torn_index, position.index());
  EXPECT_GE(torn_index, first_index + kEntryCount - 1);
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
