#include <rapidcheck.h>

#include "metadata/state/lock_table.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

TEST(LockTableTest, MatchesOneLockTypePerOwnerAndByte) {
  EXPECT_TRUE(rc::check([] {
    constexpr uint64_t kSize = 16;
    std::array<std::array<pb::LockType, kSize>, 2> expected{};
    LockTable table;
    for (int step = 0; step < 30; ++step) {
      const uint64_t offset = *rc::gen::inRange<uint64_t>(0, kSize);
      const Lock lock{.owner = *rc::gen::element<uint64_t>(0, 1),
                      .type = *rc::gen::element(pb::LOCK_TYPE_UNLOCKED, pb::LOCK_TYPE_SHARED,
                                                pb::LOCK_TYPE_EXCLUSIVE),
                      .range = {offset, *rc::gen::inRange(offset + 1, kSize + 1)}};
      table.set_lock(lock);
      std::fill(expected[lock.owner].begin() + offset,
                expected[lock.owner].begin() + lock.range.end, lock.type);
    }
    std::array<std::array<pb::LockType, kSize>, 2> actual{};
    for (const Lock& lock : table.get_locks()) {
      for (uint64_t offset = lock.range.offset; offset < lock.range.end; ++offset) {
        RC_ASSERT(std::exchange(actual[lock.owner][offset], lock.type) == pb::LOCK_TYPE_UNLOCKED);
      }
    }
    RC_ASSERT(actual == expected);
  }));
}

TEST(LockTableTest, FindsTheSameConflictsAsAScan) {
  EXPECT_TRUE(rc::check([] {
    const auto generate_position = [] {
      return *rc::gen::inRange<uint64_t>(0, 40) +
             *rc::gen::element<uint64_t>(0, 0, 0, kGiB - 20, kWholeFile.end - 39);
    };
    LockTable table;
    for (int step = 0; step < 60; ++step) {
      const auto [offset, end] = std::minmax({generate_position(), generate_position()});
      if (offset == end) continue;
      const Lock lock{.client_id = *rc::gen::element<ClientId>(1, 2),
                      .owner = *rc::gen::inRange<uint64_t>(0, 3),
                      .is_flock = *rc::gen::element(false, false, true),
                      .type = *rc::gen::element(pb::LOCK_TYPE_UNLOCKED, pb::LOCK_TYPE_SHARED,
                                                pb::LOCK_TYPE_EXCLUSIVE),
                      .range = {offset, end}};
      std::multiset<const Lock*> expected;
      for (const Lock& held : table.get_locks()) {
        if (held.range.overlaps(lock.range) && held.is_flock == lock.is_flock &&
            !held.has_same_owner(lock) && lock.type != pb::LOCK_TYPE_UNLOCKED &&
            (held.type == pb::LOCK_TYPE_EXCLUSIVE || lock.type == pb::LOCK_TYPE_EXCLUSIVE)) {
          expected.insert(&held);
        }
      }
      std::multiset<const Lock*> actual;
      table.visit_conflicts(lock, [&](const Lock& held) {
        actual.insert(&held);
        return true;
      });
      RC_ASSERT(actual == expected);
      table.set_lock(lock);
    }
  }));
}

// In quadratic time, it would take many minutes.
TEST(LockTableTest, HoldsASharedFlockOfEveryRank) {
  constexpr uint64_t kRankCount = 512'000;
  LockTable table;
  Lock lock{.is_flock = true, .type = pb::LOCK_TYPE_SHARED, .range = kWholeFile};
  for (lock.owner = 0; lock.owner < kRankCount; ++lock.owner) {
    lock.client_id = lock.owner / 128;
    ASSERT_EQ(table.find_conflict(lock), nullptr);
    ASSERT_FALSE(table.set_lock(lock));
    ASSERT_EQ(table.count_client_locks(lock.client_id), lock.owner % 128 + 1);
  }
  lock.type = pb::LOCK_TYPE_EXCLUSIVE;
  for (ClientId client_id = 0; client_id < kRankCount / 128; ++client_id) {
    ASSERT_NE(table.find_conflict(lock), nullptr);
    table.remove_client_locks(client_id);
  }
  EXPECT_TRUE(table.get_locks().empty());
}

class LockTest : public ClusterFixture {
 protected:
  pb::SetLock::Request make_request(pb::LockType type, uint64_t owner, bool wait = false) const {
    pb::SetLock::Request request;
    request.set_file_id(file_id_);
    *request.mutable_lock() = encode_lock({.owner = owner, .type = type, .range = {0, 10}});
    request.set_wait(wait);
    return request;
  }

  ScriptedClient& holder_ = add_client();
  ScriptedClient& waiter_ = add_client();
  FileId file_id_ = holder_.open_file("/file", pb::IOMODE_READ).file_id();
  pb::Layout waiter_layout_ = waiter_.open_file("/file", pb::IOMODE_READ);
};

TEST_F(LockTest, SurvivesFailoverAndEndsWithLease) {
  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_EXCLUSIVE, 1)));
  simulator_.run_for(5s);
  fail_over();
  fail_over();
  EXPECT_EQ(get_error_code(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1))),
            ErrorCode::kWouldBlock);
  pb::SetLock::Request flock = make_request(pb::LOCK_TYPE_EXCLUSIVE, 1);
  flock.mutable_lock()->set_is_flock(true);
  EXPECT_TRUE(waiter_.call<pb::SetLock>(flock));

  network_.set_isolated(holder_.node, true);
  simulator_.run_for(options_.lease + 1s);
  EXPECT_TRUE(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1)));
}

TEST_F(LockTest, WaiterKeepsItsPositionAcrossAttempts) {
  const auto start_attempt = [&](uint64_t owner) {
    return waiter_.start_call<pb::SetLock>(make_request(pb::LOCK_TYPE_EXCLUSIVE, owner, true));
  };
  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_EXCLUSIVE, 1)));
  auto first = start_attempt(1);
  simulator_.run_for(800ms);
  auto second = start_attempt(2);
  EXPECT_EQ(get_error_code(waiter_.finish_call(std::move(first))), ErrorCode::kWouldBlock);
  first = start_attempt(1);
  simulator_.run_for(10ms);

  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_UNLOCKED, 1)));
  EXPECT_TRUE(waiter_.finish_call(std::move(first)));
  EXPECT_FALSE(second.is_ready());
  get_value(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_UNLOCKED, 1)));
  EXPECT_LT(measure_time([&] { EXPECT_TRUE(waiter_.finish_call(std::move(second))); }), 10ms);
}

TEST_F(LockTest, ConflictWithClosingLockWaitsForItsRelease) {
  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_EXCLUSIVE, 1)));
  pb::SetLock::Request mark = make_request(pb::LOCK_TYPE_UNLOCKED, 1);
  mark.mutable_lock()->set_is_closing(true);
  get_value(holder_.call<pb::SetLock>(mark));
  fail_over();
  EXPECT_EQ(get_error_code(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1))),
            ErrorCode::kWouldBlock);

  pb::TestLock::Request query;
  query.set_file_id(file_id_);
  *query.mutable_lock() = make_request(pb::LOCK_TYPE_SHARED, 2).lock();
  auto test = waiter_.start_call<pb::TestLock>(query);
  auto attempt = waiter_.start_call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1));
  simulator_.run_for(300ms);
  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_UNLOCKED, 1)));
  EXPECT_FALSE(get_value(waiter_.finish_call(std::move(test))).has_conflict());
  EXPECT_TRUE(waiter_.finish_call(std::move(attempt)));
}

TEST_F(LockTest, WaitersBeyondTheRequestLimitBlockNoOtherRequest) {
  constexpr uint64_t kWaiterCount = 50;
  simulator_.set_size_limit("running_requests", 16);
  get_value(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_EXCLUSIVE, 1)));
  std::vector<Pending<pb::SetLock>> attempts;
  for (uint64_t owner = 0; owner < kWaiterCount; ++owner) {
    attempts.push_back(
        waiter_.start_call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, owner, true)));
    simulator_.run_for(2ms);
  }
  EXPECT_TRUE(holder_.stat_path("/file"));
  EXPECT_TRUE(holder_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_UNLOCKED, 1)));
  for (Pending<pb::SetLock>& attempt : attempts)
    EXPECT_TRUE(waiter_.finish_call(std::move(attempt)));
}

TEST_F(LockTest, NeedsOpenHandle) {
  waiter_.close_layout(waiter_layout_);
  EXPECT_EQ(get_error_code(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1))),
            ErrorCode::kBadHandle);
}

}  // namespace
}  // namespace leasefs::metadata
