// Writes through staging buffers: who sees them, whom a stopped caller blocks, and what is merged.
#include "client/staging/staging_lanes.h"
#include "protocol/batch.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

class StagingScenario : public Scenario {
 protected:
  using Call = client::StagingLanes::Call;
  static constexpr Duration kLinkRoundTrip = 2ms;
  static constexpr uint64_t kPieceLength = 10;

  void SetUp() override {
    Scenario::SetUp();
    cluster.get_network().set_options({.delay = {kLinkRoundTrip / 2, kLinkRoundTrip / 2 + 1us}});
    ranks_.push_back(&add_client());
    cluster.get_monitor().observe_sent_parts([this](const ObservedPart& part, const Buffer& bytes) {
      extent_counts_[{get_batch_id(part.batch), part.stripe}] =
          decode_batch(part.batch, bytes.size()).value().size();
    });
  }

  // Adds descriptors to the client of the first rank.
  void add_ranks(size_t total_count) {
    while (ranks_.size() < total_count) {
      ranks_.push_back(&descriptors_.emplace_back(Client{ranks_[0]->machine}));
      ASSERT_THAT(run_task(open_file(*ranks_.back())), is_ok());
    }
  }

  // Fills piece `index` with a new letter. Returns the duration of the call.
  Duration write_piece(Client& client, uint64_t index) {
    const std::string text(kPieceLength, static_cast<char>('a' + write_count_++ % 26));
    const SimulatedTime start_time = simulator.get_time();
    EXPECT_THAT(run_task(client.write_text(index * kPieceLength, text)), is_ok());
    content_.resize(std::max<size_t>(content_.size(), (index + 1) * kPieceLength));
    content_.replace(index * kPieceLength, kPieceLength, text);
    return simulator.get_time() - start_time;
  }

  // Each rank writes its piece of each line, the last rank first.
  void write_lines(uint64_t first_line, uint64_t end_line, Duration pause) {
    for (uint64_t line = first_line; line < end_line; ++line) {
      for (size_t rank = ranks_.size(); rank-- > 0;) {
        write_piece(*ranks_[rank], line * (ranks_.size() + 1) + rank);
      }
      simulator.run_for(pause);
    }
  }

  // Ends with a record of piece 0 that is still in the ring.
  void start_staging(Client& client) {
    for (int count = 0; count < 4; ++count) write_piece(client, 0);
    ASSERT_TRUE(Call(client.file->get_file(), 1, {0, "x"}).prepare_record());
  }

  // Returns the number of extents that were sent since the previous call.
  size_t sync_ranks() {
    for (Client* rank : ranks_) EXPECT_THAT(run_task(rank->file->sync_file()), is_ok());
    size_t extent_count = 0;
    for (const auto& [batch, count] : std::exchange(extent_counts_, {})) extent_count += count;
    return extent_count;
  }

  // No extent spans two stripe units.
  size_t count_line_parts(uint64_t first_line, uint64_t end_line) {
    const uint64_t unit = describe_layout().placement().stripe_unit();
    size_t count = 0;
    for (uint64_t line = first_line; line < end_line; ++line) {
      const uint64_t offset = line * (ranks_.size() + 1) * kPieceLength;
      count += 1 + (offset + ranks_.size() * kPieceLength - 1) / unit - offset / unit;
    }
    return count;
  }

  std::vector<Client*> ranks_;
  std::list<Client> descriptors_;
  std::map<std::pair<BatchId, uint32_t>, size_t> extent_counts_;
  std::string content_;
  uint64_t write_count_ = 0;
};

TEST_F(StagingScenario, SizeAndReadsOfAllDescriptorsIncludeAStagedWrite) {
  add_ranks(2);
  start_staging(*ranks_[0]);
  write_piece(*ranks_[0], 5);
  EXPECT_EQ(ranks_[1]->file->get_file().get_attributes().size(), content_.size());
  for (Client* reader : ranks_) {
    write_piece(*ranks_[0], write_count_);
    std::string bytes(content_.size(), '?');
    const std::array pieces{client::ReadPiece{0, bytes}};
    EXPECT_EQ(run_task(reader->file->get_file().read(pieces)), content_.size());
    EXPECT_EQ(bytes, content_);
  }
}

TEST_F(StagingScenario, CallerThatIsStoppedInMidCallBlocksNoRecallAndWritesNothing) {
  start_staging(*ranks_[0]);
  Call stopped_call(ranks_[0]->file->get_file(), 1, {0, "stopped"});
  ASSERT_TRUE(stopped_call.prepare_record());
  ASSERT_THAT(run_task(recall_file()), is_ok());
  EXPECT_FALSE(stopped_call.publish_record());
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, LaterWriteOfANewWriterOutranksAStagedOne) {
  Client& other = connect_client();
  start_staging(*ranks_[0]);
  ASSERT_THAT(run_task(open_file(other)), is_ok());
  for (uint64_t index = 0; index < 40; ++index) {
    write_piece(index % 2 == 0 ? other : *ranks_[0], index / 3);
  }
  ranks_.push_back(&other);
  sync_ranks();
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, DescriptorsOutrankEachOtherWhileTheirClockIsStopped) {
  add_ranks(3);
  for (Client* rank : ranks_) start_staging(*rank);
  ranks_[0]->machine.get_node().stop_clock(20ms);
  for (uint64_t index = 0; index < 30; ++index) write_piece(*ranks_[index * 2 % 3], index / 4);
  simulator.run_for(20ms);
  sync_ranks();
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, RowsOfTheOnlyWriterBecomeOneExtentPerLine) {
  add_ranks(8);
  write_lines(0, 3, 0s);
  sync_ranks();
  write_lines(3, 103, 100us);
  EXPECT_EQ(sync_ranks(), count_line_parts(3, 103));
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, RowsUnderAStampLeaseAreMergedAndNeedFewRequests) {
  add_client();
  add_ranks(8);
  size_t request_count = 0;
  int pattern_count = 0;
  cluster.get_monitor().observe_requests<pb::LeaseStamps>([&](const auto& request, const auto&) {
    ++request_count;
    pattern_count = request.patterns_size();
  });
  write_lines(0, 30, 1ms);
  sync_ranks();
  write_lines(30, 130, 100us);
  EXPECT_EQ(sync_ranks(), count_line_parts(30, 130));
  EXPECT_LE(request_count, 8);
  EXPECT_EQ(pattern_count, 1);
  EXPECT_EQ(read_file(), content_);
}

// The ranks of a mount end in the middle of a line of tiles, and drift apart.
TEST_F(StagingScenario, TilesOfManyRanksPerClientNeedFewPatternsAndWaits) {
  constexpr uint64_t kRanksPerClient = 16;
  constexpr uint64_t kTilesPerLine = 12;
  constexpr uint64_t kTileHeight = 8;
  constexpr uint64_t kRankCount = 6 * kRanksPerClient;
  constexpr uint64_t kRowCount = 8 * kTileHeight;
  while (ranks_.size() < kRankCount) {
    if (ranks_.size() % kRanksPerClient == 0) ranks_.push_back(&add_client());
    ranks_.push_back(&descriptors_.emplace_back(Client{ranks_.back()->machine}));
    ASSERT_THAT(run_task(open_file(*ranks_.back())), is_ok());
  }
  uint64_t request_count = 0;
  uint64_t pattern_count = 0;
  cluster.get_monitor().observe_requests<pb::LeaseStamps>([&](const auto& request, const auto&) {
    ++request_count;
    pattern_count += request.patterns_size();
  });
  uint64_t wait_count = 0;
  const auto write_tiles = [](Simulator& clock, Client& client, uint64_t rank,
                              uint64_t& count) -> Task<Status> {
    for (uint64_t row = 0; row < kRowCount; ++row) {
      co_await sleep_for(client.machine.get_node(), clock.get_random().draw_duration({0s, 4ms}));
      const uint64_t line =
          (row / kTileHeight * (kRankCount / kTilesPerLine) + rank / kTilesPerLine) * kTileHeight +
          row % kTileHeight;
      const SimulatedTime start_time = clock.get_time();
      CO_RETURN_IF_ERROR(
          co_await client.write_text(line * kTilesPerLine + rank % kTilesPerLine, "x"));
      if (clock.get_time() - start_time > kLinkRoundTrip) ++count;
    }
    co_return Status();
  };
  std::vector<Task<Status>> tasks;
  tasks.reserve(kRankCount);
  for (uint64_t rank = 0; rank < kRankCount; ++rank) {
    tasks.push_back(write_tiles(simulator, *ranks_[rank], rank, wait_count));
  }
  ASSERT_THAT(run_task(wait_for_all(cluster.get_operator_node(), std::move(tasks))), is_ok());
  EXPECT_LE(pattern_count, 6 * request_count);
  EXPECT_LE(request_count, 2 * kRankCount);
  EXPECT_LE(wait_count, kRankCount * 21);
  sync_ranks();
  EXPECT_EQ(read_file(), std::string(kRankCount * kRowCount, 'x'));
}

TEST_F(StagingScenario, MergeKeepsTheOrderOfAnotherClientsWriteBetweenTwoRows) {
  Client& other = add_client();
  add_ranks(2);
  write_lines(0, 30, 1ms);
  // More such writes would be a pattern, whose lease would take these bytes.
  for (uint64_t line = 30; line < 32; ++line) {
    EXPECT_EQ(write_piece(*ranks_[0], 3 * line), 0s);
    write_piece(other, 3 * line + line % 2);
    EXPECT_EQ(write_piece(*ranks_[1], 3 * line + 1), 0s);
  }
  ranks_.push_back(&other);
  sync_ranks();
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, IrregularPiecesWaitForOneClockIntervalAndSendNoRequest) {
  Client& other = add_client();
  size_t request_count = 0;
  cluster.get_monitor().observe_requests<pb::LeaseStamps>(
      [&](const auto&, const auto&) { ++request_count; });
  Random random(1);
  uint64_t index = 0;
  Duration total_duration{};
  for (int count = 0; count < 20; ++count) write_piece(*ranks_[0], index += 2 + count);
  // These gaps often repeat by chance.
  for (int count = 0; count < 500; ++count) {
    total_duration += write_piece(*ranks_[0], index += random.draw_integer(2, 4));
  }
  write_piece(other, index);
  EXPECT_EQ(request_count, 0);
  EXPECT_LT(total_duration / 500, kLinkRoundTrip * 5 / 4);
  ranks_.push_back(&other);
  sync_ranks();
  EXPECT_EQ(read_file(), content_);
}

TEST_F(StagingScenario, PieceOfAnotherLengthDoesNotRequestTheCachedPatternOfItsOffset) {
  add_client();
  for (uint64_t index = 0; index < 20; ++index) write_piece(*ranks_[0], index);
  ASSERT_THAT(run_task(ranks_[0]->file->close_file()), is_ok());
  ASSERT_THAT(run_task(open_file(*ranks_[0])), is_ok());
  size_t request_count = 0;
  cluster.get_monitor().observe_requests<pb::LeaseStamps>(
      [&](const auto&, const auto&) { ++request_count; });
  ASSERT_THAT(run_task(ranks_[0]->write_text(0, "piece")), is_ok());
  sync_ranks();
  EXPECT_EQ(request_count, 0);
}

TEST_F(StagingScenario, CallersWaitWhileNoBatchIsAcknowledgedAlthoughTheSizeIsPolled) {
  constexpr uint64_t kRecordSize = 32 * kKiB;
  client::File& file = ranks_[0]->file->get_file();
  const std::string bytes(kRecordSize, 'x');
  hold_frames<pb::Write>(*ranks_[0], rpc::FrameKind::kReply);
  uint64_t offset = 0;
  for (; offset < 32 * kMiB; offset += kRecordSize) {
    auto write = start_task(ranks_[0]->write_text(offset, bytes), 0s);
    if (!simulator.run_until([&] { return write.is_ready(); }, 300ms)) break;
    ASSERT_EQ(file.get_attributes().size(), offset + kRecordSize);
  }
  EXPECT_LT(offset, 16 * kMiB);
  release_frames();
  simulator.run_for(1s);
  ASSERT_THAT(run_task(ranks_[0]->file->close_file()), is_ok());
  EXPECT_EQ(read_file().size(), offset + kRecordSize);
}

TEST_F(StagingScenario, CommitOfAllDescriptorsIncludesTheStagedWritesOfOthers) {
  add_ranks(2);
  start_staging(*ranks_[1]);
  client::File& file = ranks_[0]->file->get_file();
  ASSERT_THAT(run_task(file.flush(client::CommitTiming::kAllDescriptors)), is_ok());
  EXPECT_EQ(ranks_[1]->file->get_file().get_uncommitted_end(), 0);
  EXPECT_EQ(read_file(), content_);

  const auto other_layout =
      run_task(RecordedFile::open_file({recorder, *ranks_[0]->machine.get_session()},
                                       make_open_request(kPath, true), {.relaxed_ordering = true}));
  ASSERT_THAT(other_layout, is_ok());
  EXPECT_THAT(run_task(file.flush(client::CommitTiming::kAllDescriptors)),
              fails_with(ErrorCode::kWouldBlock));
}

TEST_F(StagingScenario, StagedWriteThatIsLostFailsItsDescriptor) {
  start_staging(*ranks_[0]);
  sync_ranks();
  const std::string committed_content = content_;
  write_piece(*ranks_[0], 1);
  ranks_[0]->machine.get_node().set_paused(true);
  simulator.run_for(3 * kLease);
  ranks_[0]->machine.get_node().set_paused(false);
  EXPECT_THAT(run_task(ranks_[0]->file->sync_file()), fails_with(ErrorCode::kDataLost));
  EXPECT_EQ(read_file(), committed_content);
}

}  // namespace
}  // namespace leasefs::simulation
