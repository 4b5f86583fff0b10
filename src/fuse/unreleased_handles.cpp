#include "fuse/unreleased_handles.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "fuse/crash_watchdog.h"
#include "fuse/request.h"

namespace leasefs::fuse {
namespace {

// An unmount ends the connection before it removes the superblock.
constexpr Duration kRemovalTimeout = 2s;
constexpr Duration kRemovalPollInterval = 10ms;

struct ReleaseRequest {
  fuse_in_header header;
  fuse_release_in body;
};

}  // namespace

void UnreleasedHandles::record_release(fuse_session* session, std::string_view message) const {
  ReleaseRequest request{};
  if (message.size() != sizeof(request)) return;
  std::memcpy(&request, message.data(), sizeof(request));
  if (request.header.opcode != FUSE_RELEASE && request.header.opcode != FUSE_RELEASEDIR) return;
  if (request.header.opcode == FUSE_RELEASE && request.body.fh != kInvalidationHandle &&
      !ignores_releases_) {
    const fuse_file_info info{.fh = request.body.fh};
    get_handle(&info).is_released = true;
  }
  if (fuse_session_exited(session) == 0) return;
  // The kernel holds further releases back while max_background ones have no reply.
  const fuse_out_header reply{.len = sizeof(reply), .unique = request.header.unique};
  std::ignore = write(fuse_session_fd(session), &reply, sizeof(reply));
}

void UnreleasedHandles::set_mount(const std::filesystem::path& mount_point, dev_t device) {
  superblock_reference_.set_mount(mount_point, device);
  const std::string path = fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
  superblock_directory_.emplace(open(path.c_str(), O_PATH | O_CLOEXEC));
}

void UnreleasedHandles::add_handle(FuseHandle& handle, pid_t thread_id) {
  if (!handle.is_writable) return;
  handle.holds_superblock = superblock_reference_.add_user(thread_id);
}

void UnreleasedHandles::remove_handle(const FuseHandle& handle) {
  if (handle.holds_superblock) superblock_reference_.remove_user();
}

void UnreleasedHandles::read_queued_releases(fuse_session* session) {
  const Buffer buffer = Buffer::allocate(kRequestBufferSize);
  while (true) {
    const ssize_t size = read(fuse_session_fd(session), buffer.data(), buffer.size());
    if (size > 0) {
      record_release(session, {buffer.data(), static_cast<size_t>(size)});
    } else if (size == 0 || (errno != EINTR && errno != ENOENT)) {
      has_connection_ended_ = size < 0 && errno == ENODEV;
      superblock_reference_.drop_reference();
      return;
    }
  }
}

bool UnreleasedHandles::may_have_writer(const FuseHandle& handle) {
  if (!handle.is_writable || handle.is_released) return false;
  if (!has_connection_ended_ || !handle.is_flushed) return true;
  // A mapping outlives close(), and its program may have died of a forced unmount by now.
  if (handle.allows_stores && handle.inode->has_cached_pages && !handle.is_closed_by_exit) {
    return true;
  }
  if (!is_superblock_removed_) is_superblock_removed_ = wait_for_superblock_removal();
  return !*is_superblock_removed_;
}

bool UnreleasedHandles::wait_for_superblock_removal() const {
  const auto deadline = std::chrono::steady_clock::now() + kRemovalTimeout;
  while (superblock_directory_ &&
         faccessat(superblock_directory_->get_number(), "read_ahead_kb", F_OK, 0) == 0) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kRemovalPollInterval);
  }
  return true;
}

}  // namespace leasefs::fuse
