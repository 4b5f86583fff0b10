// The process's clients: one for each configuration file that a mount has named.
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
  Result<DelegatedFile::Handle> open_file(const std::string& config_path, FileId file_id,
                                          int access_mode);
  // Ends the leases and stops the threads. Close every file first.
  void disconnect_all();

 private:
  struct Connection {
    std::unique_ptr<client::Context> context;
    std::unique_ptr<client::Session> session;
  };

  static Result<Connection> connect(const std::string& config_path);
  Result<Connection>& find_or_connect(const std::string& config_path);

  std::mutex mutex_;
  std::map<std::string, Result<Connection>> connections_;
};

}  // namespace leasefs::preload
