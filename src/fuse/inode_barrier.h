// Lets the daemon take the kernel's lock of an inode, which no FUSE notification can. The daemon
// calls chown(path, -1, -1) on a private name in its own mount. The kernel sends that SETATTR
// request, the *barrier*, while no write call on the inode is running, and always caches the size
// in the reply. See journal/fuse-kernel-size.md.
#pragma once

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "common/units.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// How long a request waits for a barrier that its own caller might be blocking.
inline constexpr Duration kBarrierTimeout = 1s;

// Thread-safe. Copies share their state.
class InodeBarrier {
 public:
  explicit InodeBarrier(const std::filesystem::path& mount_point);

  // Sends a barrier from a new thread. The result is ready once the kernel has processed the reply.
  std::future<void> start_barrier(FileId file_id) const;
  // False once the daemon could not reach its mount point, for example because it was moved.
  [[nodiscard]] bool is_available() const { return state_->is_available; }

  // Returns the file that `name` in the root directory stands for, if it is a private name.
  [[nodiscard]] std::optional<FileId> parse_private_name(std::string_view name) const;

 private:
  struct State {
    std::filesystem::path mount_point;
    std::string name_prefix;  // Random, because a private name bypasses the file's directories.
    std::atomic<bool> is_available = true;
  };

  std::shared_ptr<State> state_;
};

}  // namespace leasefs::fuse
