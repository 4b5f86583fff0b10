// The removed names whose inodes are kept for a retention time. See journal/trash.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <string_view>

#include "metadata/state/state.pb.h"
#include "protocol/limits.h"

namespace leasefs::metadata {

// Its size in a snapshot.
uint64_t estimate_trash_entry_bytes(const stored::TrashEntry& entry);

class TrashTable {
 public:
  // The second member of each is an entry id.
  using PathKey = std::pair<std::string_view, uint64_t>;
  using ExpiryKey = std::pair<int64_t, uint64_t>;
  using InodeKey = std::pair<FileId, uint64_t>;
  using Entries = absl::btree_map<uint64_t, std::shared_ptr<const stored::TrashEntry>>;

  // Returns false if the entry's id is in use.
  bool add_entry(const stored::TrashEntry& entry);
  // The entry must exist.
  void remove_entry(uint64_t entry_id);

  [[nodiscard]] const stored::TrashEntry* find_entry(uint64_t entry_id) const;
  [[nodiscard]] bool has_inode(FileId file_id) const {
    return find_latest_entry(file_id) != nullptr;
  }
  [[nodiscard]] const stored::TrashEntry* find_latest_entry(FileId file_id) const;
  // The sum of estimate_trash_entry_bytes().
  [[nodiscard]] uint64_t get_entry_bytes() const { return entry_bytes_; }
  [[nodiscard]] const Entries& get_entries() const { return entries_; }
  [[nodiscard]] const absl::btree_set<PathKey>& get_path_index() const { return path_index_; }
  [[nodiscard]] const absl::btree_set<ExpiryKey>& get_expiry_index() const { return expiry_index_; }

  // Nanoseconds by directory id. The deepest one above a removed name applies; 0 means no trash.
  absl::btree_map<FileId, int64_t> retention_times;

 private:
  Entries entries_;  // Shared, so that `path_index_` is also valid in a copy.
  absl::btree_set<PathKey> path_index_;
  absl::btree_set<ExpiryKey> expiry_index_;
  absl::btree_set<InodeKey> inode_index_;
  uint64_t entry_bytes_ = 0;
};

}  // namespace leasefs::metadata
