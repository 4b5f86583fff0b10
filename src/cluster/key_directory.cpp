#include "cluster/key_directory.h"

#include "etcd/store/certificates.h"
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
                                                  const std::vector<uint32_t>& user_ids) {
  RETURN_IF_ERROR(system::create_private_directory(directory));
  ASSIGN_OR_RETURN(rpc::Key server_key, load_or_generate_server_key(directory));
  std::vector<std::pair<std::string, rpc::Key>> keys = {
      {"server.key", server_key},
      {"operator.key", rpc::derive_key(server_key, rpc::Role::kOperator)},
      {"client.key", rpc::derive_key(server_key, rpc::Role::kClient)}};
  for (uint32_t user_id : user_ids) {
    keys.emplace_back(fmt::format("user-{}.key", user_id),
                      rpc::derive_key(server_key, rpc::Role::kClient, user_id));
  }

  std::vector<fs::path> created_paths;
  for (const auto& [name, key] : keys) {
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
