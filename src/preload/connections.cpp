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

void Connections::create_context(const fuse::MountIdentity& mount) {
  const std::scoped_lock lock(mutex_);
  const auto [position, is_new] = connections_.try_emplace(mount.cluster_name.data());
  if (!is_new) return;
  position->second.context = find_config(mount).map([](client::ClientConfig config) {
    return std::make_unique<client::Context>(std::move(config));
  });
}

Result<DelegatedFile::Handle> Connections::open_file(const fuse::MountIdentity& mount,
                                                     FileId file_id, int access_mode) {
  std::unique_lock lock(mutex_);
  Connection& connection = connections_.at(mount.cluster_name.data());
  lock.unlock();
  if (!connection.context) return tl::unexpected(connection.context.error());
  client::Context& context = **connection.context;
  std::call_once(connection.connect_flag, [&] { connection.session = context.connect_session(); });
  if (!connection.session) return tl::unexpected(connection.session.error());
  pb::Open::Request request;
  request.mutable_location()->set_base_id(file_id);
  request.set_read(access_mode != O_WRONLY);
  request.set_write(access_mode != O_RDONLY);
  ASSIGN_OR_RETURN(auto file, context.run_task((*connection.session)->open(std::move(request))));
  return DelegatedFile::Handle{&context, std::move(file), access_mode != O_RDONLY};
}

void Connections::disconnect_all() {
  const std::scoped_lock lock(mutex_);
  for (auto& [cluster_name, connection] : connections_) {
    if (!connection.session || !*connection.session) continue;
    client::Context& context = **connection.context;
    std::ignore = context.run_task((*connection.session)->disconnect());
    context.release(*connection.session);
  }
  connections_.clear();
}

}  // namespace leasefs::preload
