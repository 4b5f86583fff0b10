#include "preload/connections.h"

#include <fcntl.h>

namespace leasefs::preload {
namespace {

Result<client::ClientConfig> load_matching_config(const fuse::MountIdentity& mount,
                                                  const char* path) {
  ASSIGN_OR_RETURN(auto config, client::load_client_config(path));
  if (fuse::make_cluster_name(config.session.metadata_addresses) == mount.cluster_name)
    return config;
  return make_error(ErrorCode::kInvalidArgument, "metadata_servers differs from the mount's {}",
                    mount.cluster_name.data());
}

// A user who cannot read the mount's key may name a personal one in LEASEFS_CONFIG.
Result<client::ClientConfig> find_config(const fuse::MountIdentity& mount) {
  auto config = load_matching_config(mount, mount.config_path.data());
  if (config) return config;
  auto personal_config = load_matching_config(mount, "");
  if (personal_config) return personal_config;
  return make_error(config.error().code, "{}; {}", config.error().message,
                    personal_config.error().message);
}

}  // namespace

Result<DelegatedFile::Handle> Connections::open_file(const fuse::MountIdentity& mount,
                                                     FileId file_id, int access_mode) {
  Result<Connection>& connection = find_or_connect(mount);
  if (!connection) return tl::unexpected(connection.error());
  pb::Open::Request request;
  request.mutable_location()->set_base_id(file_id);
  request.set_read(access_mode != O_WRONLY);
  request.set_write(access_mode != O_RDONLY);
  ASSIGN_OR_RETURN(auto file,
                   connection->context->run_task(connection->session->open(std::move(request))));
  return DelegatedFile::Handle{connection->context.get(), std::move(file), access_mode != O_RDONLY};
}

void Connections::disconnect_all() {
  const std::scoped_lock lock(mutex_);
  for (auto& [cluster_name, connection] : connections_) {
    if (!connection) continue;
    std::ignore = connection->context->run_task(connection->session->disconnect());
    connection->context->release(connection->session);
  }
  connections_.clear();
}

Result<Connections::Connection> Connections::connect(const fuse::MountIdentity& mount) {
  ASSIGN_OR_RETURN(auto config, find_config(mount));
  Connection connection{std::make_unique<client::Context>(std::move(config))};
  ASSIGN_OR_RETURN(connection.session, connection.context->connect_session());
  return connection;
}

Result<Connections::Connection>& Connections::find_or_connect(const fuse::MountIdentity& mount) {
  const std::scoped_lock lock(mutex_);
  auto position = connections_.find(mount.cluster_name.data());
  if (position == connections_.end()) {
    position = connections_.emplace(mount.cluster_name.data(), connect(mount)).first;
  }
  return position->second;
}

}  // namespace leasefs::preload
