#include "preload/connections.h"

#include <fcntl.h>

namespace leasefs::preload {

Result<DelegatedFile::Handle> Connections::open_file(const std::string& config_path, FileId file_id,
                                                     int access_mode) {
  Result<Connection>& connection = find_or_connect(config_path);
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
  for (auto& [config_path, connection] : connections_) {
    if (!connection) continue;
    std::ignore = connection->context->run_task(connection->session->disconnect());
    connection->context->release(connection->session);
  }
  connections_.clear();
}

Result<Connections::Connection> Connections::connect(const std::string& config_path) {
  ASSIGN_OR_RETURN(auto config, client::load_client_config(config_path));
  Connection connection{std::make_unique<client::Context>(std::move(config))};
  ASSIGN_OR_RETURN(connection.session, connection.context->connect_session());
  return connection;
}

Result<Connections::Connection>& Connections::find_or_connect(const std::string& config_path) {
  const std::scoped_lock lock(mutex_);
  auto position = connections_.find(config_path);
  if (position == connections_.end()) {
    position = connections_.emplace(config_path, connect(config_path)).first;
  }
  return position->second;
}

}  // namespace leasefs::preload
