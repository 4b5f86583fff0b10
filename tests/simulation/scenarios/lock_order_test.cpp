// Lock replies that a client receives in another order than the server ran their requests.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class LockOrderScenario : public Scenario {
 protected:
  static Task<Status> set_byte_lock(Client& client, pb::LockType type, ByteRange range,
                                    bool wait = false) {
    pb::FileLock lock;
    lock.set_type(type);
    *lock.mutable_range() = encode_range(range);
    return client.file->get_file().set_lock(lock, wait, {});
  }
};

TEST_F(LockOrderScenario, ConnectionResetLeaksNoLock) {
  Client& owner = add_client();
  Client& competitor = add_client();
  ASSERT_THAT(run_task(set_byte_lock(competitor, pb::LOCK_TYPE_EXCLUSIVE, {0, 1})), is_ok());
  ASSERT_THAT(run_task(set_byte_lock(owner, pb::LOCK_TYPE_EXCLUSIVE, {1, 2})), is_ok());
  hold_frames<pb::SetLock>(owner, rpc::FrameKind::kReply);
  auto lock = start_task(set_byte_lock(owner, pb::LOCK_TYPE_EXCLUSIVE, {0, 1}, true), 100ms);
  auto unlock = start_task(set_byte_lock(owner, pb::LOCK_TYPE_UNLOCKED, kWholeFile), 100ms);
  ASSERT_THAT(run_task(set_byte_lock(competitor, pb::LOCK_TYPE_UNLOCKED, kWholeFile)), is_ok());
  simulator.run_for(100ms);
  stop_holding_frames();
  cluster.get_network().break_connections(owner.machine.get_node());
  ASSERT_THAT(run_task(std::move(lock)), is_ok());
  ASSERT_THAT(run_task(std::move(unlock)), is_ok());
  ASSERT_THAT(run_task(set_byte_lock(owner, pb::LOCK_TYPE_UNLOCKED, kWholeFile)), is_ok());
  EXPECT_THAT(run_task(set_byte_lock(competitor, pb::LOCK_TYPE_EXCLUSIVE, {0, 1})), is_ok());
}

}  // namespace
}  // namespace leasefs::simulation
