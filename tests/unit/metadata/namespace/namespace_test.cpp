#include <sys/stat.h>

#include "unit/metadata/cluster_fixture.h"

namespace leasefs::metadata {
namespace {

class NamespaceTest : public ClusterFixture {
 protected:
  static Result<pb::SetAttributes::Reply> set_attributes(ScriptedClient& client,
                                                         std::string_view path,
                                                         pb::SetAttributes::Request request) {
    *request.mutable_location() = make_location(path);
    return client.call<pb::SetAttributes>(request);
  }
  uint32_t get_permissions(std::string_view path) {
    return get_value(root_.stat_path(path)).mode() & ALLPERMS;
  }

  ScriptedClient& root_ = add_user(0, {0});
  ScriptedClient& owner_ = add_user(1000, {100, 101});
  ScriptedClient& other_ = add_user(2000, {200});
};

TEST_F(NamespaceTest, ResolvesSymbolicLinksAndRefusesBadPaths) {
  get_value(root_.make_node("/a", S_IFDIR | 0755));
  const FileId file_id = write_file("/a/file");
  get_value(root_.make_node("/a/up", S_IFLNK, "../a/"));
  get_value(root_.make_node("/loop", S_IFLNK, "/loop"));

  EXPECT_EQ(get_value(root_.stat_path("//a/up/./up/file")).file_id(), file_id);
  EXPECT_EQ(get_value(root_.stat_path("/..")).file_id(), kRootId);
  EXPECT_EQ(get_error_code(root_.stat_path("/loop")), ErrorCode::kSymlinkLoop);
  EXPECT_EQ(get_error_code(root_.stat_path("/a/file/")), ErrorCode::kNotDirectory);
  EXPECT_EQ(get_error_code(root_.stat_path("/a/missing/file")), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(root_.stat_path(std::string(255, 'n'))), ErrorCode::kNotFound);
  EXPECT_EQ(get_error_code(root_.stat_path(std::string(256, 'n'))), ErrorCode::kNameTooLong);
  EXPECT_EQ(get_error_code(root_.stat_path(std::string("a\0b", 3))), ErrorCode::kInvalidArgument);
}

TEST_F(NamespaceTest, RenameFollowsPosixRulesAndKeepsLinkCounts) {
  for (const char* path : {"/a", "/a/b", "/c", "/empty"}) {
    get_value(root_.make_node(path, S_IFDIR | 0755));
  }
  write_file("/c/file");
  EXPECT_EQ(get_error_code(root_.rename_path("/a", "/a/b/a")), ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error_code(root_.rename_path("/a", "/c")), ErrorCode::kNotEmpty);
  EXPECT_EQ(get_error_code(root_.rename_path("/a", "/c/file")), ErrorCode::kNotDirectory);
  EXPECT_EQ(get_error_code(root_.rename_path("/c/file", "/empty")), ErrorCode::kIsDirectory);

  get_value(root_.rename_path("/a/b", "/empty"));
  EXPECT_EQ(get_value(root_.stat_path("/a")).link_count(), 2);
  EXPECT_EQ(get_value(root_.stat_path("/")).link_count(), 5);
  EXPECT_EQ(get_value(root_.stat_path("/empty/..")).file_id(), kRootId);
  EXPECT_EQ(get_status().inode_count(), 5);
}

TEST_F(NamespaceTest, EnforcesModesAndStickyDirectories) {
  get_value(owner_.make_node("/private", S_IFDIR | 0700));
  owner_.open_file("/file");
  EXPECT_EQ(get_error_code(other_.stat_path("/private/file")), ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(other_.call<pb::Open>(make_open_request("/file"))),
            ErrorCode::kAccessDenied);
  EXPECT_EQ(get_error_code(other_.remove_path("/file")), ErrorCode::kNotPermitted);
  EXPECT_EQ(get_error_code(other_.rename_path("/file", "/mine")), ErrorCode::kNotPermitted);
  EXPECT_EQ(get_error_code(other_.make_node("/null", S_IFCHR | 0666)), ErrorCode::kNotPermitted);
  EXPECT_TRUE(owner_.remove_path("/file"));
}

TEST_F(NamespaceTest, SetGroupIdDirectoryPassesItsGroupOn) {
  get_value(owner_.make_node("/shared", S_IFDIR | S_ISGID | 0777));
  const pb::Attributes directory =
      get_value(other_.make_node("/shared/directory", S_IFDIR | 0755)).attributes();
  EXPECT_EQ(directory.group_id(), 100);
  EXPECT_EQ(directory.mode(), S_IFDIR | S_ISGID | 0755);
  get_value(other_.make_node("/shared/program", S_IFREG | S_ISGID | 0755));
  EXPECT_EQ(get_permissions("/shared/program"), 0755);
  get_value(other_.make_node("/shared/locked", S_IFREG | S_ISGID | 0644));
  EXPECT_EQ(get_permissions("/shared/locked"), S_ISGID | 0644);
}

TEST_F(NamespaceTest, OwnerChangesAndWritesClearSetIdBits) {
  get_value(owner_.make_node("/program", S_IFREG | 06777));
  pb::SetAttributes::Request change;
  change.set_user_id(2000);
  EXPECT_EQ(get_error_code(set_attributes(owner_, "/program", change)), ErrorCode::kNotPermitted);
  change.Clear();
  change.set_group_id(200);
  EXPECT_EQ(get_error_code(set_attributes(owner_, "/program", change)), ErrorCode::kNotPermitted);
  change.set_group_id(101);
  get_value(set_attributes(owner_, "/program", change));
  EXPECT_EQ(get_permissions("/program"), 0777);

  change.Clear();
  change.set_mode(06777);
  EXPECT_EQ(get_error_code(set_attributes(other_, "/program", change)), ErrorCode::kNotPermitted);
  get_value(set_attributes(owner_, "/program", change));
  get_value(other_.call<pb::LayoutCommit>(make_commit_request(other_.open_file("/program"), 1, 1)));
  EXPECT_EQ(get_permissions("/program"), 0777);
}

TEST_F(NamespaceTest, KeyOfOneUserCannotActAsAnother) {
  ScriptedClient& client = add_client(rpc::Role::kClient, 1000);
  EXPECT_EQ(get_error_code(client.stat_path("/")), ErrorCode::kNotPermitted);
  client.credentials.set_user_id(1000);
  EXPECT_TRUE(client.stat_path("/"));
  EXPECT_FALSE(client.call<pb::Rebalance>());
  EXPECT_FALSE(client.call<pb::Heartbeat>());
}

TEST_F(NamespaceTest, ListsLargeDirectoryInPages) {
  constexpr int kEntryCount = 1500;
  for (int index = 0; index < kEntryCount; ++index) {
    get_value(root_.make_node(fmt::format("/{:04}", index), S_IFIFO | 0644));
  }
  pb::ReadDirectory::Request request;
  const auto first = get_value(root_.call<pb::ReadDirectory>(request));
  ASSERT_TRUE(first.has_more());
  request.set_start_after(first.entries().rbegin()->name());
  const auto second = get_value(root_.call<pb::ReadDirectory>(request));
  EXPECT_FALSE(second.has_more());
  EXPECT_EQ(first.entries_size() + second.entries_size(), kEntryCount);
}

TEST_F(NamespaceTest, LimitsExtendedAttributes) {
  owner_.open_file("/file");
  const auto set_value = [&](ScriptedClient& client, const std::string& name, size_t size) {
    pb::SetExtendedAttribute::Request request;
    *request.mutable_location() = make_location("/file");
    request.set_name(name);
    request.set_value(std::string(size, 'v'));
    return get_error_code(client.call<pb::SetExtendedAttribute>(request));
  };
  EXPECT_EQ(set_value(other_, "user.a", 1), ErrorCode::kAccessDenied);
  EXPECT_EQ(set_value(owner_, "trusted.a", 1), ErrorCode::kNotPermitted);
  EXPECT_EQ(set_value(owner_, "system.nfs4_acl", 1), ErrorCode::kNotSupported);
  EXPECT_EQ(set_value(owner_, "system.posix_acl_access", 1), ErrorCode::kInvalidArgument);
  EXPECT_EQ(set_value(owner_, "user.a", 64 * kKiB + 1), ErrorCode::kNoSpace);
  for (const char* name : {"user.a", "user.b", "user.c"}) {
    EXPECT_EQ(set_value(owner_, name, 64 * kKiB), std::nullopt);
  }
  EXPECT_EQ(set_value(owner_, "user.d", 64 * kKiB), ErrorCode::kNoSpace);
}

TEST_F(NamespaceTest, UnlinkedFileLivesUntilItsLastLayoutCloses) {
  const FileId file_id = write_file("/file");
  const pb::Layout layout = root_.open_file("/file");
  get_value(root_.remove_path("/file"));
  EXPECT_TRUE(
      get_value(root_.call<pb::LayoutCommit>(make_commit_request(layout, 1, 1))).is_applied());
  simulator_.run_for(1s);
  EXPECT_TRUE(data_servers_[0].files.contains(file_id));

  root_.close_layout(layout);
  simulator_.run_for(1s);
  for (const FakeDataServer& server : data_servers_) {
    EXPECT_THAT(server.deleted_file_ids, testing::ElementsAre(file_id));
  }
}

TEST_F(NamespaceTest, DeletingFileWithoutDataSendsNothingToDataServers) {
  const size_t update_count = data_servers_[0].update_count;
  root_.close_layout(root_.open_file("/lock_test"));
  get_value(root_.remove_path("/lock_test"));
  simulator_.run_for(2s);
  EXPECT_EQ(data_servers_[0].update_count, update_count);
  EXPECT_THAT(data_servers_[0].fences, testing::IsEmpty());
}

TEST_F(NamespaceTest, OrdersDeletionOnlyOfFileIdsThatItIssued) {
  const FileId deleted_id = root_.open_file("/file").layout_id();
  data_servers_[0].heartbeat.add_stored_file_ids(deleted_id);
  data_servers_[0].heartbeat.add_stored_file_ids(deleted_id + 1000);
  simulator_.run_for(1s);
  EXPECT_THAT(data_servers_[0].deleted_file_ids, testing::ElementsAre(deleted_id));
}

}  // namespace
}  // namespace leasefs::metadata
