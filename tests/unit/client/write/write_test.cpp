// Batching, memory bounds, flow control and ordering of writes, without faults.
#include "protocol/flow_control.h"
#include "protocol/packed_counts.h"
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

using WriteTest = ClientTest;

TEST_F(WriteTest, RandomOverlappingWritesMatchAByteArray) {
  for (const bool is_only_writer : {false, true}) {
    metadata.grants_only_writer = is_only_writer;
    std::string expected = load_contents();
    const Handle handle = open_file(connect_session({.write_buffer_bytes = kMiB}), true);
    uint64_t offset = 0;
    for (int call = 0; call < 400; ++call) {
      std::deque<std::string> buffers;
      std::vector<WritePiece> pieces;
      for (uint64_t count = 1 + metadata.node.generate_random() % 4; count > 0; --count) {
        if (metadata.node.generate_random() % 3 == 0)
          offset = metadata.node.generate_random() % kMiB;
        const size_t max_length = size_t{1} << metadata.node.generate_random() % 18;
        buffers.push_back(generate_bytes(1 + metadata.node.generate_random() % max_length));
        pieces.push_back({offset, buffers.back()});
        expected.resize(std::max(expected.size(), offset + buffers.back().size()));
        expected.replace(offset, buffers.back().size(), buffers.back());
        offset += buffers.back().size();
      }
      ASSERT_THAT(run_task(handle->write(pieces)), is_ok());
      if (call % 97 == 0) ASSERT_THAT(run_task(handle->sync()), is_ok());
    }
    EXPECT_EQ(handle->get_attributes().size(), expected.size());
    ASSERT_THAT(run_task(handle->close()), is_ok());
    EXPECT_TRUE(load_contents() == expected);
  }
}

TEST_F(WriteTest, CloseCommitsInOneRequest) {
  store_bytes(10, "data");
  const auto commits = metadata.get_requests<pb::LayoutCommit>();
  ASSERT_EQ(commits.size(), 1);
  EXPECT_TRUE(commits[0].close());
  EXPECT_EQ(commits[0].end_offset(), 14);
  EXPECT_THAT(unpack_counts(commits[0].batch_counts(), kStripeCount).value(),
              testing::ElementsAre(testing::Field(&IndexedCount::index, 0)));
  EXPECT_EQ(count_data_requests<pb::Confirm>(), 0);
  EXPECT_TRUE(metadata.get_requests<pb::LayoutGet>().empty());
}

TEST_F(WriteTest, CloseSendsTheBatchesOfOtherHandlesWithoutCommittingThem) {
  Session& session = connect_session();
  const Handle first = open_file(session, true);
  const Handle second = open_file(session, true);
  ASSERT_THAT(run_task(write_bytes(first, 0, "first")), is_ok());
  ASSERT_THAT(run_task(write_bytes(second, 5, "second")), is_ok());
  ASSERT_THAT(run_task(first->close()), is_ok());
  EXPECT_EQ(get_server(1).batches.size(), 2);
  EXPECT_EQ(load_contents(), "first");
}

TEST_F(WriteTest, SmallWritesShareABatchThatIsSentWithoutACommit) {
  metadata.grants_only_writer = true;
  const Handle handle = open_file(connect_session(), true);
  for (uint64_t offset = 0; offset < 1000; offset += 10) {
    auto write = start_task(write_bytes(handle, offset, "0123456789"));
    EXPECT_TRUE(write.is_ready()) << "the only writer's small write suspended";
  }
  simulator.run_for(1s);
  ASSERT_EQ(get_server(1).batches.size(), 1);
  EXPECT_EQ(get_server(1).batches.begin()->second.extents.size(), 1);
  EXPECT_EQ(metadata.count_requests<pb::LayoutCommit>(), 0);
}

TEST_F(WriteTest, TinyPartialBatchesUseLessThanABlockOfTheWriteBuffer) {
  constexpr uint64_t kBufferBytes = 64 * kKiB;
  Session& session = connect_session({.write_buffer_bytes = kBufferBytes});
  for (uint64_t index = 0; index < kBufferBytes / kBlockSize / kStripeCount; ++index) {
    const Handle handle = open_file(session, true);
    for (uint64_t stripe = 0; stripe < kStripeCount; ++stripe) {
      ASSERT_THAT(run_task(write_bytes(handle, stripe * kStripeUnit + index, "x")), is_ok());
    }
  }
  simulator.run_for(10ms);
  EXPECT_EQ(count_data_requests<pb::Write>(), 0);
}

TEST_F(WriteTest, WriteLargerThanTheBufferWaitsAndKeepsOneStampAndTransaction) {
  const Handle handle = open_file(connect_session({.write_buffer_bytes = kMiB}), true);
  // The reply to this write lets the client send to the paused server without a reservation.
  ASSERT_THAT(run_task(write_bytes(handle, 0, "first")), is_ok());
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  for (const ServerId id : {1, 2}) get_server(id).batches.clear();
  size_t sent_bytes = 0;
  network.add_send_observer([&](const simulation::FrameEvent& event) {
    if (&event.destination == &get_server(1).node)
      sent_bytes += get_total_size(event.frame.payload);
  });
  get_server(1).node.set_paused(true);
  const std::string bytes = generate_bytes(8 * kMiB);
  auto write = start_task(write_bytes(handle, 0, bytes));
  simulator.run_for(500ms);
  auto sync = start_task(handle->sync());
  simulator.run_for(500ms);
  EXPECT_FALSE(write.is_ready());
  EXPECT_GT(sent_bytes, 0);
  EXPECT_LE(sent_bytes, kMiB + kStripeUnit);

  get_server(1).node.set_paused(false);
  ASSERT_THAT(run_task(std::move(write)), is_ok());
  ASSERT_THAT(run_task(std::move(sync)), is_ok());
  std::set<ClusterTime> stamps;
  for (const auto& [key, batch] : get_server(1).batches) {
    for (const Extent& extent : batch.extents) stamps.insert(extent.stamp);
  }
  EXPECT_EQ(stamps.size(), 1);
  EXPECT_EQ(metadata.count_requests<pb::LayoutCommit>(), 2);
  EXPECT_TRUE(load_contents() == bytes);
}

TEST_F(WriteTest, SlowServerGetsOnlyTheUnreservedBytesAndDelaysNoOther) {
  for (ScriptedDataServer& server : data_servers) server.unreserved_bytes = kMiB;
  const Handle handle = open_file(connect_session(), true);
  ASSERT_THAT(run_task(write_bytes(handle, 0, "first")), is_ok());
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  // The observer outlives this function, and the handle's destructor sends frames.
  const auto sent_bytes = std::make_shared<size_t>();
  network.add_send_observer([this, sent_bytes](const simulation::FrameEvent& event) {
    if (&event.destination == &get_server(1).node) {
      *sent_bytes += get_total_size(event.frame.payload);
    }
  });
  get_server(1).node.set_paused(true);
  std::ignore = start_task(write_bytes(handle, 0, generate_bytes(16 * kMiB)));
  simulator.run_for(500ms);
  EXPECT_EQ(*sent_bytes, kMiB);
  EXPECT_EQ(get_server(3).batches.size(), 8);
}

TEST_F(WriteTest, SlowServerThatDemandsReservationsGetsNoBatchAndDelaysNoOther) {
  for (ScriptedDataServer& server : data_servers) server.unreserved_bytes = 0;
  const Handle handle = open_file(connect_session(), true);
  ASSERT_THAT(run_task(write_bytes(handle, 0, "first")), is_ok());
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  const auto sent_methods = std::make_shared<std::multiset<int>>();
  network.add_send_observer([this, sent_methods](const simulation::FrameEvent& event) {
    if (&event.destination == &get_server(1).node) sent_methods->insert(event.frame.method);
  });
  get_server(1).node.set_paused(true);
  std::ignore = start_task(write_bytes(handle, 0, generate_bytes(16 * kMiB)));
  simulator.run_for(500ms);
  EXPECT_GT(sent_methods->count(pb::Reserve::ID), 0);
  EXPECT_EQ(sent_methods->count(pb::Write::ID), 0);
  EXPECT_EQ(get_server(3).batches.size(), 8);
}

TEST_F(WriteTest, SmallReadAfterACommitOpensNoFurtherConnection) {
  const Handle handle = open_file(connect_session(), true);
  const auto connection_ids = std::make_shared<std::set<uint64_t>>();
  network.add_send_observer([connection_ids](const simulation::FrameEvent& event) {
    if (event.frame.method == pb::Write::ID || event.frame.method == pb::Read::ID) {
      connection_ids->insert(event.connection_id);
    }
  });
  ASSERT_THAT(run_task(write_bytes(handle, 0, "data")), is_ok());
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  const size_t write_connection_count = connection_ids->size();
  EXPECT_EQ(run_task(read_bytes(handle, 0, 4)).value(), "data");
  EXPECT_EQ(count_data_requests<pb::Read>(), 1);
  EXPECT_EQ(connection_ids->size(), write_connection_count);
}

TEST_F(WriteTest, SmallCommitNeedsNoReservation) {
  store_bytes(0, generate_bytes(kSharedUnreservedBytes / 2));
  EXPECT_EQ(count_data_requests<pb::Reserve>(), 0);
}

TEST_F(WriteTest, SmallBatchesShareOneReservationAtABusyServer) {
  for (ScriptedDataServer& server : data_servers) server.unreserved_bytes = 0;
  const Handle handle = open_file(connect_session(), true);
  ASSERT_THAT(run_task(write_bytes(handle, 0, "first")), is_ok());
  ASSERT_THAT(run_task(handle->sync()), is_ok());
  for (uint64_t stripe = 0; stripe < kStripeCount; ++stripe) {
    ASSERT_THAT(run_task(write_bytes(handle, stripe * kStripeUnit, "x")), is_ok());
  }
  ASSERT_THAT(run_task(handle->close()), is_ok());
  const auto reservations = get_server(1).get_requests<pb::Reserve>();
  ASSERT_EQ(reservations.size(), 1);
  EXPECT_EQ(reservations[0].byte_count(), 2 * kMinBatchCost);
  EXPECT_EQ(get_server(1).get_requests<pb::Write>().back().reservation_id(),
            reservations[0].reservation_id());
}

TEST_F(WriteTest, RecallExpeditesTheReservationsThatWait) {
  const Handle handle = open_file(connect_session(), true);
  get_server(1).reply_delays[pb::Reserve::ID] = 5s;
  ASSERT_THAT(run_task(write_bytes(handle, 0, generate_bytes(kStripeUnit))), is_ok());
  simulator.run_for(1s);
  auto recall = metadata.send_recall(handle.layout_id, kWholeFile);
  simulator.run_for(100ms);
  const auto requests = get_server(1).get_requests<pb::Reserve>();
  ASSERT_EQ(requests.size(), 2);
  EXPECT_FALSE(requests[0].is_urgent());
  EXPECT_TRUE(requests[1].is_urgent());
  EXPECT_EQ(requests[1].reservation_id(), requests[0].reservation_id());
}

TEST_F(WriteTest, RecallExpeditesNoReservationOfAnotherLayout) {
  Session& session = connect_session();
  const Handle recalled = open_file(session, true);
  const Handle other = open_file(session, true);
  ASSERT_NE(recalled.layout_id, other.layout_id);
  get_server(1).reply_delays[pb::Reserve::ID] = 5s;
  const std::string bytes = generate_bytes(kStripeCount * kLargeWriteCost);
  ASSERT_THAT(run_task(write_bytes(recalled, 0, bytes)), is_ok());
  simulator.run_for(1s);
  const size_t recalled_count = get_server(1).get_requests<pb::Reserve>().size();
  ASSERT_THAT(run_task(write_bytes(other, 0, bytes)), is_ok());
  simulator.run_for(1s);
  ASSERT_GT(get_server(1).get_requests<pb::Reserve>().size(), recalled_count);
  auto recall = metadata.send_recall(recalled.layout_id, kWholeFile);
  simulator.run_for(100ms);
  const auto requests = get_server(1).get_requests<pb::Reserve>();
  std::set<uint64_t> recalled_ids;
  std::set<uint64_t> urgent_ids;
  for (size_t index = 0; index < requests.size(); ++index) {
    if (index < recalled_count) recalled_ids.insert(requests[index].reservation_id());
    if (requests[index].is_urgent()) urgent_ids.insert(requests[index].reservation_id());
  }
  EXPECT_THAT(urgent_ids, testing::Not(testing::IsEmpty()));
  EXPECT_EQ(urgent_ids, recalled_ids);
}

TEST_F(WriteTest, LargeBatchWaitsForItsReservationAndReleasesItIfAbandoned) {
  const Handle handle = open_file(connect_session(), true);
  get_server(1).node.set_paused(true);
  ASSERT_THAT(run_task(write_bytes(handle, 0, generate_bytes(kMiB))), is_ok());
  auto synced = start_task(handle->sync());
  simulator.run_for(100ms);
  replace_server(1, /*notify=*/true);
  ASSERT_THAT(run_task(std::move(synced)), is_ok());
  get_server(1).node.set_paused(false);
  simulator.run_for(100ms);
  EXPECT_EQ(get_server(1).count_requests<pb::Write>(), 0);
  std::map<uint64_t, std::vector<bool>> is_release_by_id;
  for (const auto& request : get_server(1).get_requests<pb::Reserve>()) {
    is_release_by_id[request.reservation_id()].push_back(request.byte_count() == 0);
  }
  ASSERT_FALSE(is_release_by_id.empty());
  for (const auto& [id, is_release] : is_release_by_id) {
    EXPECT_EQ(is_release, (std::vector{false, true}));
  }
}

TEST_F(WriteTest, WriteReturnsOnlyAfterClusterTimeHasPassedItsStamp) {
  network.set_options({.delay = {2ms, 3ms}});
  const std::array handles = {open_file(connect_session(), true),
                              open_file(connect_session(), true)};
  std::vector<ClusterTime> start_times;
  for (int index = 0; index < 20; ++index) {
    start_times.push_back(metadata.get_cluster_time());
    ASSERT_THAT(run_task(write_bytes(handles[index % 2], index, std::string(2, 'a' + index))),
                is_ok());
  }
  start_times.push_back(metadata.get_cluster_time());
  for (const Handle& handle : handles) ASSERT_THAT(run_task(handle->close()), is_ok());
  for (const auto& [key, batch] : get_server(1).batches) {
    for (const Extent& extent : batch.extents) {
      EXPECT_GE(extent.stamp, start_times.at(extent.offset));
      EXPECT_LT(extent.stamp, start_times.at(extent.offset + 1));
    }
  }
  EXPECT_EQ(load_contents(), "abcdefghijklmnopqrstt");
}

TEST_F(WriteTest, BusyWriterKeepsItsClockTightWithFewProbes) {
  network.set_options({.delay = {5ms, 5ms}});
  const Handle handle = open_file(connect_session(), true);
  network.set_options({.delay = {25us, 25us}});
  uint64_t write_count = 0;
  for (const auto end = simulator.get_time() + 4s; simulator.get_time() < end; ++write_count) {
    ASSERT_THAT(run_task(write_bytes(handle, write_count, "x")), is_ok());
  }
  EXPECT_GT(write_count, 4s / 80us);
  EXPECT_LE(metadata.count_requests<pb::Probe>(), 30);
}

TEST_F(WriteTest, RelaxedWriteReturnsAtOnceAndItsCommitWaitsForTheStamp) {
  network.set_options({.delay = {50ms, 50ms}});
  const Handle handle = open_file(connect_session(), true, {.relaxed_ordering = true});
  // The slow probe has left the clock interval wide, so the stamp is 50 ms ahead.
  network.set_options({});
  EXPECT_TRUE(start_task(write_bytes(handle, 0, "data")).is_ready());
  ASSERT_THAT(run_task(handle->flush()), is_ok());
  EXPECT_GT(metadata.get_cluster_time(), get_server(1).batches.begin()->second.extents[0].stamp);
}

TEST_F(WriteTest, ConcurrentAppendsGetDisjointOffsetsUnderOneExclusiveLayout) {
  const Handle handle = open_file(connect_session(), true);
  store_bytes(0, "head");
  auto first = start_task(handle->append("one"));
  auto second = start_task(handle->append("two"));
  EXPECT_EQ(run_task(std::move(first)).value(), 4);
  EXPECT_EQ(run_task(std::move(second)).value(), 7);
  ASSERT_THAT(run_task(handle->close()), is_ok());
  const auto requests = metadata.get_requests<pb::LayoutGet>();
  ASSERT_EQ(requests.size(), 1);
  EXPECT_EQ(requests[0].iomode(), pb::IOMODE_EXCLUSIVE);
  EXPECT_EQ(load_contents(), "headonetwo");
}

TEST_F(WriteTest, InvalidCallsFailAndLeaveTheHandleUsable) {
  Session& session = connect_session();
  const Handle handle = open_file(session, true);
  EXPECT_THAT(run_task(write_bytes(open_file(session, false), 0, "x")),
              has_error_code(ErrorCode::kBadHandle));
  EXPECT_THAT(run_task(write_bytes(handle, kMaxFileSize, "x")),
              has_error_code(ErrorCode::kFileTooLarge));
  EXPECT_THAT(run_task(write_bytes(handle, UINT64_MAX, "xx")),
              has_error_code(ErrorCode::kFileTooLarge));
  EXPECT_THAT(run_task(write_bytes(handle, 100, "")), is_ok());
  EXPECT_THAT(run_task(handle->close()), is_ok());
  EXPECT_EQ(file.view.size(), 0);
  EXPECT_THAT(run_task(write_bytes(handle, 0, "x")), has_error_code(ErrorCode::kBadHandle));
}

}  // namespace
}  // namespace leasefs::client
