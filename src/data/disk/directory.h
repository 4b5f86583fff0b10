// The data directory as a whole: the identity of its owner, and its state at startup.
#pragma once

#include "data/disk/storage.h"
#include "data/disk/storage.pb.h"

namespace leasefs::data {

inline constexpr const char* kKeyPoliciesName = "key-policies";
inline constexpr const char* kServerListName = "servers";

inline constexpr std::string_view kIdentityName = "identity";

struct DirectoryContents {
  pb::DiskIdentity identity;  // With a cluster_id of 0 until the server has registered.
  std::vector<DiskEntry> files;
};

// Removes temporary files and makes the directory durable. Refuses a directory of another server,
// and one that has logs but no intact identity.
Task<Result<DirectoryContents>> open_directory(Storage& storage, std::string server_name);

// Reads the identity from the device. Returns false if only its second copy is intact.
Task<Result<bool>> verify_identity(Storage& storage);

// Replaces the stored identity atomically. Calls must not overlap.
Task<Status> save_identity(Storage& storage, pb::DiskIdentity identity);

}  // namespace leasefs::data
