#include "fuse/lifecycle/unreleased_handles.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/fuse.h>
#include <sys/sysmacros.h>
#include <unistd.h>

#include <cstring>
#include <thread>

#include "fuse/lifecycle/crash_watchdog.h"
#include "fuse/requests/request.h"

namespace leasefs::fuse {
namespace {

// An unmount ends the connection before it removes the superblock.
constexpr Duration kRemovalTimeout = 2s;
constexpr Duration kRemovalPollInterval = 10ms;
// A handle whose RELEASE has not followed a close within this time has another descriptor.
constexpr Duration kPendingReleaseTimeout = 2s;
// Of the processes and descriptors that one FLUSH inspects while the mount is attached.
constexpr size_t kMaxInspectedEntryCount = 64;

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
  device_ = device;
  superblock_reference_.set_mount(mount_point, device);
  mount_reference_.set_mount(mount_point, device);
  const std::string path = fmt::format("/sys/class/bdi/{}:{}", major(device), minor(device));
  superblock_directory_.emplace(open(path.c_str(), O_PATH | O_CLOEXEC));
}

void UnreleasedHandles::add_handle(FuseHandle& handle, pid_t thread_id) {
  if (!handle.is_writable) return;
  handle.holds_superblock = superblock_reference_.add_user(thread_id);
  handle.descriptor_holders.add_process(handle.opening_process_id);
  const MutexLock lock(mutex_);
  ++openers_[handle.opening_process_id].handle_count;
}

void UnreleasedHandles::remove_handle(const FuseHandle& handle) {
  if (!handle.is_writable) return;
  record_close(handle);
  if (handle.holds_superblock) superblock_reference_.remove_user();
  const pid_t process_id = handle.opening_process_id;
  const MutexLock lock(mutex_);
  if (--openers_[process_id].handle_count == 0) openers_.erase(process_id);
}

void UnreleasedHandles::record_flush(FuseHandle& handle, pid_t thread_id) {
  if (!handle.is_writable) return;
  if (!handle.holds_superblock) {
    announce_blocking();
    // The last close on such a mount always drops its RELEASE, so a limit would suspect its file.
    const bool may_end_connection = !superblock_reference_.is_mount_attached();
    handle.descriptor_holders.record_close(thread_id, {device_, handle.file_id},
                                           handle.allows_stores,
                                           may_end_connection ? SIZE_MAX : kMaxInspectedEntryCount);
  }
  if (handle.is_closed_by_exit) release_mount(handle);
  record_close(handle);
}

void UnreleasedHandles::record_page_read(FuseHandle& handle, pid_t thread_id) {
  if (!handle.allows_stores || handle.holds_superblock || handle.holds_mount) return;
  if (mount_reference_.add_user(thread_id) && handle.holds_mount.exchange(true)) {
    mount_reference_.remove_user();
  }
}

void UnreleasedHandles::release_mount(FuseHandle& handle) {
  if (!handle.holds_mount.exchange(false)) return;
  announce_blocking();
  mount_reference_.remove_user();
}

void UnreleasedHandles::record_close(const FuseHandle& handle) {
  if (!handle.is_writable || connection_end_time_) return;
  const MutexLock lock(mutex_);
  openers_[handle.opening_process_id].close_time = std::chrono::steady_clock::now();
}

void UnreleasedHandles::read_queued_releases(fuse_session* session) {
  const Buffer buffer = Buffer::allocate(kRequestBufferSize);
  while (true) {
    const ssize_t size = read(fuse_session_fd(session), buffer.data(), buffer.size());
    if (size > 0) {
      record_release(session, {buffer.data(), static_cast<size_t>(size)});
    } else if (size == 0 || (errno != EINTR && errno != ENOENT)) {
      if (size < 0 && errno == ENODEV) connection_end_time_ = std::chrono::steady_clock::now();
      superblock_reference_.drop_reference();
      mount_reference_.drop_reference();
      return;
    }
  }
}

bool UnreleasedHandles::may_have_dropped_release(const FuseHandle& handle) {
  if (!connection_end_time_ || !handle.is_flushed || !handle.descriptor_holders.is_empty())
    return false;
  // Only an abort ends such a connection early, and it may have killed an unknown holder.
  if (handle.holds_superblock) return false;
  const MutexLock lock(mutex_);
  return *connection_end_time_ - openers_[handle.opening_process_id].close_time <
         kPendingReleaseTimeout;
}

bool UnreleasedHandles::may_have_writer(const FuseHandle& handle) {
  if (!handle.is_writable || handle.is_released) return false;
  if (!may_have_dropped_release(handle)) return true;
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
