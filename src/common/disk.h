// One directory of files, behind an interface so that the simulator can lose unsynced writes.
#pragma once

#include <string>
#include <vector>

#include "common/async.h"
#include "common/buffer.h"

namespace leasefs {

// Operations start at once, may complete in any order, and keep the file and their buffers alive.
class DiskFile {
 public:
  virtual ~DiskFile() = default;

  // `offset` and the total size must be multiples of kBlockSize. A buffer that is not aligned may
  // cost a copy. After a crash, each block that was not synced independently holds its old or its
  // new content.
  virtual Future<Status> write(uint64_t offset, BufferList buffers) = 0;
  // Any `offset` and `length`. The result is shorter only at the end of the file.
  virtual Future<Result<Buffer>> read(uint64_t offset, size_t length) = 0;
  // Starts to read the range into the cache, and completes without waiting for its bytes.
  virtual Future<Status> prefetch(uint64_t offset, size_t length) = 0;
  // Makes completed writes and the size durable. After an error, their state is unknown.
  virtual Future<Status> sync() = 0;
  virtual Future<Status> truncate(uint64_t size) = 0;
  // Reserves space, which reads as zeros, and extends the size to at least `offset + length`.
  // It does nothing on a file system where that would not make writes faster.
  virtual Future<Status> allocate(uint64_t offset, uint64_t length) = 0;
};

struct DiskEntry {
  std::string name;
  uint64_t size = 0;
  Status status;  // Of the query for `size`.
};

struct OpenedFile {
  std::shared_ptr<DiskFile> file;
  uint64_t size = 0;
};

struct DiskSpace {
  uint64_t capacity_bytes = 0;
  uint64_t free_bytes = 0;
  std::string file_system_id;  // Equal for the disks that share this space; empty if unknown.
  bool is_unlinked = false;    // The path by which the directory was opened no longer leads to it.
  uint64_t inode_count = 0;    // 0 if the file system has no limit.
  uint64_t free_inode_count = 0;
};

// Creating, renaming and removing are durable after sync_directory().
class Disk {
 public:
  enum class OpenMode {
    kExisting,
    kCreateIfMissing,
    kUncached,  // An existing file, only for reads, which go to the device.
  };

  virtual ~Disk() = default;

  virtual Future<Result<OpenedFile>> open_file(std::string name, OpenMode mode) = 0;
  virtual Future<Status> remove_file(std::string name) = 0;
  // Replaces `new_name` atomically.
  virtual Future<Status> rename_file(std::string old_name, std::string new_name) = 0;
  virtual Future<Status> sync_directory() = 0;
  // Sorted by name.
  virtual Future<Result<std::vector<DiskEntry>>> list_files() = 0;
  virtual Future<Result<DiskSpace>> get_space() = 0;
};

}  // namespace leasefs
