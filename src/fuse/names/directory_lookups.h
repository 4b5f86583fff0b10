// After an rmdir() or a rename(), the kernel marks the directory that it has looked up under the
// removed name as dead: it lists as empty from then on. So the request must remove that directory
// and no other, but it carries only the name.
#pragma once

#include <absl/hash/hash.h>

#include <array>

#include "fuse/names/node_table.h"

namespace leasefs::fuse {

// Remembers the latest lookup of each thread. Thread-safe.
class DirectoryLookups {
 public:
  // `directory_id` is 0 if the lookup has found no directory.
  void record_lookup(pid_t thread_id, const NodeTable::Name& name, FileId directory_id) {
    const size_t hash = absl::HashOf(thread_id, name);
    const MutexLock lock(mutex_);
    entries_[get_index(thread_id, hash)] = {hash, directory_id};
  }
  // Returns nothing unless the thread's latest lookup was that of `name`.
  std::optional<FileId> find_directory(pid_t thread_id, const NodeTable::Name& name) {
    const size_t hash = absl::HashOf(thread_id, name);
    const MutexLock lock(mutex_);
    const Entry& entry = entries_[get_index(thread_id, hash)];
    return entry.hash == hash ? std::optional(entry.directory_id) : std::nullopt;
  }

 private:
  struct Entry {
    size_t hash = 0;
    FileId directory_id = 0;
  };
  static constexpr size_t kEntryCount = 16384;

  // Every thread of another PID namespace has the id 0.
  static size_t get_index(pid_t thread_id, size_t hash) {
    return (thread_id != 0 ? static_cast<size_t>(thread_id) : hash) % kEntryCount;
  }

  Mutex mutex_;
  std::array<Entry, kEntryCount> entries_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
