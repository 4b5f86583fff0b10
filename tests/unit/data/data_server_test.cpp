// One data server's admission, reads, writes, space and directory.
#include "data/disk/directory.h"
#include "protocol/segments.h"
#include "protocol/ticket_renewal.pb.h"
#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class DataServerTest : public ServerFixture {
 protected:
  Future<Result<rpc::Response<pb::ApplyFences>>> start_fence(FileId file_id, uint64_t epoch,
                                                             ClientId client_id) {
    pb::ApplyFences::Request request;
    pb::Fence& fence = *request.add_fences();
    fence.set_file_id(file_id);
    fence.set_epoch(epoch);
    fence.set_client_id(client_id);
    fence.set_retention_ns(FakeMetadataServer::kLease.count());
    return get_state(0).channel->call<pb::ApplyFences>(request, 60s);
  }

  // Writes 1 MiB batches of layout 1 to server 0 until one is refused.
  Status fill_server(uint32_t& batch_count) {
    for (batch_count = 0; batch_count < 60; ++batch_count) {
      const std::string bytes = generate_bytes(kMiB, batch_count);
      RETURN_IF_ERROR(write_batch(0, {{1, 1, batch_count}, batch_count * kMiB, bytes, 1}));
    }
    return {};
  }

  const TestBatch batch_{{1, 1, 0}, 10, "abc", 1};
};

TEST_F(DataServerTest, RefusesRequestsThatNameAnotherServer) {
  const auto send_request = [&]<typename M>(M, auto request, size_t host, BufferList payload = {}) {
    const std::string ticket = sign_ticket(make_ticket(1), kTicketKey);
    if constexpr (std::is_same_v<M, pb::Write>) {
      add_write_part(request, ticket, 0, batch_.message);
    } else {
      request.set_ticket(ticket);
    }
    request.set_server_name(get_name(host));
    return simulator_.run_task(start_call<M>(0, request, std::move(payload)));
  };
  const pb::Write::Request write;
  pb::Confirm::Request confirm;
  confirm.set_transaction(1);
  constexpr ErrorCode kExpectedCode = ErrorCode::kDisconnected;
  EXPECT_TRUE(has_error(send_request(pb::Write(), write, 1, {batch_.payload}), kExpectedCode));
  EXPECT_TRUE(has_error(send_request(pb::Confirm(), confirm, 1), kExpectedCode));
  EXPECT_TRUE(has_error(send_request(pb::Read(), pb::Read::Request(), 1), kExpectedCode));
  EXPECT_FALSE(inspect_replica(0).exists());
  EXPECT_TRUE(send_request(pb::Write(), write, 0, {batch_.payload}));
}

TEST_F(DataServerTest, BytesAreVisibleOnlyAfterCommitAndSurvivePowerLoss) {
  get_value(write_batch(0, batch_));
  get_value(write_batch(0, batch_));
  EXPECT_TRUE(has_bytes(read_bytes(0, 10, 3), std::string(3, 0)));
  add_record({pb::RECORD_COMMIT, 1, 1, 1});
  EXPECT_TRUE(has_bytes(read_bytes(0, 9, 5), std::string("\0abc\0", 5)));
  cut_power(0);
  get_value(start_server(0));
  EXPECT_EQ(get_state(0).was_incomplete_when_ready, false);
  EXPECT_TRUE(has_bytes(read_bytes(0, 10, 3), "abc"));
}

TEST_F(DataServerTest, StampFarBeyondTheTicketIsRefused) {
  const ClusterTime expiry = make_ticket().expiry();
  EXPECT_EQ(get_error_code(write_batch(0, {{1, 1, 0}, 0, "abc", expiry + Duration(1h).count()})),
            ErrorCode::kBadTicket);
  EXPECT_TRUE(write_batch(0, {{1, 1, 0}, 0, "abc", expiry}));
}

TEST_F(DataServerTest, HigherStampWinsRegardlessOfCommitOrder) {
  get_value(write_batch(0, {{2, 1, 0}, 0, "new", 20}));
  get_value(write_batch(0, {{3, 1, 0}, 0, "older", 10}));
  add_record({pb::RECORD_COMMIT, 1, 2, 1});
  add_record({pb::RECORD_COMMIT, 1, 3, 1});
  EXPECT_TRUE(has_bytes(read_bytes(0, 0, 5), "newer"));
}

TEST_F(DataServerTest, RefusesTicketsThatDoNotMatch) {
  const auto get_write_error = [&](const std::function<void(pb::Ticket&)>& change) {
    pb::Ticket ticket = make_ticket();
    change(ticket);
    return get_error_code(write_batch(0, batch_, ticket));
  };
  EXPECT_EQ(get_write_error([](auto& ticket) { ticket.set_layout_id(2); }), ErrorCode::kBadTicket);
  EXPECT_EQ(get_write_error([](auto& ticket) { ticket.set_stripe_unit(10); }),
            ErrorCode::kBadTicket);
  EXPECT_EQ(get_write_error(
                [](auto& ticket) { ticket.mutable_segments(0)->set_iomode(pb::IOMODE_READ); }),
            ErrorCode::kBadTicket);
  EXPECT_EQ(get_write_error(
                [](auto& ticket) { ticket.mutable_segments(0)->mutable_range()->set_end(12); }),
            ErrorCode::kBadTicket);
  EXPECT_EQ(get_write_error([&](auto& ticket) { ticket.set_expiry(metadata_.get_time()); }),
            ErrorCode::kFenced);
  EXPECT_EQ(get_write_error([](auto& ticket) { ticket.set_term(2); }), ErrorCode::kNotReady);
  EXPECT_EQ(get_write_error([](auto&) {}), std::nullopt);

  pb::Ticket write_only = make_ticket();
  write_only.set_may_read(false);
  EXPECT_EQ(get_error_code(read_bytes(0, 0, 1, write_only)), ErrorCode::kBadTicket);
  pb::Read::Request unsigned_read;
  unsigned_read.set_ticket(sign_ticket(make_ticket(), TicketKey{}));
  EXPECT_EQ(get_error_code(simulator_.run_task(start_call<pb::Read>(0, unsigned_read))),
            ErrorCode::kBadTicket);
}

TEST_F(DataServerTest, ExpiredTicketOfWriteCountsWhileItsRenewalIsValid) {
  pb::Ticket expired = make_ticket();
  expired.set_expiry(metadata_.get_time());
  const auto renew_ticket = [&](const pb::Ticket& ticket) {
    pb::RenewTicket::Request request;
    request.set_old_ticket(sign_ticket(expired, kTicketKey));
    request.set_new_ticket(sign_ticket(ticket, kTicketKey));
    return get_error_code(simulator_.run_task(start_call<pb::RenewTicket>(0, request)));
  };
  pb::Ticket of_later_epoch = make_ticket();
  of_later_epoch.set_epoch(expired.epoch() + 1);
  EXPECT_EQ(renew_ticket(of_later_epoch), ErrorCode::kBadTicket);
  EXPECT_EQ(renew_ticket(make_ticket(2)), ErrorCode::kBadTicket);
  EXPECT_EQ(renew_ticket(expired), ErrorCode::kFenced);
  EXPECT_EQ(get_error_code(write_batch(0, batch_, expired)), ErrorCode::kFenced);

  EXPECT_EQ(renew_ticket(make_ticket()), std::nullopt);
  EXPECT_TRUE(write_batch(0, batch_, expired));
  EXPECT_EQ(get_error_code(read_bytes(0, 0, 1, expired)), ErrorCode::kFenced);
  simulator_.run_for(FakeMetadataServer::kLease + 1s);
  EXPECT_EQ(get_error_code(write_batch(0, batch_, expired)), ErrorCode::kFenced);

  EXPECT_EQ(renew_ticket(make_ticket()), std::nullopt);
  get_value(simulator_.run_task(start_fence(kFileId, of_later_epoch.epoch(), 0)));
  EXPECT_EQ(get_error_code(write_batch(0, batch_, expired)), ErrorCode::kFenced);
}

TEST_F(DataServerTest, RefusesMalformedRequests) {
  TestBatch damaged({1, 1, 0}, 0, "abc", 1);
  damaged.payload.data()[1] = 'x';
  EXPECT_EQ(get_error_code(write_batch(0, damaged)), ErrorCode::kCorrupt);
  EXPECT_EQ(get_error_code(write_batch(0, {{1, 0, 0}, 0, "abc", 1})), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(read_bytes(0, 0, kMaxTransferSize + 1)), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(read_bytes(0, kMaxStripeUnit - 1, 2)), ErrorCode::kBadTicket);
  EXPECT_FALSE(inspect_replica(0).exists());
}

TEST_F(DataServerTest, FenceWaitsForAdmittedWriteAndRefusesLaterOnes) {
  for (const bool is_client_fence : {false, true}) {
    const TestBatch batch({1, 1, is_client_fence}, 0, "abc", 1);
    const pb::Ticket ticket = make_ticket();
    hosts_[0].disk.set_hanging(true);
    auto write = start_write(0, batch, ticket);
    simulator_.run_for(10ms);
    get_value(simulator_.run_task(start_fence(kFileId + 1, 2, 0)));
    auto fence =
        is_client_fence ? start_fence(0, 0, kClientId) : start_fence(kFileId, ++metadata_.epoch, 0);
    simulator_.run_for(1s);
    EXPECT_FALSE(fence.is_ready());
    EXPECT_GT(get_state(0).heartbeat.disk_stall_ns(), Duration(500ms).count());
    EXPECT_EQ(get_error_code(write_batch(0, batch, ticket)), ErrorCode::kFenced);
    hosts_[0].disk.set_hanging(false);
    get_value(simulator_.run_task(std::move(fence)));
    get_value(simulator_.run_task(std::move(write)));
  }
}

TEST_F(DataServerTest, FenceOfOtherStripesNeitherAwaitsNorRefusesWrites) {
  const auto start_stripe_fence = [this](uint32_t stripe) {
    pb::ApplyFences::Request request;
    pb::Fence& fence = *request.add_fences();
    fence.set_file_id(kFileId);
    fence.set_epoch(++metadata_.epoch);
    fence.add_stripes(stripe);
    return get_state(0).channel->call<pb::ApplyFences>(request, 60s);
  };
  const auto make_batch = [](uint32_t sequence) { return TestBatch({1, 1, sequence}, 0, "a", 1); };
  const pb::Ticket ticket = make_ticket();
  get_value(write_batch(0, make_batch(0), ticket));
  hosts_[0].disk.set_hanging(true);
  auto first_write = start_write(0, make_batch(1), ticket);
  simulator_.run_for(10ms);
  get_value(simulator_.run_task(start_stripe_fence(1)));
  auto second_write = start_write(0, make_batch(2), ticket);
  EXPECT_EQ(get_error_code(read_bytes(0, 0, 1, ticket)), ErrorCode::kFenced);

  auto fence = start_stripe_fence(0);
  simulator_.run_for(100ms);
  EXPECT_FALSE(fence.is_ready());
  hosts_[0].disk.set_hanging(false);
  get_value(simulator_.run_task(std::move(fence)));
  get_value(simulator_.run_task(std::move(first_write)));
  get_value(simulator_.run_task(std::move(second_write)));

  const pb::Ticket later_ticket = make_ticket();
  get_value(simulator_.run_task(start_stripe_fence(1)));
  EXPECT_EQ(get_error_code(write_batch(0, make_batch(3), ticket)), ErrorCode::kFenced);
  get_value(write_batch(0, make_batch(3), later_ticket));
}

TEST_F(DataServerTest, StopsServingWithoutMetadataServer) {
  network_.set_isolated(metadata_node_, true);
  simulator_.run_for(FakeMetadataServer::kLease);
  EXPECT_EQ(get_error_code(write_batch(0, batch_)), ErrorCode::kNotReady);
  network_.heal_partitions();
  simulator_.run_for(5s);
  get_value(write_batch(0, batch_));
}

TEST_F(DataServerTest, ReadWaitsBrieflyForRecordStream) {
  get_value(write_batch(0, batch_));
  metadata_.records.push_back({pb::RECORD_COMMIT, 1, 1, 1});
  EXPECT_EQ(get_error_code(read_bytes(0, 10, 3)), ErrorCode::kNotReady);
  simulator_.schedule_event(100ms, [&] { metadata_.send_updates(); });
  EXPECT_TRUE(has_bytes(read_bytes(0, 10, 3), "abc"));
}

TEST_F(DataServerTest, ReadThatRacesTruncateIsFenced) {
  commit_bytes(0, 100);
  simulator_.run_for(10ms);
  const pb::Ticket old_ticket = make_ticket();
  metadata_.records.push_back({pb::RECORD_TRUNCATE, 0, 40, 2});
  simulator_.schedule_event(100ms, [&] { metadata_.send_updates(); });
  EXPECT_EQ(get_error_code(read_bytes(0, 0, 100, old_ticket)), ErrorCode::kFenced);
  metadata_.epoch = 2;
  EXPECT_TRUE(has_bytes(read_content(0), content_.substr(0, 40) + std::string(60, 0)));
}

TEST_F(DataServerTest, RemovesReplicaOnlyInLatestEpoch) {
  pb::Ticket later_ticket = make_ticket();
  later_ticket.set_epoch(3);
  get_value(write_batch(0, batch_, later_ticket));
  place_replica(0, std::nullopt);
  simulator_.run_for(1s);
  EXPECT_TRUE(inspect_replica(0).exists());
  metadata_.epoch = 3;
  place_replica(0, std::nullopt);
  simulator_.run_for(1s);
  EXPECT_FALSE(hosts_[0].disk.take_snapshot().contains(kLogName));
  EXPECT_EQ(get_state(0).heartbeat.used_bytes(), 0);
  EXPECT_EQ(get_error_code(write_batch(0, batch_, later_ticket)), ErrorCode::kFenced);
}

TEST_F(DataServerTest, FullServerKeepsRecordsAndRecoversOnAbort) {
  cut_power(0);
  hosts_[0].options.capacity_bytes = 8 * kMiB;
  get_value(start_server(0));
  commit_bytes(0, 1000);
  uint32_t batch_count = 0;
  EXPECT_EQ(get_error_code(fill_server(batch_count)), ErrorCode::kNoSpace);
  EXPECT_EQ(batch_count, 7);
  simulator_.run_for(1s);
  EXPECT_TRUE(get_state(0).heartbeat.is_full());
  add_record({pb::RECORD_ABORT, 0, 1, 0});
  simulator_.run_for(10s);
  EXPECT_FALSE(get_state(0).heartbeat.is_full());
  EXPECT_LT(hosts_[0].disk.get_used_bytes(), 36 * kKiB);
  EXPECT_EQ(get_error_code(write_batch(0, batch_)), ErrorCode::kFenced);
  commit_bytes(500, kMiB);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(DataServerTest, ConcurrentWritesOfOneBatchAreStoredOnce) {
  hosts_[0].disk.get_options().latency = {50ms, 50ms};
  const TestBatch batch{{1, 1, 0}, 0, std::string(kMiB, 'x'), 100};
  auto first_write = start_write(0, batch);
  get_value(write_batch(0, batch));
  get_value(simulator_.run_task(std::move(first_write)));
  simulator_.run_for(1s);
  EXPECT_LT(get_state(0).heartbeat.used_bytes(), 2 * kMiB);
}

TEST_F(DataServerTest, DiskThatFillsUnexpectedlyGivesNoSpaceWithoutFailingReplica) {
  commit_bytes(0, 1000);
  hosts_[0].disk.get_options().capacity_bytes = 4 * kMiB;
  uint32_t batch_count = 0;
  EXPECT_EQ(get_error_code(fill_server(batch_count)), ErrorCode::kNoSpace);
  ASSERT_TRUE(wait_until_complete(0));
  EXPECT_FALSE(get_state(0).report->has_failed());
  get_value(confirm_batches(0, {1, 1, 0}, batch_count));
  hosts_[0].disk.get_options().capacity_bytes = kGiB;
  simulator_.run_for(2s);
  get_value(fill_server(batch_count));
}

TEST_F(DataServerTest, DiskErrorFailsReplicaUntilDiskWorksAgain) {
  commit_bytes(0, 1000);
  hosts_[0].disk.get_options().error_probability = 1;
  EXPECT_EQ(get_error_code(write_batch(0, batch_)), ErrorCode::kIo);
  const auto& report = get_state(0).report;
  const LocalTime end_time = hosts_[0].node.get_time() + 5s;
  EXPECT_TRUE(simulator_.run_until([&] { return report && report->has_failed(); }, 5s));
  simulator_.run_for(end_time - hosts_[0].node.get_time());
  // By now the server has given up its only disk, and reports no replica.
  EXPECT_FALSE(get_state(0).heartbeat.is_ready());
  hosts_[0].disk.get_options().error_probability = 0;
  simulator_.run_for(6s);
  EXPECT_TRUE(get_state(0).heartbeat.is_ready());
  EXPECT_TRUE(report && !report->has_failed());
  commit_bytes(500, 1000);
  trim_records();
  cut_power(0);
  get_value(start_server(0));
  EXPECT_EQ(get_state(0).was_incomplete_when_ready, false);
  EXPECT_TRUE(has_bytes(read_content(0), content_));
}

TEST_F(DataServerTest, CompactionKeepsVisibleAndUncommittedBytesThroughPowerLoss) {
  for (int i = 0; i < 8; ++i) commit_bytes(i * 1000, kMiB);
  get_value(write_batch(0, {{1, 1, 0}, 10, "abc", 100}));
  trim_records();
  const uint32_t digest = inspect_replica(0).index_digest();
  cut_power(1);
  const auto files = hosts_[0].disk.take_snapshot();
  // The first segment then exceeds the limit, as a log of format version 1 can.
  hosts_[0].options.capacity_bytes = 32 * kMiB;
  hosts_[0].options.compaction_delay = 50ms;
  // Each attempt gets a little further than the one before.
  int interruption_count = 0;
  for (Duration delay = 0us; hosts_[0].disk.get_used_bytes() > 2 * kMiB; delay += 200us) {
    cut_power(0);
    hosts_[0].disk.restore_snapshot(files);
    get_value(start_server(0));
    const uint64_t used_bytes = hosts_[0].disk.get_used_bytes();
    ASSERT_TRUE(
        simulator_.run_until([&] { return hosts_[0].disk.get_used_bytes() != used_bytes; }, 20s));
    simulator_.run_for(delay);
    cut_power(0);
    get_value(start_server(0));
    ASSERT_TRUE(has_bytes(read_content(0), content_));
    ++interruption_count;
    ASSERT_LT(delay, 1s);
  }
  EXPECT_GT(interruption_count, 5);
  EXPECT_EQ(inspect_replica(0).index_digest(), digest);
  add_record({pb::RECORD_COMMIT, 1, 1, 1});
  EXPECT_TRUE(has_bytes(read_content(0), content_.replace(10, 3, "abc")));
}

TEST_F(DataServerTest, CompactionKeepsBatchThatArrivesAtAnyInstant) {
  hosts_[0].options.compaction_delay = 100ms;
  hosts_[0].options.compaction_min_garbage_bytes = 1;
  hosts_[0].disk.get_options().latency = {1ms, 1ms};
  // Nothing stays visible for the compaction to read.
  for (int i = 0; i < 64; ++i) commit_bytes(0, 1);
  add_record({pb::RECORD_TRUNCATE, 0, 0, ++metadata_.epoch});
  trim_records();
  cut_power(1);
  const auto files = hosts_[0].disk.take_snapshot();
  int compacted_count = 0;
  // The delays span the maintenance that follows a start, up to the release of the segment.
  for (Duration delay = 0ms; delay < 300ms; delay += 250us) {
    cut_power(0);
    hosts_[0].disk.restore_snapshot(files);
    get_value(start_server(0));
    simulator_.run_for(delay);
    compacted_count += hosts_[0].disk.get_used_bytes() < 100000 ? 1 : 0;
    get_value(write_batch(0, batch_));
    simulator_.run_for(50ms);
    ASSERT_EQ(get_error_code(confirm_batches(0, {1, 1, 0}, 1)), std::nullopt) << delay.count();
  }
  EXPECT_GT(compacted_count, 0);
  EXPECT_LT(compacted_count, 1000);
}

TEST_F(DataServerTest, ServesMoreReplicasThanOpenLogs) {
  constexpr FileId kFileCount = 5000;
  pb::Ticket ticket = make_ticket();
  std::vector<Future<Result<rpc::Response<pb::Write>>>> writes;
  for (FileId file_id = 1000; file_id < 1000 + kFileCount; ++file_id) {
    ticket.set_file_id(file_id);
    writes.push_back(start_write(0, batch_, ticket));
  }
  for (auto& write : writes) get_value(simulator_.run_task(std::move(write)));
  pb::ListStoredFiles::Request request;
  size_t file_count = 0;
  while (true) {
    const auto page = get_value(simulator_.run_task(start_call<pb::ListStoredFiles>(0, request)));
    if (page.reply.file_ids().empty()) break;
    file_count += page.reply.file_ids().size();
    request.set_start_after(*page.reply.file_ids().rbegin());
  }
  EXPECT_EQ(file_count, kFileCount);
}

TEST_F(DataServerTest, RefusesDirectoryOfAnotherServerOrCluster) {
  commit_bytes(0, 100);
  cut_power(0);
  cut_power(2);
  hosts_[2].disk.restore_snapshot(hosts_[0].disk.take_snapshot());
  EXPECT_EQ(start_server(2).error().message,
            "the data directory belongs to server 'ds0', not to 'ds2'");
  ++metadata_.cluster_id;
  EXPECT_EQ(get_error_code(start_server(0)), ErrorCode::kInvalidArgument);
  EXPECT_TRUE(hosts_[0].disk.take_snapshot().contains(kLogName));
}

TEST_F(DataServerTest, StartsWithOneCorruptIdentityCopyButNotWithTwo) {
  cut_power(0);
  hosts_[0].disk.flip_bit("identity", 22);
  get_value(start_server(0));
  cut_power(0);
  hosts_[0].disk.flip_bit("identity", kBlockSize + 22);
  get_value(start_server(0));
  cut_power(0);
  hosts_[0].disk.flip_bit("identity", 22);
  EXPECT_EQ(get_error_code(start_server(0)), ErrorCode::kCorrupt);
}

TEST_F(DataServerTest, ShutdownCompletesAdmittedWriteAndRefusesNewOnes) {
  hosts_[0].disk.get_options().latency = {10ms, 10ms};
  auto write = start_write(0, batch_);
  simulator_.run_for(15ms);
  simulator_.run_task(hosts_[0].server->shut_down());
  get_value(simulator_.run_task(std::move(write)));
  EXPECT_EQ(get_error_code(write_batch(0, batch_)), ErrorCode::kNotReady);
}

}  // namespace
}  // namespace leasefs::data
