#include "admin/trash_connection.h"

#include <sys/stat.h>
#include <sys/xattr.h>

#include <cerrno>

#include "protocol/system_attributes.h"
#include "protocol/trash.h"

namespace leasefs::admin {
namespace {

namespace fs = std::filesystem;

class KeyTrashConnection final : public TrashConnection {
 public:
  KeyTrashConnection(BlockingSession& session, AdminClient& admin_client)
      : session_(session), admin_client_(admin_client) {}

  Result<pb::ListTrash::Reply> list_page(const pb::TrashSelection& selection) override {
    pb::ListTrash::Request request;
    *request.mutable_selection() = selection;
    return add_error_subject(selection.path(),
                             admin_client_.call_with_credentials<pb::ListTrash>(request));
  }
  Result<pb::Undelete::Reply> restore_entries(const pb::Undelete::Request& request) override {
    return admin_client_.call_with_credentials<pb::Undelete>(request);
  }
  Status purge_entries(const pb::PurgeTrash::Request& request) override {
    RETURN_IF_ERROR(admin_client_.call_with_credentials<pb::PurgeTrash>(request));
    return {};
  }
  Status set_retention(const std::string& path, pb::SetTrashRetention::Request request) override {
    *request.mutable_location() = client::make_location(path);
    RETURN_IF_ERROR(add_error_subject(
        path, admin_client_.call_with_credentials<pb::SetTrashRetention>(request)));
    return {};
  }
  Result<pb::Attributes> get_attributes(const std::string& path) override {
    return session_.get_attributes(make_cluster_path(path, /*follow_symlink=*/false));
  }
  Status make_directory(const std::string& path, uint32_t mode) override {
    return session_.make_directory(make_cluster_path(path), mode);
  }

 private:
  BlockingSession& session_;
  AdminClient& admin_client_;
};

class MountedTrashConnection final : public TrashConnection {
 public:
  MountedTrashConnection(fs::path mount_point, std::string root_path)
      : mount_point_(std::move(mount_point)), root_path_(std::move(root_path)) {}

  // The name of an attribute is too short for a path, so this lists the deepest existing directory.
  Result<pb::ListTrash::Reply> list_page(const pb::TrashSelection& selection) override {
    fs::path directory = get_local_path(selection.path());
    std::error_code error;
    while (directory != mount_point_ && !fs::is_directory(fs::symlink_status(directory, error))) {
      directory = directory.parent_path();
    }
    pb::ListTrash::Reply page;
    RETURN_IF_ERROR(read_mounted_message(
        directory, fmt::format("{}{}", kTrashPageAttributePrefix, selection.start_entry_id()),
        page));
    page.set_canonical_path(selection.path());
    return page;
  }
  Result<pb::Undelete::Reply> restore_entries(const pb::Undelete::Request& request) override {
    pb::Undelete::Reply reply;
    for (const pb::Undelete::Item& item : request.items()) {
      pb::TrashCommand command;
      *command.mutable_undelete() = item;
      *reply.add_results() = encode_status(send_command(mount_point_, command));
    }
    return reply;
  }
  Status purge_entries(const pb::PurgeTrash::Request& request) override {
    pb::TrashCommand command;
    *command.mutable_purge() = request;
    return send_command(mount_point_, command);
  }
  Status set_retention(const std::string& path, pb::SetTrashRetention::Request request) override {
    pb::TrashCommand command;
    *command.mutable_set_retention() = std::move(request);
    return send_command(get_local_path(path), command);
  }
  Result<pb::Attributes> get_attributes(const std::string& path) override {
    if (!is_within(root_path_, path)) return make_system_error(EXDEV, path);
    struct stat status{};
    if (::lstat(get_local_path(path).c_str(), &status) != 0) return make_system_error(errno, path);
    pb::Attributes attributes;
    attributes.set_mode(status.st_mode);
    return attributes;
  }
  Status make_directory(const std::string& path, uint32_t mode) override {
    const fs::path local_path = get_local_path(path);
    if (::mkdir(local_path.c_str(), mode) == 0) return {};
    return make_system_error(errno, local_path.native());
  }

 private:
  [[nodiscard]] fs::path get_local_path(const std::string& path) const {
    if (path == root_path_) return mount_point_;
    return mount_point_ / path.substr(join_path(root_path_, "").size());
  }

  static Status send_command(const fs::path& directory, const pb::TrashCommand& command) {
    const std::string value = command.SerializeAsString();
    if (::setxattr(directory.c_str(), kTrashCommandAttribute, value.data(), value.size(), 0) == 0) {
      return {};
    }
    if (command.has_undelete() && errno == EPERM) {
      return make_error(ErrorCode::kNotPermitted, "a directory above it {}", kLessPrivateMessage);
    }
    return make_system_error(errno,
                             command.has_undelete() ? "cannot restore it" : directory.native());
  }

  fs::path mount_point_;
  std::string root_path_;
};

}  // namespace

Result<pb::ListTrash::Reply> TrashConnection::list_entries(const std::string& path,
                                                           bool excludes_descendants) {
  pb::TrashSelection selection;
  selection.set_path(path);
  selection.set_excludes_descendants(excludes_descendants);
  google::protobuf::RepeatedPtrField<pb::TrashEntry> entries;
  while (true) {
    Result<pb::ListTrash::Reply> page = list_page(selection);
    if (has_error(page, ErrorCode::kWouldBlock) && selection.start_entry_id() != 0) {
      selection.clear_start_entry_id();
      entries.Clear();
      continue;
    }
    if (!page) return page;
    for (pb::TrashEntry& entry : *page->mutable_entries()) {
      if (excludes_descendants ? entry.path() == page->canonical_path()
                               : is_within(page->canonical_path(), entry.path())) {
        entries.Add(std::move(entry));
      }
    }
    selection.set_start_entry_id(page->next_entry_id());
    if (page->next_entry_id() != 0) continue;
    *page->mutable_entries() = std::move(entries);
    return page;
  }
}

std::unique_ptr<TrashConnection> connect_to_trash(BlockingSession& session,
                                                  AdminClient& admin_client) {
  return std::make_unique<KeyTrashConnection>(session, admin_client);
}

std::unique_ptr<TrashConnection> connect_to_mounted_trash(fs::path mount_point,
                                                          std::string root_path) {
  return std::make_unique<MountedTrashConnection>(std::move(mount_point), std::move(root_path));
}

}  // namespace leasefs::admin
