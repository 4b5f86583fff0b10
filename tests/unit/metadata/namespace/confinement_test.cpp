// Per-user keys while the user database changes or fails, and tickets that outlive their rights.
#include "metadata/namespace/group_cache.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class ConfinementTest : public ClusterFixture {
 protected:
  static constexpr uint32_t kUserId = 1000;

  ConfinementTest() {
    options_.look_up_groups = [this](uint32_t /*user_id*/) { return group_ids_; };
    for (size_t count = 0; count < metadata_nodes_.size(); ++count) fail_over();
    wait_for_data_servers();
    EXPECT_TRUE(add_user(2000, {50}).make_node("/team", S_IFDIR | 0770));
    user_ = &add_client(rpc::Role::kClient, kUserId);
    user_->credentials.set_user_id(kUserId);
  }

  std::optional<ErrorCode> look_up_name() { return get_error_code(user_->stat_path("/team/name")); }

  Result<std::vector<uint32_t>> group_ids_ = std::vector<uint32_t>{100, 50};
  ScriptedClient* user_ = nullptr;
};

TEST_F(ConfinementTest, RemovalFromAGroupTakesEffect) {
  EXPECT_EQ(look_up_name(), ErrorCode::kNotFound);
  group_ids_ = std::vector<uint32_t>{100};
  simulator_.run_for(GroupCache::kEntryLifetime + 1s);
  EXPECT_EQ(look_up_name(), ErrorCode::kAccessDenied);
}

TEST_F(ConfinementTest, FailingUserDatabaseDelaysUsersWithoutARecentAnswer) {
  const auto group_ids = std::exchange(group_ids_, make_error(ErrorCode::kIo, "unreachable"));
  EXPECT_EQ(look_up_name(), ErrorCode::kRetryLater);
  EXPECT_TRUE(user_->call<pb::Renew>());
  const auto error = std::exchange(group_ids_, group_ids);
  simulator_.run_for(2s);
  EXPECT_EQ(look_up_name(), ErrorCode::kNotFound);
  group_ids_ = error;
  simulator_.run_for(GroupCache::kEntryLifetime - 5s);
  EXPECT_EQ(look_up_name(), ErrorCode::kNotFound);
  simulator_.run_for(6s);
  EXPECT_EQ(look_up_name(), ErrorCode::kRetryLater);
}

TEST_F(ConfinementTest, LinkNeedsTheRightToReadAndWriteAnotherUsersFile) {
  ScriptedClient& owner = add_user(2000, {50});
  for (const uint32_t mode : {0600, 0640, 0620, 04660, 0660}) {
    const std::string path = fmt::format("/team/{:o}", mode);
    ASSERT_TRUE(owner.make_node(path, S_IFREG | mode));
    pb::Link::Request request;
    request.mutable_source()->set_path(path);
    request.mutable_target()->set_path(path + ".link");
    EXPECT_EQ(get_error_code(user_->call<pb::Link>(request)),
              mode == 0660 ? std::nullopt : std::optional(ErrorCode::kNotPermitted))
        << path;
    request.mutable_target()->set_path(path + ".own");
    EXPECT_TRUE(owner.call<pb::Link>(request));
  }
}

TEST_F(ConfinementTest, OldTicketCannotMarkARewrittenFile) {
  const pb::Layout layout = user_->open_file("/file");
  user_->close_layout(layout);
  simulator_.run_for(2 * options_.lease);
  pb::Open::Request truncation = make_open_request("/file");
  truncation.set_truncate(true);
  ScriptedClient& writer = add_client();
  writer.close_layout(get_value(writer.call<pb::Open>(truncation)).layout());

  pb::MarkIncomplete::Request request;
  request.set_ticket(layout.ticket());
  request.set_last_stamp(INT64_MAX);
  request.set_is_incomplete(true);
  *request.mutable_lost_range() = encode_range({0, 4});
  ASSERT_TRUE(user_->call<pb::MarkIncomplete>(request));
  EXPECT_FALSE(get_value(writer.stat_path("/file")).is_incomplete());
}

}  // namespace
}  // namespace leasefs::metadata
