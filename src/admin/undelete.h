// Restores files and trees from the trash.
#pragma once

#include "admin/trash_connection.h"

namespace leasefs::admin {

struct UndeleteOptions {
  std::string path;
  std::string target_path;  // Empty for `path`.
  uint64_t entry_id = 0;    // Of `path` itself, which also selects those below; 0 for the latest.
  Duration max_age{};       // 0 for no limit.
};

struct UndeleteReport {
  uint64_t restored_count = 0;
  std::vector<std::string> skipped_paths;  // These exist, so their entries stay in the trash.
  std::vector<std::string> created_paths;  // Directories that neither existed nor had an entry.
  std::vector<std::string> errors;
};

// Restores the latest entry of `path` and of each path below it, and the directories above it.
Result<UndeleteReport> undelete_tree(TrashConnection& trash, const UndeleteOptions& options);

}  // namespace leasefs::admin
