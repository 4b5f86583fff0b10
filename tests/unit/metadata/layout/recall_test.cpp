#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using testing::IsEmpty;

SegmentSet get_segments(const pb::Layout& layout) {
  return SegmentSet::decode_segments(layout.segments());
}

class RecallTest : public ClusterFixture {
 protected:
  static Pending<pb::LayoutGet> start_get(ScriptedClient& client, const pb::Layout& layout,
                                          pb::Iomode iomode, ByteRange range = {0, 100}) {
    return client.start_call<pb::LayoutGet>(make_get_request(layout, iomode, range));
  }
  static pb::Layout finish_get(ScriptedClient& client, Pending<pb::LayoutGet> pending) {
    return get_value(client.finish_call(std::move(pending))).layout();
  }
  void acquire_first_exclusive() {
    finish_get(first_, start_get(first_, first_layout_, pb::IOMODE_EXCLUSIVE));
  }
  Pending<pb::SetAttributes> start_resize(uint64_t size) {
    pb::SetAttributes::Request request;
    *request.mutable_location() = make_location("/file");
    request.set_size(size);
    return operator_->start_call<pb::SetAttributes>(request);
  }
  template <typename M>
  bool is_blocked(const Pending<M>& pending, Duration duration = 1s) {
    simulator_.run_for(duration);
    return !pending.is_ready();
  }

  ScriptedClient& first_ = add_client();
  ScriptedClient& second_ = add_client();
  pb::Layout first_layout_ = first_.open_file("/file", pb::IOMODE_READ);
  pb::Layout second_layout_ = second_.open_file("/file", pb::IOMODE_READ);
};

TEST_F(RecallTest, SecondWriterWaitsForOnlyWriterWithoutFence) {
  first_.returns_layouts = false;
  const pb::Layout granted = first_.open_file("/file");
  ASSERT_TRUE(granted.is_only_writer());
  auto pending = second_.start_call<pb::Open>(make_open_request("/file"));
  EXPECT_TRUE(is_blocked(pending));
  ASSERT_EQ(first_.recalls.size(), 1);
  EXPECT_TRUE(first_.recalls[0].recall_only_writer());
  EXPECT_GT(first_.recalls[0].seqid(), granted.seqid());

  const pb::Layout returned =
      get_value(first_.finish_call(first_.return_layout(first_.recalls[0]))).layout();
  EXPECT_GT(returned.seqid(), first_.recalls[0].seqid());
  EXPECT_TRUE(get_segments(returned).covers(kWholeFile, pb::IOMODE_WRITE));
  EXPECT_FALSE(get_value(second_.finish_call(std::move(pending))).layout().is_only_writer());
  EXPECT_THAT(data_servers_[0].fences, IsEmpty());
}

TEST_F(RecallTest, OnlyWriterRecallDoesNotWaitForTheJournal) {
  const pb::Layout granted = first_.open_file("/file");
  ASSERT_TRUE(granted.is_only_writer());
  store_.set_available(false);
  const auto creation = second_.start_call<pb::Open>(make_open_request("/unrelated"));
  auto pending = second_.start_call<pb::Open>(make_open_request("/file"));
  EXPECT_TRUE(is_blocked(pending, 20ms));
  EXPECT_EQ(first_.recalls.size(), 1);
  store_.set_available(true);
  EXPECT_FALSE(get_value(second_.finish_call(std::move(pending))).layout().is_only_writer());
}

TEST_F(RecallTest, OnlyWriterRecallRequiresTheLeaderLease) {
  ASSERT_TRUE(first_.open_file("/file").is_only_writer());
  store_.set_available(false);
  simulator_.run_for(1100ms);
  EXPECT_TRUE(is_blocked(second_.start_call<pb::Open>(make_open_request("/file")), 20ms));
  EXPECT_THAT(first_.recalls, IsEmpty());
}

TEST_F(RecallTest, SegmentRecallDoesNotOvertakeItsGrant) {
  store_.set_available(false);
  EXPECT_TRUE(is_blocked(start_get(first_, first_layout_, pb::IOMODE_EXCLUSIVE), 20ms));
  EXPECT_TRUE(is_blocked(start_get(second_, second_layout_, pb::IOMODE_EXCLUSIVE), 20ms));
  EXPECT_THAT(first_.recalls, IsEmpty());
}

TEST_F(RecallTest, ConflictingGrantWaitsForEveryFenceAcknowledgement) {
  acquire_first_exclusive();
  data_servers_[2].acknowledges_fences = false;
  auto pending = start_get(second_, second_layout_, pb::IOMODE_EXCLUSIVE);
  EXPECT_TRUE(is_blocked(pending));
  EXPECT_EQ(first_.recalls.size(), 1);
  data_servers_[2].acknowledges_fences = true;
  const pb::Layout granted = finish_get(second_, std::move(pending));
  for (const FakeDataServer& server : data_servers_) {
    ASSERT_EQ(server.fences.size(), 1);
    EXPECT_EQ(server.fences[0].epoch(), granted.epoch());
  }
  EXPECT_GT(granted.epoch(), first_layout_.epoch());
}

TEST_F(RecallTest, RangesReleasedBeforeFailoverAreFencedAfterIt) {
  acquire_first_exclusive();
  first_.close_layout(first_layout_);
  data_servers_[2].acknowledges_fences = false;
  for (int round = 0; round < 2; ++round) {
    fail_over();
    EXPECT_TRUE(is_blocked(start_get(second_, second_layout_, pb::IOMODE_WRITE), 2s));
  }
  // With no acknowledgement, the grant follows the expiry of the tickets.
  finish_get(second_, start_get(second_, second_layout_, pb::IOMODE_WRITE));
  EXPECT_GE(Duration(get_status().term_age_ns()), options_.lease);
}

TEST_F(RecallTest, RevokesAtDeadlineAndExtendsNoTicketPastIt) {
  acquire_first_exclusive();
  first_.returns_layouts = false;
  auto pending = start_get(second_, second_layout_, pb::IOMODE_WRITE);
  ASSERT_TRUE(is_blocked(pending, 4s));
  const int64_t expiry = first_.lease.layouts(0).ticket_expiry();
  ASSERT_TRUE(is_blocked(pending, 5s));
  EXPECT_EQ(first_.lease.layouts(0).ticket_expiry(), expiry);
  EXPECT_LT(expiry, first_.lease.expiry());

  finish_get(second_, std::move(pending));
  EXPECT_EQ(get_error_code(first_.call<pb::LayoutCommit>(make_commit_request(first_layout_, 1, 1))),
            ErrorCode::kBadStateid);
  EXPECT_EQ(get_value(first_.stat_path("/file")).lost_transaction_count(), 1);
}

TEST_F(RecallTest, GrantsConflictsInArrivalOrderAndOtherRangesAtOnce) {
  ScriptedClient& third = add_client();
  const pb::Layout third_layout = third.open_file("/file", pb::IOMODE_READ);
  finish_get(third, start_get(third, third_layout, pb::IOMODE_WRITE, {500, 600}));
  acquire_first_exclusive();
  first_.returns_layouts = second_.returns_layouts = false;
  auto earlier = start_get(second_, second_layout_, pb::IOMODE_EXCLUSIVE);
  ASSERT_TRUE(is_blocked(earlier));
  auto later = start_get(third, third_layout, pb::IOMODE_WRITE);
  EXPECT_FALSE(is_blocked(start_get(third, third_layout, pb::IOMODE_EXCLUSIVE, {100, 200})));

  std::ignore = first_.return_layout(first_.recalls.at(0));
  EXPECT_FALSE(is_blocked(earlier));
  EXPECT_TRUE(is_blocked(later));
  std::ignore = second_.return_layout(second_.recalls.at(0));
  EXPECT_FALSE(is_blocked(later));
}

TEST_F(RecallTest, DesiredRangeStopsAtConflicts) {
  acquire_first_exclusive();
  pb::LayoutGet::Request request = make_get_request(second_layout_, pb::IOMODE_WRITE, {500, 600});
  *request.mutable_desired() = encode_range(kWholeFile);
  const SegmentSet segments =
      get_segments(get_value(second_.call<pb::LayoutGet>(request)).layout());
  EXPECT_TRUE(segments.covers({100, kMaxFileSize}, pb::IOMODE_WRITE));
  EXPECT_FALSE(segments.overlaps({0, 100}, pb::IOMODE_WRITE));
  EXPECT_FALSE(get_segments(second_.open_file("/file")).overlaps(kWholeFile, pb::IOMODE_WRITE));
}

TEST_F(RecallTest, RequestOnReplacedChannelNeverTakesEffect) {
  acquire_first_exclusive();
  first_.returns_layouts = false;
  ASSERT_TRUE(is_blocked(start_get(second_, second_layout_, pb::IOMODE_EXCLUSIVE)));
  second_.reconnect();
  first_.returns_layouts = true;
  first_.reconnect();
  simulator_.run_for(3s);
  EXPECT_EQ(first_.recalls.size(), 2);
  EXPECT_FALSE(
      get_segments(second_.refresh_layout(second_layout_)).overlaps(kWholeFile, pb::IOMODE_WRITE));
}

TEST_F(RecallTest, TruncateRecallsWritersBeyondTheNewSizeOnce) {
  const pb::Layout layout = first_.open_file("/file");
  get_value(first_.call<pb::LayoutCommit>(make_commit_request(layout, 1, 1000)));
  get_value(operator_->finish_call(start_resize(1000)));
  EXPECT_EQ(first_.recalls.size(), 1);
  EXPECT_FALSE(
      get_segments(first_.refresh_layout(layout)).overlaps({1000, kMaxFileSize}, pb::IOMODE_WRITE));
  get_value(operator_->finish_call(start_resize(1000)));
  EXPECT_EQ(first_.recalls.size(), 1);
  get_value(operator_->finish_call(start_resize(2000)));
  EXPECT_FALSE(first_.refresh_layout(layout).is_only_writer());
  EXPECT_TRUE(get_segments(first_.refresh_layout(layout)).covers({0, 1000}, pb::IOMODE_WRITE));
  EXPECT_EQ(first_.refresh_layout(layout).epoch(), layout.epoch() + 1);  // The recall's fence.

  get_value(operator_->finish_call(start_resize(10)));
  const pb::Layout truncated = first_.refresh_layout(layout);
  EXPECT_EQ(truncated.view().size(), 10);
  EXPECT_EQ(truncated.epoch(), layout.epoch() + 3);  // Another recall, and the lower size.
  EXPECT_FALSE(get_segments(truncated).overlaps({10, kMaxFileSize}, pb::IOMODE_WRITE));
  simulator_.run_for(1s);
  EXPECT_EQ(second_.changes.size(), 1);
  // The abort is the change marker of the growth.
  EXPECT_THAT(data_servers_[0].files[layout.file_id()].begin()->second.record_kinds,
              testing::ElementsAre(pb::RECORD_COMMIT, pb::RECORD_ABORT, pb::RECORD_TRUNCATE));
}

TEST_F(RecallTest, RetriedOpenTruncatesOnce) {
  write_file("/file");
  pb::Open::Request request = make_open_request("/file");
  request.set_truncate(true);
  const pb::Layout layout = get_value(first_.call<pb::Open>(request)).layout();
  EXPECT_EQ(layout.view().size(), 0);
  write_file("/file", 7);
  fail_over();
  const pb::Layout retried = get_value(first_.call<pb::Open>(request)).layout();
  EXPECT_EQ(retried.layout_id(), layout.layout_id());
  EXPECT_EQ(retried.view().size(), 7);
}

TEST_F(RecallTest, OperatorRecallAndEvictionReplyAfterTheirFences) {
  data_servers_[0].acknowledges_fences = false;
  pb::Recall::Request recall;
  *recall.mutable_location() = make_location("/file");
  auto recalled = operator_->start_call<pb::Recall>(recall);
  pb::Evict::Request eviction;
  eviction.set_client_id(first_.id);
  EXPECT_TRUE(is_blocked(recalled));
  auto evicted = operator_->start_call<pb::Evict>(eviction);
  EXPECT_TRUE(is_blocked(evicted));
  data_servers_[0].acknowledges_fences = true;
  EXPECT_EQ(get_value(operator_->finish_call(std::move(recalled))).recalled_count(), 2);
  get_value(operator_->finish_call(std::move(evicted)));
  EXPECT_EQ(data_servers_[0].fences.back().client_id(), first_.id);
  EXPECT_THAT(second_.refresh_layout(second_layout_).segments(), IsEmpty());

  data_servers_[1].kill_process();
  data_servers_[1].start_process();
  simulator_.run_for(1s);
  EXPECT_EQ(data_servers_[1].fences.size(), 2);
}

TEST_F(RecallTest, RecallOfAnEvictedClientWaitsForItsFence) {
  acquire_first_exclusive();
  data_servers_[0].acknowledges_fences = false;
  pb::Evict::Request eviction;
  eviction.set_client_id(first_.id);
  ASSERT_TRUE(is_blocked(operator_->start_call<pb::Evict>(eviction)));
  pb::Recall::Request request;
  request.set_client_id(first_.id);
  const auto recall = operator_->start_call<pb::Recall>(request);
  EXPECT_TRUE(is_blocked(recall));
  data_servers_[0].acknowledges_fences = true;
  EXPECT_FALSE(is_blocked(recall));
}

TEST_F(RecallTest, SyncReadsShareOnlyRoundsThatStartAfterTheirArrival) {
  first_.open_file("/file");
  first_.answers_flushes = false;
  pb::SyncRead::Request request;
  request.set_layout_id(second_layout_.layout_id());
  *request.mutable_range() = encode_range({10, 20});
  auto earlier = second_.start_call<pb::SyncRead>(request);
  EXPECT_TRUE(is_blocked(earlier, 100ms));
  auto later = second_.start_call<pb::SyncRead>(request);
  auto concurrent = second_.start_call<pb::SyncRead>(request);
  EXPECT_TRUE(is_blocked(later, 100ms));
  first_.answers_flushes = true;
  EXPECT_FALSE(is_blocked(concurrent));
  ASSERT_EQ(first_.flushes.size(), 2);
  EXPECT_EQ(decode_range(first_.flushes[0].range()), (ByteRange{10, kMaxFileSize}));
}

}  // namespace
}  // namespace leasefs::metadata
