// Stamp leases behind a round trip: which calls wait, and that later writes still win.
#include "protocol/link.pb.h"
#include "simulation/scenarios/scenario.h"

namespace leasefs::simulation {
namespace {

constexpr Duration kRoundTrip = 2ms;
constexpr Duration kStampLeaseDuration = 2s;
constexpr uint64_t kRowLength = 4;

// The parameter is true if the calls use staging buffers.
class StampLeaseScenario : public Scenario, public testing::WithParamInterface<bool> {
 protected:
  using RowFunction = std::function<ByteRange(uint64_t index)>;

  void SetUp() override {
    simulator.set_size_limit("small_calls_before_staging", GetParam() ? 1 : UINT64_MAX);
    Scenario::SetUp();
    cluster.get_network().set_options({.delay = {kRoundTrip / 2, kRoundTrip / 2 + 1us}});
    holder_ = &add_client();
    other_ = &add_client();
  }

  static ByteRange get_row(uint64_t index) {
    return {index * kRowLength, (index + 1) * kRowLength};
  }

  // Fills `range` with a new letter. Returns true if the call has waited.
  bool write_range(Client& client, ByteRange range) {
    const std::string text(range.end - range.offset, static_cast<char>('a' + write_count_++ % 26));
    const SimulatedTime start_time = simulator.get_time();
    EXPECT_THAT(run_task(client.write_text(range.offset, text)), is_ok());
    expected_content_.resize(std::max<size_t>(expected_content_.size(), range.end));
    expected_content_.replace(range.offset, text.size(), text);
    return simulator.get_time() - start_time > kRoundTrip / 10;
  }

  // The clients take turns. Returns the highest number of waits of any client.
  int write_rows(const std::vector<std::pair<Client*, RowFunction>>& writers, uint64_t row_count) {
    std::vector<int> wait_counts(writers.size());
    for (uint64_t index = 0; index < row_count; ++index) {
      for (size_t rank = 0; rank < writers.size(); ++rank) {
        wait_counts[rank] += write_range(*writers[rank].first, writers[rank].second(index)) ? 1 : 0;
      }
      simulator.run_for(200us);
    }
    return std::ranges::max(wait_counts);
  }

  // Writes rows up to `end_index`, and ends with a lease on those that follow.
  void obtain_lease(Client& client, uint64_t end_index = 20) {
    for (uint64_t index = end_index - 20; index + 1 < end_index; ++index) {
      write_range(client, get_row(index));
      simulator.run_for(5ms);
    }
    ASSERT_FALSE(write_range(client, get_row(end_index - 1)));
  }

  // Adds a writer whose first clock probe is delayed: its request, which raises `latest`, or its
  // reply, which lowers `earliest` and leads to a large margin. Its other probes wait for
  // expect_content().
  Client& add_skewed_client(rpc::FrameKind delayed_kind) {
    Client& client = added_clients_.emplace_back(Client{cluster.add_client()});
    delayed_probes_[&client.machine.get_node()] = delayed_kind;
    SimulatedNetwork& network = cluster.get_network();
    network.set_frame_filter([this](const FrameEvent& event) {
      const ObservedCall& call = cluster.get_monitor().get_call(event);
      const auto delayed = delayed_probes_.find(call.caller);
      return call.method == pb::Probe::ID && delayed != delayed_probes_.end() &&
                     delayed->second == event.frame.kind
                 ? FrameAction::kHold
                 : FrameAction::kDeliver;
    });
    EXPECT_TRUE(simulator.run_until([&] { return network.get_held_frame_count() > 0; }));
    simulator.run_for(5 * kRoundTrip);
    network.release_held_frames();
    EXPECT_TRUE(simulator.run_until([&] { return client.machine.get_session() != nullptr; }));
    EXPECT_THAT(run_task(open_file(client)), is_ok());
    return client;
  }

  void expect_content(std::vector<Client*> clients = {}) {
    cluster.get_network().set_frame_filter({});
    cluster.get_network().release_held_frames();
    clients.insert(clients.end(), {holder_, other_});
    for (Client* client : clients) ASSERT_THAT(run_task(client->file->sync_file()), is_ok());
    EXPECT_EQ(read_file(), expected_content_);
  }

  Client* holder_ = nullptr;
  Client* other_ = nullptr;
  std::list<Client> added_clients_;
  std::map<const Node*, rpc::FrameKind> delayed_probes_;
  std::string expected_content_;
  uint64_t write_count_ = 0;
  SimulatedTime last_grant_time_;
};

INSTANTIATE_TEST_SUITE_P(WithAndWithoutStaging, StampLeaseScenario, testing::Bool());

TEST_P(StampLeaseScenario, SequentialWritersWaitOnlyAtFirst) {
  const auto get_later_row = [](uint64_t index) { return get_row(300 + index); };
  EXPECT_LE(write_rows({{holder_, get_row}, {other_, get_later_row}}, 300), 8);
  expect_content();
}

// As the ranks of a mount do when they extend a file. None alone makes 8 calls per second.
TEST_P(StampLeaseScenario, HandlesThatTakeTurnsWithLargeCallsGetLeases) {
  constexpr uint64_t kHandleCount = 8;
  constexpr uint64_t kRecordSize = 256 * kKiB;
  std::vector<Client*> handles;
  for (uint64_t index = 0; index < kHandleCount; ++index) {
    handles.push_back(&added_clients_.emplace_back(Client{holder_->machine}));
    ASSERT_THAT(run_task(open_file(*handles.back())), is_ok());
  }
  for (uint64_t index = 0; index < 7 * kHandleCount; ++index) {
    const bool has_waited = write_range(*handles[index % kHandleCount],
                                        {index * kRecordSize, (index + 1) * kRecordSize});
    if (index >= 6 * kHandleCount) EXPECT_FALSE(has_waited) << index;
    simulator.run_for(10 * kRoundTrip);
  }
  expect_content(handles);
}

TEST_P(StampLeaseScenario, LateWriterGetsItsSegmentFromTheLeaseOfItsNeighbour) {
  obtain_lease(*holder_);
  EXPECT_LE(write_rows({{other_, [](uint64_t index) { return get_row(40 + index); }}}, 60), 8);
  EXPECT_EQ(write_rows({{holder_, [](uint64_t index) { return get_row(20 + index); }}}, 20), 0);
  expect_content();
}

TEST_P(StampLeaseScenario, StridedWritersWithSeveralLengthsWaitOnlyAtFirst) {
  const auto make_function = [](std::array<ByteRange, 3> records) -> RowFunction {
    return [records](uint64_t index) {
      const uint64_t base = index / records.size() * 21;
      const ByteRange record = records[index % records.size()];
      return ByteRange{base + record.offset, base + record.end};
    };
  };
  EXPECT_LE(write_rows({{holder_, make_function({{{0, 1}, {3, 6}, {10, 15}}})},
                        {other_, make_function({{{1, 3}, {6, 10}, {15, 21}}})}},
                       300),
            12);
  expect_content();
}

TEST_P(StampLeaseScenario, WritersOfUnevenTilesWaitOnlyInTheFirstPlanes) {
  // A plane has 12 lines of 8 bytes.
  const auto make_function = [](ByteRange columns, ByteRange lines) -> RowFunction {
    return [=](uint64_t index) {
      const uint64_t line_count = lines.end - lines.offset;
      const uint64_t base = 8 * (index / line_count * 12 + lines.offset + index % line_count);
      return ByteRange{base + columns.offset, base + columns.end};
    };
  };
  Client& third = add_client();
  Client& fourth = add_client();
  const std::vector<std::pair<Client*, RowFunction>> writers(
      {{holder_, make_function({0, 3}, {0, 5})},
       {other_, make_function({3, 7}, {0, 5})},
       {&third, make_function({0, 3}, {5, 12})},
       {&fourth, make_function({3, 7}, {5, 12})}});
  EXPECT_LE(write_rows(writers, 200), 21);
  expect_content({&third, &fourth});

  // The next handles start with the patterns of these.
  for (const auto& writer : writers)
    ASSERT_THAT(run_task(writer.first->file->close_file()), is_ok());
  simulator.run_for(kStampLeaseDuration);
  for (const auto& writer : writers) ASSERT_THAT(run_task(open_file(*writer.first)), is_ok());
  EXPECT_LE(write_rows(writers, 200), 2);
  expect_content({&third, &fourth});
}

TEST_P(StampLeaseScenario, LeasedAndOrdinaryWritesOutrankEachOther) {
  obtain_lease(*holder_);
  write_range(*other_, get_row(20));
  EXPECT_FALSE(write_range(*holder_, get_row(20)));
  EXPECT_FALSE(write_range(*holder_, get_row(21)));
  write_range(*other_, get_row(21));
  expect_content();
}

TEST_P(StampLeaseScenario, WriterThatOpensDuringALeaseObservesTheMargin) {
  obtain_lease(*holder_);
  Client& late = add_client();
  write_range(late, get_row(20));
  EXPECT_FALSE(write_range(*holder_, get_row(20)));
  expect_content({&late});
}

TEST_P(StampLeaseScenario, NoLeaseIsGrantedUntilEveryWriterHasTheMargin) {
  hold_frames<pb::SetStampMargin>(*other_, rpc::FrameKind::kRequest);
  EXPECT_EQ(write_rows({{holder_, get_row}}, 20), 20);
  write_range(*other_, get_row(20));
  write_range(*holder_, get_row(20));
  release_frames();
  obtain_lease(*holder_, 41);
  expect_content();
}

TEST_P(StampLeaseScenario, WritersOfTheSameRowsKeepTheirOrder) {
  write_rows({{holder_, get_row}, {other_, get_row}}, 60);
  simulator.run_for(kStampLeaseDuration);
  const auto get_later_row = [](uint64_t index) { return get_row(60 + index); };
  write_rows({{other_, get_later_row}, {holder_, get_later_row}}, 60);
  expect_content();
}

TEST_P(StampLeaseScenario, LeaseStartsAfterTheCallsThatWereStampedWithoutTheMargin) {
  Client& ahead = add_skewed_client(rpc::FrameKind::kRequest);
  Client& behind = add_skewed_client(rpc::FrameKind::kReply);
  write_rows({{&behind, get_row}}, 3);
  auto earlier_write = start_task(ahead.write_text(get_row(4).offset, "????"), 0s);
  write_range(behind, get_row(3));  // Requests the lease.
  ASSERT_THAT(run_task(std::move(earlier_write)), is_ok());
  write_range(behind, get_row(4));
  expect_content({&ahead, &behind});
}

TEST_P(StampLeaseScenario, NextHolderOutranksThePreviousOneDespiteALargerMargin) {
  Client& next = add_skewed_client(rpc::FrameKind::kReply);
  obtain_lease(*other_, 60);
  obtain_lease(next);
  simulator.run_for(kStampLeaseDuration / 2);
  EXPECT_FALSE(write_range(*other_, get_row(60)));
  ASSERT_THAT(run_task(other_->file->close_file()), is_ok());
  write_range(next, get_row(20));  // Renews the lease, which now reaches further.
  simulator.run_for(kRoundTrip + 100us);
  write_range(next, get_row(60));
  ASSERT_THAT(run_task(open_file(*other_)), is_ok());
  expect_content({&next});
}

TEST_P(StampLeaseScenario, ExpiredLeaseIsNotUsedAlthoughItsStampsWouldPrecedeTheExpiry) {
  Client& previous = add_skewed_client(rpc::FrameKind::kReply);
  cluster.get_monitor().observe_replies<pb::LeaseStamps>(
      [this](auto&, const auto&, const auto&, auto&) { last_grant_time_ = simulator.get_time(); });
  obtain_lease(previous, 60);
  const SimulatedTime expiry = last_grant_time_ + kStampLeaseDuration;
  obtain_lease(*other_);
  simulator.run_for(expiry + 3ms - simulator.get_time());
  write_range(*other_, get_row(20));  // Renews the lease, which now reaches further.
  simulator.run_for(kRoundTrip + 100us);
  write_range(*other_, get_row(60));
  EXPECT_TRUE(write_range(previous, get_row(60)));
  expect_content({&previous});
}

TEST_P(StampLeaseScenario, CallThatEndsBeyondTheLeaseWaits) {
  const auto get_first_record = [](uint64_t index) { return get_row(2 * index); };
  const auto get_second_record = [](uint64_t index) { return get_row(2 * index + 1); };
  write_rows({{holder_, get_first_record}, {other_, get_second_record}}, 20);
  EXPECT_FALSE(write_range(*other_, get_row(41)));
  EXPECT_TRUE(write_range(*holder_, get_row(40).get_hull(get_row(41))));
  EXPECT_FALSE(write_range(*other_, get_row(41)));
  expect_content();
}

TEST_P(StampLeaseScenario, LeaseEndsWithItsTerm) {
  obtain_lease(*holder_);
  fail_over();
  write_range(*holder_, get_row(1));
  write_range(*other_, get_row(20));
  EXPECT_TRUE(write_range(*holder_, get_row(20)));
  obtain_lease(*holder_, 41);
  expect_content();
}

TEST_P(StampLeaseScenario, LeasedWriteOutranksAnOnlyWriterBetweenARecallAndTheNextGrant) {
  Client& holder = add_skewed_client(rpc::FrameKind::kReply);
  obtain_lease(holder);
  auto recall = start_task(recall_file(), 0s);
  for (int count = 0; count < 5; ++count) {
    simulator.run_for(5 * kRoundTrip);
    cluster.get_network().release_held_frames();  // The holder's commit needs a probe.
  }
  ASSERT_THAT(run_task(std::move(recall)), is_ok());
  write_range(*other_, get_row(0));
  ASSERT_TRUE(other_->file->get_file().is_only_writer());
  write_range(*other_, get_row(20));
  write_range(holder, get_row(20));
  EXPECT_FALSE(write_range(holder, get_row(21)));
  expect_content({&holder});
}

TEST_P(StampLeaseScenario, TruncateRemovesLeasedWritesAndKeepsLaterOnes) {
  obtain_lease(*holder_);
  ASSERT_THAT(run_task(other_->file->truncate_file(10, false)), is_ok());
  expected_content_.resize(10);
  write_range(*holder_, get_row(20));
  expect_content();
}

TEST_P(StampLeaseScenario, LeasedWriteOutranksARelaxedWriteOfItsClient) {
  obtain_lease(*holder_);
  Client relaxed{
      holder_->machine,
      run_task(RecordedFile::open_file({recorder, *holder_->machine.get_session()},
                                       make_open_request(kPath, true), {.relaxed_ordering = true}))
          .value()};
  write_range(relaxed, get_row(20));
  write_range(*holder_, get_row(20));
  expect_content({&relaxed});
}

TEST_P(StampLeaseScenario, LeasedWriteFromALaggingClockFailsItsCommit) {
  obtain_lease(*holder_);
  expect_content();
  holder_->machine.get_node().stop_clock(100ms);
  simulator.run_for(100ms);
  write_range(*other_, get_row(20));
  const std::string content = expected_content_;
  EXPECT_FALSE(write_range(*holder_, get_row(20)));
  EXPECT_THAT(run_task(holder_->file->sync_file()), fails_with(ErrorCode::kIo));
  ASSERT_THAT(run_task(other_->file->sync_file()), is_ok());
  EXPECT_EQ(read_file(), content);
}

TEST_P(StampLeaseScenario, IrregularWritesWaitForTheMarginOnlyWhileLeasesExist) {
  const auto measure_wait = [this] {
    const SimulatedTime start_time = simulator.get_time();
    write_range(*other_, {0, 1});
    return simulator.get_time() - start_time;
  };
  EXPECT_LT(measure_wait(), 3 * kRoundTrip / 2);
  obtain_lease(*holder_);
  EXPECT_GT(measure_wait(), 2 * kRoundTrip);
  simulator.run_for(kStampLeaseDuration + kLease / 2);
  // This commit probes the clock. Drift since a probe at a random time would add up to 2.5 ms.
  write_range(*other_, {0, 1});
  ASSERT_THAT(run_task(other_->file->sync_file()), is_ok());
  EXPECT_LT(measure_wait(), 3 * kRoundTrip / 2);
  expect_content();
}

}  // namespace
}  // namespace leasefs::simulation
