// A rename looks up its source and then its target. If both have one inode, the kernel takes them
// for hard links and reports success without a request. That is wrong if another machine has made
// the same rename between the two lookups. See journal/bugs/rename-with-several-winners.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>

#include "fuse/names/node_table.h"

namespace leasefs::fuse {

// Remembers the lookups that no other request of their thread has followed. Thread-safe.
class RenameLookups {
 public:
  // Call it for each lookup that has found `file_id`. Returns the name under which the thread's
  // preceding request has found the same inode, if that is another one.
  std::optional<NodeTable::Name> add_lookup(pid_t thread_id, const NodeTable::Name& name,
                                            FileId file_id);
  // Call it if that lookup gets ESTALE. The kernel repeats it at once if it had cached the name.
  void record_refusal(pid_t thread_id, FileId file_id);
  // Call it for each request but a lookup, a read and a write.
  void observe_request(pid_t thread_id, NodeId node_id, bool is_modifying);

 private:
  struct Lookup {
    NodeTable::Name name;
    FileId file_id = 0;
    LocalTime time;
    std::optional<NodeTable::Name> previous_name;  // The result of add_lookup().
    bool is_repetition = false;                    // Of a refused lookup.
    bool is_refused = false;
  };
  using Key = std::pair<pid_t, FileId>;

  // Every thread of another PID namespace has the id 0, so their lookups are kept by inode.
  static Key make_key(pid_t thread_id, FileId file_id) {
    return {thread_id, thread_id == 0 ? file_id : 0};
  }

  Mutex mutex_;
  absl::flat_hash_map<Key, Lookup> lookups_ ABSL_GUARDED_BY(mutex_);
  FileId refused_file_id_ ABSL_GUARDED_BY(mutex_) = 0;  // Of the last refusal for the thread id 0.
  LocalTime removal_time_ ABSL_GUARDED_BY(mutex_);      // Of the expired lookups.
};

}  // namespace leasefs::fuse
