// The process's clients: one for each cluster.
#pragma once

#include <map>
#include <mutex>

#include "preload/delegated_file.h"

namespace leasefs::preload {

// Thread-safe.
class Connections {
 public:
  // Loads the configuration and starts the threads on first use. Call it before open_file(), on the
  // program's thread, which then cannot meet the descriptors that this uses briefly.
  void create_context(const fuse::MountIdentity& mount);
  // Connects on first use. A failed connection is not attempted again. `access_mode` is O_RDONLY,
  // O_WRONLY or O_RDWR.
  Result<DelegatedFile::Handle> open_file(const fuse::MountIdentity& mount, FileId file_id,
                                          int access_mode);
  // Ends the leases and stops the threads. Close every file first.
  void disconnect_all();

 private:
  struct Connection {
    Result<std::unique_ptr<client::Context>> context;
    std::once_flag connect_flag;
    Result<std::unique_ptr<client::Session>> session;
  };

  std::mutex mutex_;
  std::map<std::string, Connection> connections_;
};

}  // namespace leasefs::preload
