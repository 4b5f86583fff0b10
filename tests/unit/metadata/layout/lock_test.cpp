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

TEST_F(LockTest, NeedsOpenHandle) {
  waiter_.close_layout(waiter_layout_);
  EXPECT_EQ(get_error_code(waiter_.call<pb::SetLock>(make_request(pb::LOCK_TYPE_SHARED, 1))),
            ErrorCode::kBadHandle);
}

}  // namespace
}  // namespace leasefs::metadata
