// The admission of everything that enlarges the metadata.
#include "protocol/trash.pb.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class MetadataSpaceTest : public ClusterFixture {
 protected:
  static constexpr uint64_t kLimitBytes = 64 * kKiB;
  static constexpr size_t kMaxCallCount = 3000;

  MetadataSpaceTest() : ClusterFixture(6, journal::JournalOptions()) {
    store_.get_options().usage.capacity_bytes = 4 * kLimitBytes;
  }

  static std::string get_path(size_t index) { return fmt::format("/directory/{}", index); }

  // Repeats `call` until it fails with `expected_code`, and returns the number of its successes.
  static size_t call_until_refused(ErrorCode expected_code,
                                   const std::function<std::optional<ErrorCode>(size_t)>& call) {
    for (size_t index = 0; index < kMaxCallCount; ++index) {
      if (const std::optional<ErrorCode> code = call(index)) {
        EXPECT_EQ(code, expected_code);
        return index;
      }
    }
    ADD_FAILURE() << "none of " << kMaxCallCount << " calls was refused";
    return kMaxCallCount;
  }

  size_t fill_namespace() {
    pb::MakeNode::Request request;
    *request.mutable_location() = make_location("/directory");
    request.set_mode(S_IFDIR | 0777);
    request.mutable_striping()->set_stripe_count(600);
    get_value(client_.call<pb::MakeNode>(request));
    return call_until_refused(ErrorCode::kNoSpace, [&](size_t index) {
      return get_error_code(client_.make_node(get_path(index), S_IFREG | 0666));
    });
  }

  ScriptedClient& client_ = add_client();
};

TEST_F(MetadataSpaceTest, TrashEntriesAreRefusedAndAPurgeMakesRoom) {
  pb::SetTrashRetention::Request retention;
  *retention.mutable_location() = make_location("/");
  retention.set_retention_ns(Duration(1h).count());
  get_value(client_.call<pb::SetTrashRetention>(retention));
  fill_namespace();
  const size_t removed_count = call_until_refused(ErrorCode::kNoSpace, [&](size_t index) {
    return get_error_code(client_.remove_path(get_path(index)));
  });
  ASSERT_GT(removed_count, 0);
  EXPECT_EQ(
      get_error_code(client_.rename_path(get_path(removed_count), get_path(removed_count + 1))),
      ErrorCode::kNoSpace);

  pb::ListTrash::Request listing;
  listing.mutable_selection()->set_path("/");
  pb::PurgeTrash::Request purge;
  const pb::ListTrash::Reply page = get_value(client_.call<pb::ListTrash>(listing));
  for (const pb::TrashEntry& entry : page.entries()) purge.add_entry_ids(entry.entry_id());
  get_value(client_.call<pb::PurgeTrash>(purge));
  EXPECT_TRUE(client_.remove_path(get_path(removed_count)));
}

TEST_F(MetadataSpaceTest, LocksAreRefusedAndUnlocksWork) {
  const FileId file_id = client_.open_file("/file").file_id();
  const auto set_lock = [&](pb::LockType type, ByteRange range) {
    pb::SetLock::Request request;
    request.set_file_id(file_id);
    request.mutable_lock()->set_type(type);
    *request.mutable_lock()->mutable_range() = encode_range(range);
    return get_error_code(client_.call<pb::SetLock>(request));
  };
  const auto lock_byte = [&](size_t index) {
    return set_lock(pb::LOCK_TYPE_SHARED, {2 * index, 2 * index + 1});
  };
  call_until_refused(ErrorCode::kTooManyLocks, lock_byte);
  fail_over();
  EXPECT_EQ(lock_byte(kMaxCallCount), ErrorCode::kTooManyLocks);
  EXPECT_EQ(set_lock(pb::LOCK_TYPE_UNLOCKED, kWholeFile), std::nullopt);

  // Files in a full namespace can still be locked.
  wait_for_data_servers();
  fill_namespace();
  EXPECT_GT(call_until_refused(ErrorCode::kTooManyLocks, lock_byte), 10);
}

TEST_F(MetadataSpaceTest, OpensAreRefused) {
  fill_namespace();
  const size_t open_count = call_until_refused(ErrorCode::kNoSpace, [&](size_t /*index*/) {
    return get_error_code(client_.call<pb::Open>(make_open_request(get_path(0))));
  });
  EXPECT_GT(open_count, 10);
}

TEST_F(MetadataSpaceTest, WritersMoveNoStripesBeyondTheLimit) {
  const size_t file_count = fill_namespace();
  pb::SetDraining::Request drain;
  drain.set_server_name(data_servers_[0].name);
  drain.set_is_draining(true);
  get_value(operator_->call<pb::SetDraining>(drain));
  simulator_.run_for(2s);
  const size_t written_count = call_until_refused(ErrorCode::kNoSpace, [&](size_t index) {
    const pb::Layout layout = client_.open_file(get_path(index % file_count));
    const auto reply =
        client_.call<pb::LayoutGet>(make_get_request(layout, pb::IOMODE_WRITE, kWholeFile));
    client_.close_layout(layout);
    return get_error_code(reply);
  });
  EXPECT_GT(written_count, 0);
  EXPECT_LT(written_count, file_count / 4);
  EXPECT_TRUE(client_.rename_path(get_path(0), "/directory/longer_name"));
  EXPECT_TRUE(client_.remove_path(get_path(1)));
}

}  // namespace
}  // namespace leasefs::metadata
