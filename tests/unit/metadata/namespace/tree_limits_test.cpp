// The limits that bound the work of one request on the directory tree.
#include "metadata/state/snapshot.h"
#include "metadata/state/state.h"
#include "protocol/system_attributes.h"
#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

constexpr FileId kFirstId = kRootId + 1;

// Nests `depth` directories with the name "d" and ascending ids below the root, in linear time.
std::string make_nested_snapshot(uint32_t depth) {
  stored::Record record;
  record.set_format_version(kFormatVersion);
  record.set_next_id(kFirstId + depth);
  for (FileId id = kFirstId; id < kFirstId + depth; ++id) {
    stored::Attributes& attributes =
        *record.add_mutations()->mutable_create_inode()->mutable_attributes();
    attributes.set_file_id(id);
    attributes.set_mode(S_IFDIR | 0777);
  }
  for (FileId id = kFirstId + depth - 1; id >= kFirstId; --id) {
    stored::Entry& entry = *record.add_mutations()->mutable_add_entry();
    entry.set_directory_id(id - 1);
    entry.set_name("d");
    entry.set_file_id(id);
  }
  State state;
  LEASEFS_CHECK(apply_record(state, record).has_value());
  return serialize_snapshot(state);
}

// In quadratic time, it would take many minutes.
TEST(DeepTreeTest, SnapshotOfAnEarlierReleaseLoads) {
  constexpr uint32_t kDepth = 200 * 1024;
  State state;
  ASSERT_TRUE(restore_snapshot(make_nested_snapshot(kDepth), state));
  EXPECT_EQ(state.usage.get_usage({pb::QUOTA_KIND_DIRECTORY, kRootId}).file_count, kDepth);
  EXPECT_FALSE(state.usage.check_depth(kFirstId + kDepth - 1));
  EXPECT_TRUE(state.usage.check_depth(kRootId, kFirstId + 1));
}

class TreeLimitsTest : public ClusterFixture {
 protected:
  static constexpr FileId kDeepestId = kRootId + UsageTable::kMaxDepth;

  TreeLimitsTest()
      : ClusterFixture(2, journal::JournalOptions(), make_nested_snapshot(UsageTable::kMaxDepth)) {}

  static pb::Location make_child_location(FileId directory_id, std::string_view name) {
    pb::Location location = make_location(name);
    location.set_base_id(directory_id);
    return location;
  }
  std::optional<ErrorCode> make_child(FileId directory_id, uint32_t mode) {
    pb::MakeNode::Request request;
    *request.mutable_location() = make_child_location(directory_id, "child");
    request.set_mode(mode);
    return get_error_code(operator_->call<pb::MakeNode>(request));
  }
  static Result<pb::GetExtendedAttributes::Reply> read_page(ScriptedClient& client,
                                                            std::string_view cursor) {
    pb::GetExtendedAttributes::Request request;
    *request.mutable_location() = make_location("/private");
    request.set_name(fmt::format("{}{}", kDirectoryPageAttributePrefix, cursor));
    return client.call<pb::GetExtendedAttributes>(request);
  }
};

TEST_F(TreeLimitsTest, NoDirectoryIsCreatedOrMovedBelowTheMaximumDepth) {
  EXPECT_EQ(make_child(kDeepestId, S_IFDIR), ErrorCode::kNameTooLong);
  EXPECT_EQ(make_child(kDeepestId - 1, S_IFDIR), std::nullopt);
  get_value(operator_->make_node("/parent", S_IFDIR | 0777));
  for (const auto& [name, expected_code] :
       {std::pair("d", std::optional(ErrorCode::kNameTooLong)), {"child", std::nullopt}}) {
    pb::Remove::Request removal;
    *removal.mutable_location() = make_child_location(kDeepestId - 1, name);
    removal.set_is_directory(true);
    get_value(operator_->call<pb::Remove>(removal));
    EXPECT_EQ(get_error_code(operator_->rename_path("/d", "/parent/d")), expected_code);
  }
}

TEST_F(TreeLimitsTest, DirectoryPageChecksAccessAndLimitsItsCount) {
  get_value(operator_->make_node("/private", S_IFDIR | 0700));
  for (const char* name : {"/private/a", "/private/b", "/private/c"}) {
    get_value(operator_->make_node(name, S_IFIFO));
  }
  EXPECT_EQ(get_error_code(read_page(add_user(1000, {}), "999999999.")), ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(read_page(*operator_, "999999999.")), ErrorCode::kLimitExceeded);
  pb::ReadDirectory::Reply page;
  ASSERT_TRUE(page.ParseFromString(get_value(read_page(*operator_, "1.a")).value()));
  ASSERT_EQ(page.entries_size(), 1);
  EXPECT_EQ(page.entries(0).name(), "c");
}

}  // namespace
}  // namespace leasefs::metadata
