// The names of all directories. With a Pager, it holds only the changed ones and a cache.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <array>

#include "metadata/state/pager.h"
#include "protocol/limits.h"

namespace leasefs::metadata {

struct NamedInode {
  std::string name;
  FileId file_id = 0;
};

class EntryTable {
 public:
  // Returns 0 if the directory lacks `name`.
  [[nodiscard]] FileId find_entry(FileId directory_id, std::string_view name) const;
  // Returns the first `max_count` names above `start_after`, in ascending order.
  [[nodiscard]] std::vector<NamedInode> list_entries(FileId directory_id,
                                                     std::string_view start_after,
                                                     size_t max_count) const;
  // A `file_id` of 0 removes the entry.
  void set_entry(FileId directory_id, std::string_view name, FileId file_id);

  // As in IdMap.
  void attach_pager(Pager& pager) { pager_ = &pager; }
  void encode_changes(BatchEncoder& batch) const;
  void start_generation() { saving_ = std::exchange(changed_, {}); }
  void finish_saving() { saving_.clear(); }
  // Drops the older half of the cached lookups if there are more than `max_count`.
  void evict_lookups(size_t max_count);

 private:
  // With a Pager, an id of 0 stands for a removed name.
  using Names = absl::btree_map<std::string, FileId>;
  using Directories = absl::btree_map<FileId, Names>;

  [[nodiscard]] bool may_be_stored(FileId directory_id) const {
    return pager_ != nullptr && directory_id < pager_->stored_end_id;
  }
  [[nodiscard]] FileId find_stored_entry(FileId directory_id, std::string_view name) const;

  Directories changed_;
  Directories saving_;  // The changes that a checkpoint is storing.
  Pager* pager_ = nullptr;
  // By key, the results of recent and of earlier reads, also the negative ones.
  mutable std::array<absl::flat_hash_map<std::string, FileId>, 2> lookups_;
};

}  // namespace leasefs::metadata
