// Reads that overlap a truncate and a new write of the same size.
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

using RewriteTest = ClientTest;

TEST_F(RewriteTest, ReadOfTheTruncatedStripeIsRepeatedAlthoughTheSizeHasReturned) {
  const std::string bytes = generate_bytes(1000);
  store_bytes(0, bytes);
  const Handle reader = open_file(connect_session(), true);
  for (ScriptedDataServer& server : data_servers) server.reply_delays[pb::Read::ID] = 10ms;
  auto read = start_task(read_bytes(reader, 0, bytes.size()));
  ASSERT_TRUE(simulator.run_until([&] { return metadata.count_requests<pb::SyncRead>() > 0; }));
  const auto transactions = std::exchange(file.committed_transactions, {});
  file.view.set_size(0);
  file.view.set_change_count(file.view.change_count() + 1);
  metadata.advance_epoch(false);

  // The READ is fenced. With the new ticket it finds a hole, and that reply is slow.
  ASSERT_TRUE(simulator.run_until([&] { return reader->get_attributes().size() == 0; }));
  for (ScriptedDataServer& server : data_servers) server.reply_delays[pb::Read::ID] = 200ms;
  simulator.run_for(100ms);
  file.committed_transactions = transactions;
  file.view.set_size(bytes.size());
  file.view.set_change_count(file.view.change_count() + 1);
  ASSERT_THAT(run_task(reader->sync()), is_ok());
  EXPECT_TRUE(run_task(std::move(read)).value() == bytes);
}

}  // namespace
}  // namespace leasefs::client
