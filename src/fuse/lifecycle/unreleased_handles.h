// Tells the handles of running programs from closed ones when a mount ends. RELEASE is
// asynchronous, so the handles of a program that has exited may still be open in the daemon. See
// journal/bugs/queued-release.md.
#pragma once

#include <fuse_lowlevel.h>

#include <optional>
#include <string_view>

#include "fuse/lifecycle/superblock_reference.h"
#include "fuse/operations/open_files.h"
#include "system/files.h"

namespace leasefs::fuse {

class UnreleasedHandles {
 public:
  // Call it while the file system is mounted.
  void set_mount(const std::filesystem::path& mount_point, dev_t device);
  [[nodiscard]] dev_t get_device() const { return device_; }
  // Call them when `thread_id` opens `handle`, and after its file is closed. Thread-safe.
  void add_handle(FuseHandle& handle, pid_t thread_id);
  void remove_handle(const FuseHandle& handle);
  // Call it before the reply to each FLUSH. Thread-safe.
  void record_flush(FuseHandle& handle, pid_t thread_id);
  // Call it before `handle` reads pages for the kernel's cache. Thread-safe.
  void record_page_read(FuseHandle& handle, pid_t thread_id);
  // Call it at the start of a RELEASE, because the mount may be busy until then. Thread-safe.
  void release_mount(FuseHandle& handle);
  // Call it for each request that is read from /dev/fuse, because libfuse discards those that it
  // reads after fuse_session_exit(). Thread-safe.
  void record_release(fuse_session* session, std::string_view message) const;
  // Call it before requests start to fail, which makes programs close unfinished files.
  void ignore_releases() { ignores_releases_ = true; }
  // Call it after the request loop. Other requests stay unanswered until the connection ends, so
  // that no program closes a file because of their failure.
  void read_queued_releases(fuse_session* session);
  // True if a program may have had `handle` open for writing when the mount ended. May block.
  bool may_have_writer(const FuseHandle& handle);

 private:
  // A process that has opened writable handles.
  struct Opener {
    size_t handle_count = 0;
    // Of their latest FLUSH or RELEASE. An exit sends every FLUSH before the first RELEASE.
    LocalTime close_time;
  };

  void record_close(const FuseHandle& handle);
  // True if the latest close of `handle` counts as its last, whose RELEASE the kernel has dropped.
  bool may_have_dropped_release(const FuseHandle& handle);
  // False if a file or a mount point still refers to the superblock after a timeout.
  [[nodiscard]] bool wait_for_superblock_removal() const;

  // Its users are the writable handles.
  SuperblockReference superblock_reference_{/*makes_mount_busy=*/false};
  // Its users are those that may be mapped and could not get the other reference.
  SuperblockReference mount_reference_{/*makes_mount_busy=*/true};
  dev_t device_ = 0;
  // The directory in /sys/class/bdi, which exists as long as the superblock.
  std::optional<system::FileDescriptor> superblock_directory_;
  std::atomic<bool> ignores_releases_ = false;
  // Set if the connection has ended. The kernel has then dropped its queued requests.
  std::optional<LocalTime> connection_end_time_;
  std::optional<bool> is_superblock_removed_;
  Mutex mutex_;
  absl::flat_hash_map<pid_t, Opener> openers_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
