#include "fuse/lifecycle/mount_point.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/syscall.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <thread>

#include "common/units.h"
#include "fuse/process/process_inspection.h"
#include "system/mount_table.h"
#include "system/process.h"

namespace leasefs::fuse {
namespace {

constexpr unsigned kMoveMountBeneath = 0x200;  // Of Linux 6.5.

// A request that is queued while the watchdog of a crashed daemon exits gets ECONNABORTED.
bool is_dead_mount(const std::filesystem::path& path) {
  struct stat status{};
  return system::read_mount_table()[path] == system::kLeasefsMountType &&
         stat(path.c_str(), &status) != 0 && (errno == ENOTCONN || errno == ECONNABORTED);
}

Status detach_mount(const std::filesystem::path& path) {
  if (umount2(path.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  ASSIGN_OR_RETURN(system::ChildProcess process,
                   system::ChildProcess::start({"fusermount3", "-u", "-z", path}));
  while (!process.has_exited()) std::this_thread::sleep_for(10ms);
  if (!is_dead_mount(path)) return {};
  return make_error(ErrorCode::kIo, "cannot detach the dead mount at {}", path.native());
}

Status detach_dead_mounts(const std::filesystem::path& mount_point) {
  while (is_dead_mount(mount_point)) {
    spdlog::warn("replacing the dead mount at {}", mount_point.native());
    RETURN_IF_ERROR(detach_mount(mount_point));
  }
  return {};
}

}  // namespace

// glibc 2.34 has no wrapper for the call.
system::FileDescriptor clone_mount(const std::filesystem::path& path) {
  return system::FileDescriptor(static_cast<int>(
      syscall(SYS_open_tree, AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC)));
}

Result<std::filesystem::path> resolve_mount_point(const std::filesystem::path& path) {
  // Unlike canonical(), realpath() does not access the last component unless a slash follows it.
  const std::filesystem::path trimmed_path = path.has_filename() ? path : path.parent_path();
  std::array<char, PATH_MAX> buffer{};
  if (realpath(trimmed_path.c_str(), buffer.data()) == nullptr) {
    return make_system_error(errno, path.native());
  }
  std::filesystem::path resolved_path = buffer.data();
  std::error_code error;
  if (is_dead_mount(resolved_path) || is_directory(resolved_path, error)) return resolved_path;
  return make_system_error(error ? error.value() : ENOTDIR, resolved_path.native());
}

Status MountAttachment::attach_mount(
    const std::function<Status(const std::filesystem::path&)>& mount_at) {
  // libfuse cannot mount on a dead mount, so the new one starts in a temporary directory.
  std::string directory = "/tmp/leasefs-mount-XXXXXX";
  if (is_dead_mount(mount_point_) && clone_mount("/").get_number() >= 0 &&
      mkdtemp(directory.data()) != nullptr) {
    const absl::Cleanup remove_directory = [&] {
      umount2(directory.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
      rmdir(directory.c_str());
    };
    RETURN_IF_ERROR(mount_at(directory));
    return move_beneath_dead_mount(directory);
  }
  RETURN_IF_ERROR(detach_dead_mounts(mount_point_));
  return mount_at(mount_point_);
}

// Sends no request to the new mount, which nobody serves yet.
Status MountAttachment::move_beneath_dead_mount(const std::filesystem::path& source) {
  ASSIGN_OR_RETURN(const FileIdentity root, get_cached_identity(source.c_str()));
  const system::FileDescriptor clone = clone_mount(source);
  if (clone.get_number() < 0) return make_system_error(errno, "open_tree");
  const auto move_clone = [&](unsigned flags) {
    return syscall(SYS_move_mount, clone.get_number(), "", AT_FDCWD, mount_point_.c_str(),
                   MOVE_MOUNT_F_EMPTY_PATH | flags) == 0;
  };
  moved_device_ = root.device;
  if (move_clone(kMoveMountBeneath)) {
    spdlog::warn("replacing the dead mount at {}", mount_point_.native());
    if (umount2(mount_point_.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW) == 0) return {};
  } else {
    RETURN_IF_ERROR(detach_dead_mounts(mount_point_));
    if (move_clone(0)) return {};
  }
  return make_system_error(errno, "replace the dead mount at " + mount_point_.native());
}

void MountAttachment::detach_moved_mount() {
  if (!moved_device_) return;
  const Result<FileIdentity> root = get_cached_identity(mount_point_.c_str());
  if (root && root->device == moved_device_) {
    umount2(mount_point_.c_str(), MNT_DETACH | UMOUNT_NOFOLLOW);
  }
}

}  // namespace leasefs::fuse
