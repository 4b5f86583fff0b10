// The limits of messages and tables whose content grows with the state.
#include "metadata/layout/soft_layout_service.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

using ReplyPagesTest = ClusterFixture;

TEST_F(ReplyPagesTest, ServeUntilWaitsForFencesThatExceedOneHeartbeat) {
  constexpr size_t kFenceCount = 100;
  simulator_.set_size_limit("fence_delivery_bytes", 1);
  simulator_.set_size_limit("heartbeat_fence_bytes", 256);
  FakeDataServer& server = data_servers_.front();
  server.acknowledges_fences = false;
  std::vector<Pending<pb::Evict>> evictions;
  for (size_t index = 0; index < kFenceCount; ++index) {
    pb::Evict::Request request;
    ScriptedClient& client = add_client();
    client.open_file("/file", pb::IOMODE_READ);
    request.set_client_id(client.id);
    evictions.push_back(operator_->start_call<pb::Evict>(request));
  }
  simulator_.run_for(1s);
  EXPECT_EQ(server.heartbeat_reply.fences_size(), 0);
  EXPECT_EQ(server.heartbeat_reply.serve_until(), 0);

  server.acknowledges_fences = true;
  simulator_.run_for(1s);
  EXPECT_EQ(server.fences.size(), kFenceCount);
  EXPECT_EQ(server.fence_message_count, kFenceCount);
  EXPECT_GT(server.heartbeat_reply.serve_until(), 0);
}

TEST_F(ReplyPagesTest, PagesOfALayoutDescriptionListEachHolderOnce) {
  simulator_.set_size_limit("holder_page_bytes", 1);
  std::vector<LayoutId> expected_ids;
  for (int index = 0; index < 4; ++index) {
    const pb::Iomode iomode = index % 2 == 0 ? pb::IOMODE_WRITE : pb::IOMODE_READ;
    expected_ids.push_back(add_client().open_file("/file", iomode).layout_id());
  }
  std::ranges::sort(expected_ids);
  pb::DescribeLayout::Request request;
  *request.mutable_location() = make_location("/file");
  for (const LayoutId expected_id : expected_ids) {
    const auto page = get_value(operator_->call<pb::DescribeLayout>(request));
    ASSERT_EQ(page.holders_size(), 1);
    EXPECT_EQ(page.holders(0).layout_id(), expected_id);
    EXPECT_EQ(page.has_more_holders(), expected_id != expected_ids.back());
    request.set_first_layout_id(expected_id + 1);
  }
  request.clear_first_layout_id();
  request.set_omit_holders(true);
  EXPECT_EQ(get_value(operator_->call<pb::DescribeLayout>(request)).holders_size(), 0);
}

class LayoutLimitTest : public ClusterFixture {
 protected:
  LayoutLimitTest() : ClusterFixture(2, journal::JournalOptions()) {}
};

TEST_F(LayoutLimitTest, DescriptorIsReopenedAtTheLimitOfLayouts) {
  ScriptedClient& client = add_client();
  const pb::Layout ended = client.open_file("/ended");
  client.close_layout(ended);
  std::vector<Pending<pb::Open>> opens;
  for (size_t index = 0; index < kMaxLayoutCount; ++index) {
    opens.push_back(client.start_call<pb::Open>(make_open_request("/other", pb::IOMODE_READ)));
    if (opens.size() < 256) continue;
    for (auto& open : std::exchange(opens, {})) ASSERT_TRUE(client.finish_call(std::move(open)));
  }
  EXPECT_EQ(get_error_code(client.call<pb::Open>(make_open_request("/ended"))),
            ErrorCode::kLimitExceeded);
  pb::Open::Request request = make_open_request("/ended");
  request.set_previous_ticket(ended.ticket());
  EXPECT_TRUE(client.call<pb::Open>(request));
}

}  // namespace
}  // namespace leasefs::metadata
