// System calls of the daemon on its own mount, which do what no FUSE notification can. They name a
// file by its id in a private directory. Unlike the root, that directory is never locked by a call
// that waits for the file's inode lock. See journal/fuse-kernel-size.md.
//
// A *barrier* is chown(path, -1, -1). The kernel sends that SETATTR request while no write call on
// the inode is running, and always caches the size in the reply.
// A *probe* is a lookup and a query of the cached size. It needs neither the inode lock nor a
// writable mount, but the kernel may discard its reply.
// An *invalidation* writes the cached pages back, and then makes the kernel drop them by an open().
#pragma once

#include <fcntl.h>

#include <atomic>
#include <filesystem>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "common/mutex.h"
#include "common/units.h"
#include "protocol/limits.h"

namespace leasefs::fuse {

// How long a request waits for a barrier that its own caller might be blocking.
inline constexpr Duration kBarrierTimeout = 1s;
// The highest node id without an alias number, which no file reaches.
inline constexpr uint64_t kPrivateDirectoryId = (uint64_t{1} << 56) - 1;

struct PrivateCallResult {
  int error_number = 0;
  bool has_reached_mount = false;
  pid_t thread_id = 0;
  uint64_t cached_size = 0;  // Of a probe.
};

// Thread-safe. Copies share their state.
class InodeBarrier {
 public:
  struct PrivateName {
    FileId file_id = 0;
    bool is_probe = false;
  };

  // Marks the open() for that write-back, which must keep the pages.
  static constexpr int kKeepCacheFlag = O_DSYNC;

  explicit InodeBarrier(const std::filesystem::path& mount_point);

  // Each call runs in a new thread. The result is ready once the kernel has processed the reply.
  std::future<PrivateCallResult> start_barrier(FileId file_id) const;
  // Probes with the same `name_index` can wait for each other.
  [[nodiscard]] std::future<PrivateCallResult> start_probe(FileId file_id,
                                                           size_t name_index = 0) const;
  // A probe through a descriptor of another thread, which needs no name.
  [[nodiscard]] std::future<PrivateCallResult> start_descriptor_probe(pid_t thread_id,
                                                                      int descriptor) const;
  [[nodiscard]] std::future<PrivateCallResult> start_invalidation(FileId file_id,
                                                                  bool may_have_stores) const;
  // Makes the kernel queue a GETATTR of the private directory, behind every earlier request.
  void start_queue_marker() const;
  // Makes the kernel cache the private directory, whose lookup needs the lock of the root. It has
  // no further effect until forget_private_directory().
  void cache_private_directory() const;
  // Call these two for each LOOKUP and FORGET of that directory.
  void record_directory_lookup() const { ++state_->directory_reference_count; }
  void forget_private_directory(uint64_t reference_count) const {
    state_->directory_reference_count -= reference_count;
    state_->is_directory_cached = false;
  }
  // True if a call that began at `start_time` seems to wait for the lock of the root, because the
  // kernel has reclaimed the private directory. The holder may be waiting for any inode lock.
  [[nodiscard]] bool is_call_blocked(LocalTime start_time) const {
    return state_->directory_reference_count == 0 &&
           std::chrono::steady_clock::now() - start_time > kBarrierTimeout;
  }
  // Waits a limited time for that lookup, during which an unmount would fail with EBUSY.
  void wait_for_private_directory() const;
  // False if the latest call could not reach the mount, for example because it was moved.
  [[nodiscard]] bool is_available() const { return state_->is_available; }

  [[nodiscard]] bool is_private_directory(std::string_view name) const {
    return name == state_->directory_name;
  }
  // For a name in the private directory.
  static std::optional<PrivateName> parse_private_name(std::string_view name);

 private:
  struct State {
    std::string directory_name;  // Random, because it bypasses the files' own directories.
    std::atomic<bool> is_available = true;
    std::atomic<bool> is_directory_cached = false;
    std::atomic<uint64_t> directory_reference_count = 0;  // Of the kernel.
    Mutex mutex;
    std::filesystem::path mount_point ABSL_GUARDED_BY(mutex);
    std::future<PrivateCallResult> directory_lookup ABSL_GUARDED_BY(mutex);
  };
  // Returns -1 and sets errno after a failure.
  using SystemCallFunction = int (*)(const char* path, PrivateCallResult& result);

  // An absolute `name` is outside the private directory.
  static PrivateCallResult run_call(State& state, const std::string& name,
                                    SystemCallFunction function);
  std::future<PrivateCallResult> start_call(const std::string& name,
                                            SystemCallFunction function) const;

  std::shared_ptr<State> state_;
};

}  // namespace leasefs::fuse
