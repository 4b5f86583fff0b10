// The file system under test, as one worker process reaches it.
#pragma once

#include <mutex>

#include "admin/admin_client.h"
#include "bench/file_client.h"

namespace leasefs::bench {

struct TargetOptions {
  std::string config_path;
  std::vector<std::string> mount_directories;  // If not empty, POSIX calls replace the library.
  bool share_connections = true;
  client::OpenOptions open_options;
};

// Thread-safe. Must outlive its clients.
class Target {
 public:
  static Result<std::unique_ptr<Target>> create(TargetOptions options);

  // Returns a new library client that is connected to every data server, or a client of the mount
  // at `mount_index` modulo the number of mounts.
  Result<std::unique_ptr<FileClient>> connect_client(uint32_t mount_index);
  // With mount directories, only after load_configuration().
  admin::AdminClient& get_admin_client();
  // Has no effect if the configuration is loaded. Not thread-safe.
  Status load_configuration();

 private:
  TargetOptions options_;
  std::unique_ptr<client::Context> context_;
  std::once_flag admin_client_flag_;
  std::unique_ptr<admin::AdminClient> admin_client_;
};

}  // namespace leasefs::bench
