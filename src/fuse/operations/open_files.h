// The state of a mount's open regular files.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <map>
#include <set>
#include <shared_mutex>

#include "client/session/session.h"
#include "common/mutex.h"
#include "fuse/intercept/region_table.h"
#include "fuse/mapping/last_page.h"
#include "fuse/mapping/page_digests.h"
#include "fuse/mapping/size_replies.h"
#include "fuse/operations/sync_group.h"
#include "fuse/process/descriptor_holders.h"
#include "fuse/process/process_state.h"
#include "fuse/size/append_tracker.h"
#include "fuse/size/kernel_size.h"
#include "fuse/size/size_log.h"
#include "protocol/range_set.h"

namespace leasefs::fuse {

// What the handles of one file share.
struct OpenInode {
  std::atomic<size_t> handle_count = 0;
  std::atomic<size_t> writer_count = 0;        // Of writable handles.
  std::atomic<size_t> direct_write_count = 0;  // Of running write_directly() calls.
  AppendTracker append_tracker;
  KernelSize kernel_size;
  PageDigests page_digests;
  // Keeps the reads for the page cache from overlapping a truncate of this machine.
  std::shared_mutex page_read_mutex;
  std::atomic<size_t> resize_count = 0;  // Of running resize_pages() calls.
  LastPage last_page;
  SizeReplies size_replies;
  RegionTable region_table;
  SyncGroup sync_group;
  // Set once a handle that allows a writable shared mapping has been opened.
  std::atomic<bool> needs_page_digests = false;
  // Set once the kernel has read pages into its cache, for a mapping or for splice.
  std::atomic<bool> has_cached_pages = false;

  // Set before the first request that may change the size or the modification time.
  std::atomic<bool> may_be_modified = false;
  // Of the attributes that the kernel received last.
  std::atomic<uint64_t> reported_change_count = 0;
  // The highest one since `open_time`.
  std::atomic<uint64_t> max_reported_change_count = 0;
  LocalTime open_time;

  // Call it before the kernel receives attributes with `change_count`.
  void record_reported_change_count(uint64_t change_count);
  [[nodiscard]] bool may_allow_stores() const { return needs_page_digests && writer_count > 0; }
  [[nodiscard]] bool may_have_stores() const { return has_cached_pages && may_allow_stores(); }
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

// The handle of an invalidation, which needs no state; see inode_barrier.h.
inline constexpr uint64_t kInvalidationHandle = 0;

// One open file description.
struct FuseHandle : std::enable_shared_from_this<FuseHandle> {
  static inline std::atomic<uint64_t> next_number = 0;

  const uint64_t number = next_number++;  // Unlike its address, never reused.
  FileId file_id = 0;
  // Reset on the client's runtime when the handle closes.
  std::shared_ptr<client::File> file;
  std::shared_ptr<OpenInode> inode;
  bool is_writable = false;
  std::atomic<pid_t> opening_process_id = 0;  // Of a writable handle; 0 if it is unknown.
  bool is_synchronous = false;                // O_SYNC or O_DSYNC.
  pid_t rank_process_id = 0;                  // The same process if it is an MPI rank, or 0.
  std::atomic<pid_t> reading_process_id = 0;  // The opener of a read-only handle, or 0.
  // The latest close() of its descriptors was that of a killed process.
  std::atomic<bool> is_unfinished = false;
  std::atomic<bool> is_flushed = false;  // A close() has followed its last write.
  // The latest close() was that of its opener, which has exited by itself.
  std::atomic<bool> is_closed_by_exit = false;
  std::atomic<bool> is_released = false;  // Its RELEASE has been read.
  // Only an abort can end the connection before its RELEASE; see superblock_reference.h.
  std::atomic<bool> holds_superblock = false;
  // The same for a handle that may be mapped, by a reference that makes the mount busy.
  std::atomic<bool> holds_mount = false;
  DescriptorHolders descriptor_holders;  // Of a writable handle.
  WriteProgress write_progress;

  std::atomic<bool> is_append = false;  // It was opened with O_APPEND.
  // Its process is known to have libleasefs_intercept.so.
  std::atomic<bool> is_intercepted = false;
  std::atomic<bool> has_malformed_region = false;  // Until that has been reported.

  std::atomic<bool> allows_stores = false;  // Through a shared mapping.
  std::atomic<bool> has_lost_stores = false;
  std::optional<ErrorCode> write_back_error;         // Until it is reported. Guarded by OpenFiles.
  std::atomic<bool> has_refused_rank_write = false;  // Until an fsync() has reported it.
  // From its open() with O_TRUNC until a request shows that this call has returned.
  std::atomic<bool> is_truncating = false;
  // Of that call. They are set before `is_truncating`.
  pid_t truncating_thread_id = 0;
  std::optional<SystemCall> truncating_call;
  // Writing threads that are known to be an MPI rank's, and not to be one's.
  std::atomic<pid_t> rank_thread_id = 0;
  std::atomic<pid_t> other_thread_id = 0;
  // The server clears set-user-ID and set-group-ID bits at a commit, so the next write commits.
  std::atomic<bool> has_set_id_bits = false;
  // The OpenInode::reported_change_count that the view of a read-only handle is known to include.
  std::atomic<uint64_t> change_count = 0;

  // For the handle of a running executable, with the file's attributes at its start.
  std::atomic<bool> is_executing = false;
  std::atomic<uint64_t> executed_change_count = 0;
  uint64_t executed_content_change_count = 0;

  std::atomic<pb::LockType> flock_type = pb::LOCK_TYPE_UNLOCKED;
  std::atomic<bool> precedes_lock_loss = false;  // It was open when its file lost locks.
  Mutex lock_mutex;
  std::map<LockOwner, LockOwnerState> lock_owners ABSL_GUARDED_BY(lock_mutex);

  // Call it for a request that shows that open() has returned.
  void confirm_open() {
    if (is_truncating && is_truncating.exchange(false)) inode->kernel_size.finish_truncating_open();
  }
};

// Thread-safe.
class OpenFiles {
 public:
  // The handle is valid until remove_handle().
  // `size` is set if the open itself gives the kernel a size, as CREATE and O_TRUNC do.
  FuseHandle& add_handle(std::shared_ptr<client::File> file, FileId file_id, bool is_writable,
                         std::optional<uint64_t> size);
  void remove_handle(FuseHandle& handle);
  // Returns null if the file is not open.
  std::shared_ptr<OpenInode> find_inode(FileId file_id);
  std::vector<std::shared_ptr<FuseHandle>> list_handles(FileId file_id);
  std::vector<std::shared_ptr<FuseHandle>> list_all_handles();
  // Gives the error to each open handle of the file, and to those that are opened before one has
  // taken it. Returns false, and records nothing, if too many files have such errors.
  [[nodiscard]] bool record_write_back_error(FileId file_id, ErrorCode code);
  std::optional<ErrorCode> take_write_back_error(FuseHandle& handle);
  // Call it before each LOOKUP or GETATTR reply. `attributes` are not older than `fetch_time`.
  void record_reported_size(const pb::Attributes& attributes, LocalTime fetch_time);
  // For any other reply from which the kernel may cache `size`.
  void record_candidate(FileId file_id, uint64_t size);
  // See KernelSize. Call it without a `size` before that is fetched, and again before the reply.
  void record_overwrite(FileId file_id, std::optional<uint64_t> size);
  // True if a request may be answered with `attributes` that were fetched before it.
  bool may_reuse_attributes(const pb::Attributes& attributes, LocalTime fetch_time);

 private:
  struct Entry {
    std::shared_ptr<OpenInode> inode = std::make_shared<OpenInode>();
    std::set<std::shared_ptr<FuseHandle>> handles;
  };

  // Returns null if the file is not open.
  OpenInode* log_event(const SizeEvent& event) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  absl::flat_hash_map<FileId, Entry> entries_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<FileId, ErrorCode> unreported_errors_ ABSL_GUARDED_BY(mutex_);
  SizeLog size_log_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
