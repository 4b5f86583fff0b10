// The budget of READs whose replies stay unsent.
#include "data/service/read_budget.h"

#include "unit/data/server_fixture.h"

namespace leasefs::data {
namespace {

class ReadBudgetTest : public ServerFixture {
 protected:
  rpc::ChannelPointer open_channel() {
    return rpc::Channel::create(hosts_[0].node, hosts_[0].network.connect(get_name(1)), nullptr);
  }
  void start_read(const rpc::ChannelPointer& channel, uint64_t job_id = 0) {
    scope_.spawn(serve_read(channel, job_id));
    simulator_.run_for(10ms);
  }
  Task<> serve_read(rpc::ChannelPointer channel, uint64_t job_id) {
    auto permit = co_await budget_.acquire_permit(channel, ReadBudget::kChannelBytes, job_id);
    if (!permit) co_return;
    unsent_replies_.push_back({Buffer::copy_from("reply")});
    budget_.attach_permit(std::move(*permit), unsent_replies_.back());
  }

  ReadBudget budget_{hosts_[0].node};
  std::vector<BufferList> unsent_replies_;
  TaskScope scope_;
};

TEST_F(ReadBudgetTest, UnsentReplyDelaysOnlyItsChannel) {
  const auto channel = open_channel();
  start_read(channel);
  start_read(channel);
  simulator_.run_for(2 * ReadBudget::kSendTimeout);
  EXPECT_TRUE(channel->is_open());
  ASSERT_EQ(unsent_replies_.size(), 1);
  EXPECT_EQ(unsent_replies_[0][0].get_view(), "reply");
  start_read(open_channel());
  EXPECT_EQ(unsent_replies_.size(), 2);
  unsent_replies_.clear();
  simulator_.run_for(1s);
  EXPECT_EQ(unsent_replies_.size(), 1);
}

TEST_F(ReadBudgetTest, JobDoesNotWaitBehindTheReadsOfAnother) {
  constexpr size_t kJobReadCount = ReadBudget::kJobBytes / ReadBudget::kChannelBytes;
  for (size_t index = 0; index < 2 * kJobReadCount; ++index) start_read(open_channel());
  EXPECT_EQ(unsent_replies_.size(), kJobReadCount);
  start_read(open_channel(), /*job_id=*/1);
  EXPECT_EQ(unsent_replies_.size(), kJobReadCount + 1);
}

TEST_F(ReadBudgetTest, SuspendedJobsLeaveRoomForAnother) {
  for (size_t index = 0; index < 32; ++index) start_read(open_channel(), /*job_id=*/index % 2);
  const size_t reply_count = unsent_replies_.size();
  start_read(open_channel(), /*job_id=*/2);
  EXPECT_EQ(unsent_replies_.size(), reply_count + 1);
}

class ReadBudgetStallTest : public ReadBudgetTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(HasOneJob, ReadBudgetStallTest, testing::Bool());

TEST_P(ReadBudgetStallTest, StalledChannelsAreClosedWhenTheyExhaustTheTotal) {
  const bool has_one_job = GetParam();
  std::vector<rpc::ChannelPointer> channels(
      (has_one_job ? ReadBudget::kJobBytes : ReadBudget::kTotalBytes) / ReadBudget::kChannelBytes);
  uint64_t job_id = 0;
  for (auto& channel : channels) {
    channel = open_channel();
    if (!has_one_job) ++job_id;
    start_read(channel, job_id);
    start_read(channel, job_id);
  }
  start_read(open_channel());
  simulator_.run_for(ReadBudget::kSendTimeout / 2);
  EXPECT_TRUE(std::ranges::all_of(channels, &rpc::Channel::is_open));
  simulator_.run_for(ReadBudget::kSendTimeout);
  EXPECT_TRUE(std::ranges::none_of(channels, &rpc::Channel::is_open));
  EXPECT_EQ(unsent_replies_.size(), channels.size());
  unsent_replies_.clear();
  simulator_.run_for(1s);
  EXPECT_EQ(unsent_replies_.size(), 1);
}

}  // namespace
}  // namespace leasefs::data
