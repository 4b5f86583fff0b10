#include "cli/cluster_connection.h"

namespace leasefs::cli {

Result<admin::BlockingSession*> ClusterConnection::get_session() {
  if (!session_) {
    ASSIGN_OR_RETURN(session_, admin::BlockingSession::connect(context_));
  }
  return session_.get();
}

Result<admin::AdminClient*> ClusterConnection::get_admin_client() {
  if (!admin_client_) {
    auto admin_client = std::make_unique<admin::AdminClient>(context_);
    RETURN_IF_ERROR(admin_client->check_connection());
    admin_client_ = std::move(admin_client);
  }
  return admin_client_.get();
}

void set_cluster_action(CLI::App& command, std::function<Status(ClusterConnection&)> action) {
  struct CommonOptions {
    std::string config_path;
    bool is_json = false;
  };
  auto options = std::make_shared<CommonOptions>();
  add_config_option(command, options->config_path);
  command.add_flag("--json", options->is_json, "Print the result as JSON");
  set_action(command, [options, action = std::move(action)]() -> Status {
    ASSIGN_OR_RETURN(auto config, client::load_client_config(options->config_path));
    ClusterConnection cluster(std::move(config), options->is_json);
    return action(cluster);
  });
}

}  // namespace leasefs::cli
