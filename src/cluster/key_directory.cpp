#include "cluster/key_directory.h"

#include "etcd/store/certificates.h"
#include "rpc/key_name.h"
#include "system/files.h"

namespace leasefs::cluster {
namespace {

namespace fs = std::filesystem;

// A new server key beside derived keys would be that of a different cluster.
Result<rpc::Key> load_or_generate_server_key(const fs::path& directory) {
  if (!fs::exists(directory / "server.key")) {
    if (!fs::exists(directory / "operator.key") && !fs::exists(directory / "client.key")) {
      return rpc::generate_server_key();
    }
    return make_error(ErrorCode::kNotFound, "{} has keys, but not the server.key they derive from",
                      directory.string());
  }
  return load_server_key(directory / "server.key");
}

}  // namespace

Result<rpc::Key> load_server_key(const fs::path& path) {
  ASSIGN_OR_RETURN(rpc::Key key, rpc::load_key(path));
  if (key.role == rpc::Role::kServer) return key;
  return make_error(ErrorCode::kAccessDenied, "{} is not a server key", path.string());
}

Result<std::vector<fs::path>> create_missing_keys(const fs::path& directory,
                                                  const std::vector<uint32_t>& user_ids,
                                                  uint16_t serial) {
  RETURN_IF_ERROR(system::create_private_directory(directory));
  ASSIGN_OR_RETURN(rpc::Key server_key, load_or_generate_server_key(directory));
  std::vector<rpc::Key> keys = {server_key};
  if (serial == 0 || user_ids.empty()) {
    for (const rpc::Role role : {rpc::Role::kOperator, rpc::Role::kClient}) {
      keys.push_back(rpc::derive_key(server_key, role, std::nullopt, serial));
    }
  }
  for (uint32_t user_id : user_ids) {
    keys.push_back(rpc::derive_key(server_key, rpc::Role::kClient, user_id, serial));
  }

  std::vector<fs::path> created_paths;
  for (const rpc::Key& key : keys) {
    const std::string name = rpc::format_key_name(key.role, key.user_id, key.serial) + ".key";
    if (fs::exists(directory / name)) continue;
    RETURN_IF_ERROR(rpc::save_key(key, created_paths.emplace_back(directory / name)));
  }
  if (!fs::exists(directory / "etcdctl")) {
    ASSIGN_OR_RETURN(etcd::TlsCredentials credentials, etcd::issue_credentials(server_key));
    RETURN_IF_ERROR(
        etcd::save_credentials(credentials, created_paths.emplace_back(directory / "etcdctl")));
  }
  return created_paths;
}

}  // namespace leasefs::cluster
