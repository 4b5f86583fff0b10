// The state of a mount's open regular files.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <atomic>
#include <map>
#include <set>

#include "client/session/session.h"
#include "common/mutex.h"
#include "fuse/append_tracker.h"
#include "fuse/kernel_size.h"
#include "fuse/page_digests.h"

namespace leasefs::fuse {

// What the handles of one file share.
struct OpenInode {
  std::atomic<size_t> handle_count = 0;
  std::atomic<size_t> writer_count = 0;  // Of writable handles.
  AppendTracker append_tracker;
  // The latest write at the end of the file whose flags the mount has not looked at.
  std::atomic<uint64_t> unchecked_write_end = 0;
  std::atomic<uint64_t> unchecked_write_size = 0;
  KernelSize kernel_size;
  PageDigests page_digests;
  // Set once a handle that allows a writable shared mapping has been opened.
  std::atomic<bool> needs_page_digests = false;
  // Set once the kernel has read pages into its cache, for a mapping or for splice.
  std::atomic<bool> has_cached_pages = false;

  // Set before the first request that may change the size or the modification time.
  std::atomic<bool> may_be_modified = false;
  // Of the attributes that the kernel received last.
  std::atomic<uint64_t> reported_change_count = 0;
};

struct LockOwner {
  uint64_t id = 0;
  bool is_flock = false;

  auto operator<=>(const LockOwner&) const = default;
};

struct LockOwnerState {
  pid_t process_id = 0;         // Of the last lock request; 0 in another PID namespace.
  bool is_description = false;  // Known to be the open file description, and not a process.
  bool is_marked_closing = false;
};

// One open file description.
struct FuseHandle : std::enable_shared_from_this<FuseHandle> {
  FileId file_id = 0;
  // Reset on the client's runtime when the handle closes.
  std::shared_ptr<client::File> file;
  std::shared_ptr<OpenInode> inode;
  bool is_writable = false;
  pid_t opening_process_id = 0;  // Of a writable handle; 0 if it is unknown.
  bool is_synchronous = false;   // O_SYNC or O_DSYNC.
  // The latest close() of its descriptors was that of a killed process.
  std::atomic<bool> is_unfinished = false;

  std::atomic<bool> allows_stores = false;  // Through a shared mapping.
  std::atomic<bool> has_lost_stores = false;
  std::atomic<bool> has_failed_write = false;
  std::atomic<pid_t> rank_thread_id = 0;  // A writing thread that is known to be an MPI rank's.
  // The server clears set-user-ID and set-group-ID bits at a commit, so the next write commits.
  std::atomic<bool> has_set_id_bits = false;
  // The OpenInode::reported_change_count that the view of a read-only handle is known to include.
  std::atomic<uint64_t> change_count = 0;

  // For the handle of a running executable, with the file's attributes at its start.
  std::atomic<bool> is_executing = false;
  std::atomic<uint64_t> executed_change_count = 0;
  int64_t executed_modify_time_ns = 0;

  std::atomic<pb::LockType> flock_type = pb::LOCK_TYPE_UNLOCKED;
  std::atomic<bool> precedes_lock_loss = false;  // It was open when its file lost locks.
  Mutex lock_mutex;
  std::map<LockOwner, LockOwnerState> lock_owners ABSL_GUARDED_BY(lock_mutex);
};

// Thread-safe.
class OpenFiles {
 public:
  // The handle is valid until remove_handle().
  FuseHandle& add_handle(std::shared_ptr<client::File> file, FileId file_id, bool is_writable);
  void remove_handle(FuseHandle& handle);
  // Returns null if the file is not open.
  std::shared_ptr<OpenInode> find_inode(FileId file_id);
  std::vector<std::shared_ptr<FuseHandle>> list_handles(FileId file_id);
  std::vector<std::shared_ptr<FuseHandle>> list_all_handles();
  // Call it before each reply from which the kernel may cache the size of a file.
  void record_reported_size(const pb::Attributes& attributes);

 private:
  struct Entry {
    std::shared_ptr<OpenInode> inode = std::make_shared<OpenInode>();
    std::set<std::shared_ptr<FuseHandle>> handles;
  };

  struct SizeReport {
    FileId file_id = 0;
    uint64_t size = 0;
    pid_t thread_id = 0;
  };

  void recall_reported_sizes(FileId file_id, KernelSize& kernel_size)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  absl::flat_hash_map<FileId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  // A ring buffer of recently reported sizes. The first handle of a file learns from it which sizes
  // the kernel may have cached during the open.
  std::array<SizeReport, 256> reported_sizes_ ABSL_GUARDED_BY(mutex_){};
  size_t report_count_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace leasefs::fuse
