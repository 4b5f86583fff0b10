// Reads: planning, replica selection, consistency and read-ahead.
#include "unit/client/client_fixture.h"

namespace leasefs::client {
namespace {

class ReadTest : public ClientTest {
 protected:
  ReadTest() {
    store_bytes(0, bytes);
    reader = open_file(session, false);
  }
  void expect_bytes(uint64_t offset, size_t length) {
    const auto result = run_task(read_bytes(reader, offset, length));
    ASSERT_THAT(result, is_ok());
    ASSERT_TRUE(*result == bytes.substr(std::min(offset, bytes.size()), length))
        << length << " bytes at offset " << offset;
  }

  std::string bytes = generate_bytes(4 * kMiB + 123);
  Session& session = connect_session();
  Handle reader{};
};

TEST_F(ReadTest, ReadsAreClampedToTheFileSize) {
  expect_bytes(bytes.size() - 10, 100);
  expect_bytes(bytes.size(), 100);
  expect_bytes(UINT64_MAX - 10, 100);
  expect_bytes(1, 2 * bytes.size());
}

TEST_F(ReadTest, ManyPiecesNeedOneRequestPerStripe) {
  std::string result(1000 * 100, '?');
  std::string expected;
  std::vector<ReadPiece> pieces;
  for (size_t index = 0; index < 1000; ++index) {
    pieces.push_back({index * 4000, std::span(result).subspan(index * 100, 100)});
    expected += bytes.substr(index * 4000, 100);
  }
  EXPECT_EQ(run_task(reader->read(pieces)).value(), expected.size());
  EXPECT_TRUE(result == expected);
  EXPECT_EQ(count_data_requests<pb::Read>(), kStripeCount);
}

TEST_F(ReadTest, SilentReplicaIsHedged) {
  get_server(1).node.set_paused(true);
  const auto start_time = simulator.get_time();
  expect_bytes(0, 100);
  EXPECT_LT(simulator.get_time() - start_time, 20ms);
}

TEST_F(ReadTest, ScatteredReadsAvoidServerUntilItAnswersPing) {
  get_server(1).has_scattered_reads = true;
  const auto measure_read_latency = [this] {
    const auto start_time = simulator.get_time();
    expect_bytes(0, 100);
    return simulator.get_time() - start_time;
  };
  expect_bytes(0, 100);
  get_server(1).node.set_paused(true);
  EXPECT_LT(measure_read_latency(), 500ms);
  EXPECT_LT(measure_read_latency(), 20ms);
  get_server(1).node.set_paused(false);
  simulator.run_for(100ms);
  EXPECT_EQ(get_server(1).count_requests<pb::Ping>(), 1);
  const size_t previous_count = get_server(1).count_requests<pb::Read>();
  expect_bytes(0, 100);
  EXPECT_EQ(get_server(1).count_requests<pb::Read>(), previous_count + 1);
}

TEST_F(ReadTest, SlowScatteredReadIsNotHedgedWhileServerAnswersPing) {
  for (ServerId id = 1; id <= kStripeCount; ++id) get_server(id).has_scattered_reads = true;
  get_server(1).reply_delays[pb::Read::ID] = 900ms;
  expect_bytes(0, kMiB);
  EXPECT_GT(get_server(1).count_requests<pb::Ping>(), 0);
  EXPECT_EQ(count_data_requests<pb::Read>(), kStripeCount);
}

TEST_F(ReadTest, ScatteredStripeIsReadFromItsFirstReplica) {
  const auto read_first_stripe = [this] {
    for (const uint64_t row : {8, 1, 6, 3}) expect_bytes(row * kStripeCount * kStripeUnit, 100);
  };
  read_first_stripe();
  EXPECT_EQ(get_server(2).count_requests<pb::Read>(), 2);
  get_server(1).has_scattered_reads = true;
  read_first_stripe();
  EXPECT_EQ(get_server(2).count_requests<pb::Read>(), 2);
  EXPECT_EQ(get_server(1).prefetch_request_count, 6);
  get_server(1).node.set_paused(true);
  read_first_stripe();
  EXPECT_EQ(get_server(2).prefetch_request_count, 0);
}

TEST_F(ReadTest, LargeReadsAreNotBalancedOrHedgedEarlyUntilOneIsContiguous) {
  expect_bytes(0, kStripeCount * kStripeUnit);
  const auto count_prefetch_requests = [this] {
    size_t count = 0;
    for (ServerId id = 1; id <= kStripeCount; ++id) count += get_server(id).prefetch_request_count;
    return count;
  };
  network.set_options({.delay = {100ms, 100ms}});
  expect_bytes(3 * kStripeCount * kStripeUnit, kMiB);
  EXPECT_EQ(count_data_requests<pb::Read>(), 2 * kStripeCount);
  EXPECT_EQ(count_prefetch_requests(), 2 * kStripeCount);
  expect_bytes(kStripeCount * kStripeUnit, kMiB);
  EXPECT_EQ(count_prefetch_requests(), 2 * kStripeCount);
}

TEST_F(ReadTest, ReadIsNotHedgedWithinMeanLatencyAboveOneSecond) {
  expect_bytes(0, 100);
  network.set_options({.delay = {600ms, 600ms}});
  for (int i = 0; i < 4; ++i) expect_bytes(0, 100);
  simulator.run_for(1s);
  const size_t previous_count = count_data_requests<pb::Read>();
  expect_bytes(0, 100);
  simulator.run_for(1s);
  EXPECT_EQ(count_data_requests<pb::Read>(), previous_count + 1);
}

TEST_F(ReadTest, HedgingDoesNotDoubleTheLoadWhenEveryServerIsSlow) {
  expect_bytes(0, kMiB);
  const size_t previous_count = count_data_requests<pb::Read>();
  network.set_options({.delay = {100ms, 100ms}});
  constexpr size_t kReadCount = 100;
  std::vector<Future<Result<std::string>>> reads;
  reads.reserve(kReadCount);
  for (size_t index = kReadCount; index > 0; --index) {
    reads.push_back(start_task(read_bytes(reader, index * 30000, 10)));
  }
  for (auto& read : reads) ASSERT_THAT(run_task(std::move(read)), is_ok());
  simulator.run_for(1s);
  EXPECT_LE(count_data_requests<pb::Read>() - previous_count, kReadCount * 5 / 4);
}

TEST_F(ReadTest, RefusalsAndChecksumMismatchesFallBackToTheMirror) {
  get_server(1).corrupts_reads = true;
  get_server(3).failures[pb::Read::ID] = ErrorCode::kNotReady;
  expect_bytes(0, bytes.size());
  EXPECT_GT(get_server(1).count_requests<pb::Read>(), 0);
  EXPECT_GT(get_server(3).count_requests<pb::Read>(), 0);
}

TEST_F(ReadTest, NoGoodCopyFailsPromptlyAndNamesFileAndRange) {
  get_server(1).corrupts_reads = true;
  get_server(2).failures[pb::Read::ID] = ErrorCode::kCorrupt;
  const auto start_time = simulator.get_time();
  const auto result = run_task(read_bytes(reader, 10, 90));
  ASSERT_THAT(result, has_error_code(ErrorCode::kCorrupt));
  EXPECT_THAT(result.error().message, testing::HasSubstr("bytes 10 to 100 of file 7"));
  EXPECT_LT(simulator.get_time() - start_time, 1100ms);  // Two waits for a repair, and 100 ms.
  EXPECT_EQ(count_data_requests<pb::Read>(), 6);
}

TEST_F(ReadTest, ReadSucceedsIfCorruptReplicasRepairEachOther) {
  for (const ServerId id : {1, 2}) get_server(id).failures[pb::Read::ID] = ErrorCode::kCorrupt;
  auto read = start_task(read_bytes(reader, 0, 100));
  simulator.run_for(700ms);
  get_server(2).failures.clear();
  EXPECT_EQ(run_task(std::move(read)).value(), bytes.substr(0, 100));
}

TEST_F(ReadTest, RepairedReplicaIsAskedAgainWhileItsMirrorIsBehind) {
  get_server(1).failures[pb::Read::ID] = ErrorCode::kCorrupt;
  get_server(2).failures[pb::Read::ID] = ErrorCode::kNotReady;
  auto read = start_task(read_bytes(reader, 0, 100));
  simulator.run_for(5s);
  get_server(1).failures.clear();
  EXPECT_EQ(run_task(std::move(read)).value(), bytes.substr(0, 100));
}

TEST_F(ReadTest, ReadWaitsForReplicasThatAreBothBehind) {
  for (ScriptedDataServer& server : data_servers)
    server.failures[pb::Read::ID] = ErrorCode::kNotReady;
  auto read = start_task(read_bytes(reader, 0, 100));
  simulator.run_for(5s);
  get_server(2).failures.clear();
  EXPECT_EQ(run_task(std::move(read)).value(), bytes.substr(0, 100));
}

TEST_F(ReadTest, MinimumVersionNeverDecreases) {
  store_bytes(0, bytes.substr(0, 10));
  expect_bytes(0, 100);
  get_server(1).failures[pb::Read::ID] = ErrorCode::kNotReady;
  expect_bytes(0, 100);
  EXPECT_EQ(get_server(1).get_requests<pb::Read>().front().min_version(), 1);
  EXPECT_EQ(get_server(2).get_requests<pb::Read>().back().min_version(), 2);
}

TEST_F(ReadTest, SizeIsClampedAgainAfterATruncateFencesTheRead) {
  bytes.resize(50);
  file.view.set_size(bytes.size());
  file.view.set_change_count(file.view.change_count() + 1);
  metadata.advance_epoch(false);
  expect_bytes(0, 100);
}

TEST_F(ReadTest, SizeFromAClosedHandleLastsOnlyUntilTheNextView) {
  const Handle writer = open_file(session, true);
  ASSERT_THAT(run_task(write_bytes(writer, 8 * kMiB, "x")), is_ok());
  ASSERT_THAT(run_task(writer->close()), is_ok());
  EXPECT_EQ(reader->get_attributes().size(), 8 * kMiB + 1);
  file.view.set_size(50);
  EXPECT_EQ(open_file(session, false)->get_attributes().size(), 50);
}

TEST_F(ReadTest, OpenThatACloseOvertakesStillSeesItsWrites) {
  release_file(reader);
  const Handle writer = open_file(session, true);
  hold_next_reply<pb::Open>();
  pb::Open::Request request;
  request.set_read(true);
  auto open = start_task(session.open(request));
  wait_for_interception();
  ASSERT_THAT(run_task(write_bytes(writer, bytes.size(), "more")), is_ok());
  ASSERT_THAT(run_task(writer->close()), is_ok());
  release_file(writer);
  network.release_held_frames();
  const std::shared_ptr<File> opened = run_task(std::move(open)).value();
  EXPECT_EQ(run_task(read_bytes({opened.get()}, bytes.size(), 10)).value(), "more");
}

TEST_F(ReadTest, ShortReadOfALaterVersionIsRepeatedAtTheNewSize) {
  store_bytes(bytes.size(), "more");
  bytes += "more";
  expect_bytes(bytes.size() - 8, 100);
}

TEST_F(ReadTest, FollowerSeesGrowthOnceItsViewLeaseHasEnded) {
  store_bytes(bytes.size(), "more");
  bytes += "more";
  simulator.run_for(500ms);
  expect_bytes(bytes.size() - 4, 100);
}

TEST_F(ReadTest, ReaderReopensAfterRevocation) {
  metadata.layouts.erase(reader.layout_id);
  metadata.advance_epoch(false);
  expect_bytes(0, kMiB);
}

TEST_F(ReadTest, WritableHandleSynchronizesUnlessItIsTheOnlyWriter) {
  for (const bool is_only_writer : {false, true}) {
    metadata.grants_only_writer = is_only_writer;
    reader = open_file(session, true);
    bytes += std::string(10, '\0') + "own";
    ASSERT_THAT(run_task(write_bytes(reader, bytes.size() - 3, "own")), is_ok());
    expect_bytes(bytes.size() - 20, 12);
    ASSERT_THAT(run_task(reader->close()), is_ok());
    EXPECT_EQ(metadata.count_requests<pb::SyncRead>(), 1);
  }
}

TEST_F(ReadTest, SequentialSmallReadsArePrefetched) {
  for (uint64_t offset = 0; offset < bytes.size(); offset += 3000) expect_bytes(offset, 3000);
  EXPECT_LT(count_data_requests<pb::Read>(), bytes.size() / 3000 / 10);
}

TEST_F(ReadTest, StridedSmallReadsArePrefetchedWithoutTheGaps) {
  size_t received_bytes = 0;
  network.add_send_observer([&](const simulation::FrameEvent& event) {
    received_bytes += get_total_size(event.frame.payload);
  });
  for (uint64_t offset = 7; offset < bytes.size(); offset += 4000) expect_bytes(offset, 500);
  EXPECT_LT(count_data_requests<pb::Read>(), bytes.size() / 4000 / 5);
  EXPECT_LT(received_bytes, bytes.size() / 7);
}

TEST_F(ReadTest, InterleavedDescriptorsShareTheirPrefetches) {
  constexpr uint64_t kRankCount = 16;
  constexpr uint64_t kRecordBytes = 1000;
  bytes = generate_bytes(32 * kMiB);
  store_bytes(0, bytes);
  ASSERT_THAT(run_task(reader->sync()), is_ok());
  std::vector<Handle> ranks;
  while (ranks.size() < kRankCount) ranks.push_back(open_file(session, false));
  const uint64_t record_count = bytes.size() / kRecordBytes;
  for (uint64_t index = 0; index < record_count; ++index) {
    reader = ranks[index % kRankCount];
    expect_bytes(index * kRecordBytes, kRecordBytes);
  }
  size_t range_count = 0;
  for (const ScriptedDataServer& server : data_servers) {
    for (const auto& request : server.get_requests<pb::Read>())
      range_count += request.offsets_size();
  }
  EXPECT_LT(range_count, record_count / 4);
}

TEST_F(ReadTest, SequentialDescriptorPrefetchesNothingForADistantOne) {
  constexpr uint64_t kSecondSegmentOffset = 2 * kMiB;
  const auto count_first_segment_ranges = [this] {
    simulator.run_for(10ms);
    size_t range_count = 0;
    for (const ScriptedDataServer& server : data_servers) {
      for (const auto& request : server.get_requests<pb::Read>()) {
        for (const uint64_t offset : request.offsets()) {
          range_count += offset < kSecondSegmentOffset ? 1 : 0;
        }
      }
    }
    return range_count;
  };
  for (uint64_t offset = 0; offset < 10'000; offset += 1000) expect_bytes(offset, 1000);
  const size_t range_count = count_first_segment_ranges();
  reader = open_file(session, false);
  for (uint64_t offset = 0; offset < 10'000; offset += 1000) {
    expect_bytes(kSecondSegmentOffset + offset, 1000);
  }
  EXPECT_EQ(count_first_segment_ranges(), range_count);
}

TEST_F(ReadTest, MixedPatternsReturnTheRightBytes) {
  for (int run = 0; run < 200; ++run) {
    const size_t length = 1 + metadata.node.generate_random() % (size_t{2} << run % 17);
    const uint64_t stride = length + (run % 2 == 0 ? 0 : metadata.node.generate_random() % 9000);
    uint64_t offset = metadata.node.generate_random() % bytes.size();
    for (int index = 0; index < 12; ++index, offset += stride) {
      expect_bytes(offset, index == 8 ? length + run % 3 : length);
    }
  }
}

TEST_F(ReadTest, PrefetchedDataIsDroppedWhenTheSessionWritesOrSyncs) {
  for (uint64_t offset = 0; offset < 4000; offset += 1000) expect_bytes(offset, 1000);
  const Handle writer = open_file(session, true);
  bytes.replace(4500, 3, "own");
  ASSERT_THAT(run_task(write_bytes(writer, 4500, "own")), is_ok());
  for (uint64_t offset = 4000; offset < 8000; offset += 1000) expect_bytes(offset, 1000);

  bytes.replace(8500, 6, "closed");
  ASSERT_THAT(run_task(write_bytes(writer, 8500, "closed")), is_ok());
  ASSERT_THAT(run_task(writer->close()), is_ok());
  for (uint64_t offset = 8000; offset < 12000; offset += 1000) expect_bytes(offset, 1000);

  bytes.replace(12500, 5, "other");
  store_bytes(12500, "other");
  ASSERT_THAT(run_task(reader->sync()), is_ok());
  expect_bytes(12000, 1000);
}

}  // namespace
}  // namespace leasefs::client
