#include "fuse/mount_point.h"

#include <spdlog/spdlog.h>
#include <sys/mount.h>
#include <sys/stat.h>

#include <array>
#include <climits>
#include <cstdlib>
#include <thread>

#include "common/units.h"
#include "system/mount_table.h"
#include "system/process.h"

namespace leasefs::fuse {
namespace {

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

}  // namespace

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

Status detach_dead_mounts(const std::filesystem::path& mount_point) {
  while (is_dead_mount(mount_point)) {
    spdlog::warn("replacing the dead mount at {}", mount_point.native());
    RETURN_IF_ERROR(detach_mount(mount_point));
  }
  return {};
}

}  // namespace leasefs::fuse
