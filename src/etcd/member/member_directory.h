// The files beside etcd's own that say whether a member's directory may vote.
#pragma once

#include <filesystem>

#include "system/files.h"

namespace leasefs::etcd {

struct LogSummary;

// Held by `leasefs etcd run` and by the etcd that replaces it.
Result<system::FileLock> lock_directory(const std::filesystem::path& directory);

// Declares that `directory` may vote as it is: it belongs to a new cluster, or it was moved on
// purpose. The mark is bound to its own inode, so a copy of the directory does not have it.
Status mark_directory_current(const std::filesystem::path& directory);
bool is_directory_current(const std::filesystem::path& directory);

// Marks `directory` and exempts it. An empty one may then create a cluster with a majority of its
// like. Otherwise the member that is waiting on it starts without the others. While a member
// runs on it, an empty or copied directory is refused: the operator then means the second use.
Status initialize_directory(const std::filesystem::path& directory);
bool has_exemption(const std::filesystem::path& directory, const LogSummary& log);
void remove_exemption(const std::filesystem::path& directory);
// A rollback may have brought the exemption of a log back, so none outlasts a restart.
Status remove_stored_exemption(const std::filesystem::path& directory);

// Empties the directory for a learner, and keeps the data until remove_replaced_data().
Status retire_data(const std::filesystem::path& directory);
Status remove_replaced_data(const std::filesystem::path& directory);
// Empties the directory for a learner, and keeps the data: no other member has its entries.
Status archive_foreign_data(const std::filesystem::path& directory, uint64_t cluster_id);

}  // namespace leasefs::etcd
