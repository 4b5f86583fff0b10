// No other handle extends a file before the handler of its SizePin has returned.
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

using PinState = client::SizePin::State;

// Stands for a mount, whose handler writes the last page back.
struct PinHolder {
  RecordedFile& file;
  Runtime& runtime;
  std::shared_ptr<const client::SizePin> pin;
  size_t recall_count = 0;
  bool has_stores = true;

  Task<> write_back(Duration timeout) {
    ++recall_count;
    if (!has_stores) co_return;
    co_await sleep_for(runtime, timeout / 2);
    std::vector<RecordedFile::Write> writes = {{0, "S"}};
    EXPECT_THAT(co_await file.write_pieces(std::move(writes)), is_ok());
    EXPECT_THAT(co_await file.flush_file(), is_ok());
  }
  Task<Status> pin_size() {
    CO_ASSIGN_OR_RETURN(
        pin, co_await file.get_file().pin_size(std::bind_front(&PinHolder::write_back, this)));
    co_return {};
  }
};

class SizePinScenario : public Scenario {
 protected:
  // Returns a client whose file has 4 bytes.
  Client& add_writer() {
    Client& client = add_client();
    EXPECT_THAT(run_task(client.write_text(0, "head")), is_ok());
    EXPECT_THAT(run_task(client.file->sync_file()), is_ok());
    return client;
  }
  PinHolder& pin_size(Client& client) {
    PinHolder& holder = holders_.emplace_back(*client.file, client.machine.get_node());
    EXPECT_THAT(run_task(holder.pin_size()), is_ok());
    return holder;
  }
  void expect_wait_for_handler(const PinHolder& holder, Task<Status> extension) {
    const size_t recall_count = holder.recall_count;
    auto result = start_task(std::move(extension));
    EXPECT_FALSE(result.is_ready());
    EXPECT_EQ(holder.pin->state, PinState::kRecalled);
    EXPECT_THAT(run_task(std::move(result), kLease / 2), is_ok());
    EXPECT_EQ(holder.pin->state, PinState::kReleased);
    EXPECT_EQ(holder.recall_count, recall_count + 1);
  }

 private:
  std::list<PinHolder> holders_;
};

TEST_F(SizePinScenario, OnlyWriterIsRecalledByAnotherOpenAndByATruncateWithoutHandle) {
  PinHolder& holder = pin_size(add_writer());
  Client& other = connect_client();
  expect_wait_for_handler(holder,
                          truncate_path({recorder, *other.machine.get_session()}, kPath, 6));
  ASSERT_THAT(run_task(holder.pin_size()), is_ok());
  EXPECT_EQ(holder.pin->size, 6);
  ASSERT_THAT(run_task(open_file(other)), is_ok());
  ASSERT_THAT(run_task(other.file->append_bytes('a', 1)), is_ok());
  EXPECT_EQ(holder.recall_count, 2);
}

TEST_F(SizePinScenario, EachKindOfExtensionWaitsForTheHandler) {
  Client& first = add_writer();
  Client& other = add_client();
  PinHolder& holder = pin_size(first);
  ASSERT_THAT(run_task(other.write_text(1, "E")), is_ok());
  EXPECT_EQ(holder.pin->state, PinState::kHeld);

  expect_wait_for_handler(holder, other.write_text(4, "w"));
  ASSERT_THAT(run_task(holder.pin_size()), is_ok());
  EXPECT_EQ(holder.pin->size, 5);  // The write was uncommitted.
  expect_wait_for_handler(holder, other.file->append_bytes('a', 1));
  // The append has taken the right to write the page, which the handler needs.
  ASSERT_THAT(run_task(holder.pin_size()), is_ok());
  expect_wait_for_handler(holder, other.file->append_bytes('b', 1));
  for (const bool grow_only : {false, true}) {
    ASSERT_THAT(run_task(holder.pin_size()), is_ok());
    expect_wait_for_handler(holder, other.file->truncate_file(holder.pin->size + 1, grow_only));
  }
  EXPECT_EQ(read_file(), std::string("SEadwab\0\0", 9));
}

TEST_F(SizePinScenario, OwnGrowthBehindTheRecallDoesNotBlockTheHandler) {
  Client& first = add_writer();
  Client& other = add_client();
  const PinHolder& holder = pin_size(first);
  auto append = start_task(other.file->append_bytes('a', 1));
  EXPECT_THAT(run_task(first.file->truncate_file(100, /*grow_only=*/true), kLease / 2), is_ok());
  EXPECT_THAT(run_task(std::move(append)), is_ok());
  EXPECT_EQ(holder.pin->state, PinState::kReleased);
}

TEST_F(SizePinScenario, SurvivesAFailover) {
  Client& first = add_writer();
  Client& other = add_client();
  const PinHolder& holder = pin_size(first);
  fail_over();
  simulator.run_for(2 * kLease);
  expect_wait_for_handler(holder, other.write_text(4, "w"));
}

TEST_F(SizePinScenario, SyncDetectsAPinThatWasRevokedDuringAPartition) {
  Client& first = add_writer();
  Client& other = add_client();
  PinHolder& holder = pin_size(first);
  holder.has_stores = false;  // The delayed recall then releases the pin at once.
  set_blocked_from_metadata_servers(first.machine, true);
  ASSERT_THAT(run_task(other.write_text(4, "w")), is_ok());
  set_blocked_from_metadata_servers(first.machine, false);
  ASSERT_THAT(run_task(first.file->sync_file()), is_ok());
  EXPECT_EQ(holder.pin->state, PinState::kLost);
}

}  // namespace
}  // namespace leasefs::simulation
