// The names of all directories.
#pragma once

#include <absl/container/btree_map.h>

#include <string>
#include <vector>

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
  // Returns the last name that list_entries() would, or `start_after` if there is none.
  [[nodiscard]] std::string skip_entries(FileId directory_id, std::string start_after,
                                         size_t max_count) const;
  // A `file_id` of 0 removes the entry.
  void set_entry(FileId directory_id, std::string_view name, FileId file_id);

 private:
  using Names = absl::btree_map<std::string, FileId>;

  absl::btree_map<FileId, Names> directories_;  // Without the empty ones.
};

}  // namespace leasefs::metadata
