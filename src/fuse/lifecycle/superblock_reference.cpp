#include "fuse/lifecycle/superblock_reference.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/mount.h>
#include <sys/syscall.h>
#include <unistd.h>

#include "fuse/lifecycle/mount_point.h"
#include "fuse/process/process_inspection.h"

namespace leasefs::fuse {
namespace {

// The descriptor is negative unless `path` is on `device`.
system::FileDescriptor open_on_device(const std::filesystem::path& path, dev_t device) {
  system::FileDescriptor descriptor(open(path.c_str(), O_PATH | O_CLOEXEC));
  const Result<FileIdentity> identity = get_cached_identity(descriptor.get_proc_path().c_str());
  if (!identity || identity->device != device) return system::FileDescriptor(-1);
  return descriptor;
}

}  // namespace

void SuperblockReference::set_mount(const std::filesystem::path& mount_point, dev_t device) {
  mount_point_ = mount_point;
  device_ = device;
}

bool SuperblockReference::is_mount_attached() const {
  const Result<FileIdentity> root = get_cached_identity(mount_point_.c_str());
  return root && root->device == device_;
}

bool SuperblockReference::add_user(pid_t thread_id) {
  const MutexLock lock(mutex_);
  if (!descriptor_) {
    system::FileDescriptor descriptor = open_reference(thread_id);
    if (descriptor.get_number() < 0) return false;
    descriptor_.emplace(std::move(descriptor));
  }
  ++user_count_;
  return true;
}

void SuperblockReference::remove_user() {
  const MutexLock lock(mutex_);
  if (--user_count_ == 0) descriptor_.reset();
}

void SuperblockReference::drop_reference() {
  const MutexLock lock(mutex_);
  descriptor_.reset();
}

system::FileDescriptor SuperblockReference::open_reference(pid_t thread_id) const {
  system::FileDescriptor root = open_on_device(mount_point_, device_);
  if (root.get_number() < 0) {
    system::FileDescriptor directory =
        open_on_device(fmt::format("/proc/{}/cwd", thread_id), device_);
    if (directory.get_number() < 0) return directory;
    // A clone keeps no bind mount busy. A detached mount cannot be cloned, but may be kept busy.
    system::FileDescriptor clone = clone_mount(directory.get_proc_path());
    return clone.get_number() >= 0 ? std::move(clone) : std::move(directory);
  }
  if (makes_mount_busy_) return root;
  // Unlike an open file, this descriptor does not make the mount busy. It needs CAP_SYS_ADMIN.
  return system::FileDescriptor(static_cast<int>(
      syscall(SYS_fspick, root.get_number(), "", FSPICK_EMPTY_PATH | FSPICK_CLOEXEC)));
}

}  // namespace leasefs::fuse
