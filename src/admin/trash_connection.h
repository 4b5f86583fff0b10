// The trash methods, sent with a key or through a mount.
#pragma once

#include <memory>

#include "admin/admin_client.h"
#include "admin/mounted_path.h"
#include "protocol/trash.pb.h"

namespace leasefs::admin {

// All paths start at the root of the file system.
class TrashConnection {
 public:
  virtual ~TrashConnection() = default;

  // Returns all pages in one reply.
  Result<pb::ListTrash::Reply> list_entries(const std::string& path, bool excludes_descendants);
  // May include entries outside `selection`.
  virtual Result<pb::ListTrash::Reply> list_page(const pb::TrashSelection& selection) = 0;
  virtual Result<pb::Undelete::Reply> restore_entries(const pb::Undelete::Request& request) = 0;
  virtual Status purge_entries(const pb::PurgeTrash::Request& request) = 0;
  virtual Status set_retention(const std::string& path, pb::SetTrashRetention::Request request) = 0;
  // Does not follow a final symbolic link. Only the mode and the owners are certain to be set.
  virtual Result<pb::Attributes> get_attributes(const std::string& path) = 0;
  virtual Status make_directory(const std::string& path, uint32_t mode) = 0;
};

std::unique_ptr<TrashConnection> connect_to_trash(BlockingSession& session,
                                                  AdminClient& admin_client);
// Needs no key, and reaches only `root_path`, the directory that the mount shows. The paths must be
// canonical. Errors have only the text of their errno.
std::unique_ptr<TrashConnection> connect_to_mounted_trash(std::filesystem::path mount_point,
                                                          std::string root_path);

}  // namespace leasefs::admin
