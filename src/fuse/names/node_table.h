// The directories, symbolic links and special files that the kernel has cached.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <atomic>
#include <optional>
#include <span>
#include <string>

#include "common/mutex.h"
#include "fuse/process/process_state.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

// The kernel's name for an inode: its file id, with an alias number in the highest byte.
using NodeId = uint64_t;

inline constexpr int kAliasShift = 56;

// The file id of the kernel's root node. A process serves one mount, and sets this before it
// mounts.
inline uint64_t mounted_directory_id = kRootId;

inline uint64_t get_file_id(NodeId node_id) {
  if (node_id == kRootId) return mounted_directory_id;
  return node_id & ((uint64_t{1} << kAliasShift) - 1);
}

// The kernel keeps one parent for each directory node. When a lookup finds the node under another
// one, the kernel moves it, which corrects getcwd() and ".." for the processes inside. It cannot do
// so during a rename, and then repeats the system call once. That second lookup gets a new node.
// See journal/fuse-names.md. Thread-safe.
class NodeTable {
 public:
  struct Name {
    NodeId parent_id = 0;
    std::string text;

    bool operator==(const Name&) const = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Name& name) {  // NOLINT(*-identifier-naming)
      return Hash::combine(std::move(hash), name.parent_id, name.text);
    }
  };

  // Returns the node for an entry reply, and counts the kernel's reference to it.
  NodeId add_reference(pid_t thread_id, const Name& name, const pb::Attributes& attributes);
  void remove_references(NodeId node_id, uint64_t count);
  // Call it for each request.
  void observe_request(pid_t thread_id, NodeId node_id);
  // For a rename by this mount, which the kernel applies to its nodes.
  void apply_rename(const Name& source, const Name& target);

  // Returns the count of leading `names` by which the kernel reaches `node_id` from the directory
  // with the file id `base_id`, if it is known to do so.
  std::optional<size_t> count_names_to(NodeId node_id, uint64_t base_id,
                                       std::span<const std::string> names);

  void update_attributes(NodeId node_id, const pb::Attributes& attributes);
  // Returns nothing for a regular file.
  std::optional<pb::Attributes> get_last_attributes(NodeId node_id);

 private:
  struct Node {
    uint64_t reference_count = 0;
    pb::Attributes attributes;
    Name name;  // Of a directory, as far as the kernel is known to have it.
    // A name under another parent, and the threads that have looked it up and not used the node
    // since, with their system calls.
    Name new_name;
    absl::flat_hash_map<pid_t, std::optional<SystemCall>> moving_threads;
  };

  NodeId select_directory_node(pid_t thread_id, const Name& name, uint64_t file_id)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  [[nodiscard]] bool is_cached_ancestor(NodeId ancestor_id, NodeId node_id) const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void set_name(NodeId node_id, Name name) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  Mutex mutex_;
  absl::flat_hash_map<NodeId, Node> nodes_ ABSL_GUARDED_BY(mutex_);
  absl::flat_hash_map<Name, NodeId> directories_ ABSL_GUARDED_BY(mutex_);
  // By file id, the node that lookups return, if it is not the file id itself.
  absl::flat_hash_map<uint64_t, NodeId> aliases_ ABSL_GUARDED_BY(mutex_);
  // The thread whose last lookup needed a new node. A rename looks up two names.
  std::optional<pid_t> retrying_thread_id_ ABSL_GUARDED_BY(mutex_);
  std::atomic<size_t> moving_node_count_ = 0;
};

}  // namespace leasefs::fuse
