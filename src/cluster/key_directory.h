// The key files of one cluster.
#pragma once

#include <filesystem>
#include <vector>

#include "rpc/keys.h"

namespace leasefs::cluster {

// Fails unless `path` holds the server key.
Result<rpc::Key> load_server_key(const std::filesystem::path& path);

// Creates whichever of these are missing from `directory`, and returns their paths: server.key,
// operator.key, client.key, user-UID.key for each of `user_ids`, and etcdctl/ with a certificate
// for etcd's own tools. Never replaces a key. With a `serial` number, the derived keys are
// NAME-SERIAL.key, and only those of `user_ids` if that is not empty.
Result<std::vector<std::filesystem::path>> create_missing_keys(
    const std::filesystem::path& directory, const std::vector<uint32_t>& user_ids = {},
    uint16_t serial = 0);

}  // namespace leasefs::cluster
