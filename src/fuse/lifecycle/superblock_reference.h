// Keeps the mount's superblock, and so its connection, alive after an unmount that is not forced.
// The kernel then delivers the RELEASE of the last file. See journal/bugs/detached-mount-end.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/mutex.h"
#include "system/files.h"

namespace leasefs::fuse {

// Thread-safe. No method sends a request to the mount.
class SuperblockReference {
 public:
  // A reference that does not make the mount busy needs CAP_SYS_ADMIN.
  explicit SuperblockReference(bool makes_mount_busy) : makes_mount_busy_(makes_mount_busy) {}

  // Call it before the first request.
  void set_mount(const std::filesystem::path& mount_point, dev_t device);
  [[nodiscard]] bool is_mount_attached() const;
  // Call it during a request of `thread_id`. Returns false, and adds no user, if the daemon cannot
  // get the reference.
  [[nodiscard]] bool add_user(pid_t thread_id);
  // The last user drops the reference, which ends the connection of an unmounted file system.
  void remove_user();
  // Drops the reference regardless of its users. Call it after the last add_user().
  void drop_reference();

 private:
  // The descriptor is negative after an error.
  [[nodiscard]] system::FileDescriptor open_reference(pid_t thread_id) const;

  const bool makes_mount_busy_;
  std::filesystem::path mount_point_;
  dev_t device_ = 0;
  Mutex mutex_;
  size_t user_count_ ABSL_GUARDED_BY(mutex_) = 0;
  std::optional<system::FileDescriptor> descriptor_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
