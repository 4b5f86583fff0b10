// The process's clients: one for each cluster.
#pragma once

#include <map>
#include <mutex>

#include "preload/delegated_file.h"

namespace leasefs::preload {

// Thread-safe.
class Connections {
 public:
  // Connects on first use. A failed connection is not attempted again. `access_mode` is O_RDONLY,
  // O_WRONLY or O_RDWR.
  Result<DelegatedFile::Handle> open_file(const fuse::MountIdentity& mount, FileId file_id,
                                          int access_mode);
  // Ends the leases and stops the threads. Close every file first.
  void disconnect_all();

 private:
  struct Connection {
    std::unique_ptr<client::Context> context;
    std::unique_ptr<client::Session> session;
  };

  static Result<Connection> connect(const fuse::MountIdentity& mount);
  Result<Connection>& find_or_connect(const fuse::MountIdentity& mount);

  std::mutex mutex_;
  std::map<std::string, Result<Connection>> connections_;
};

}  // namespace leasefs::preload
