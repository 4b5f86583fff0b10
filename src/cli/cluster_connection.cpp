#include "cli/cluster_connection.h"

#include "protocol/system_attributes.h"

namespace leasefs::cli {

Result<client::Context*> ClusterConnection::get_context() {
  if (!context_) {
    ASSIGN_OR_RETURN(auto config, client::load_client_config(config_path_));
    context_.emplace(std::move(config));
  }
  return &*context_;
}

Result<std::string> ClusterConnection::resolve_path(const std::string& path,
                                                    FinalSymlink final_symlink) {
  ASSIGN_OR_RETURN(const auto mounted, admin::find_mounted_path(path, final_symlink));
  if (!mounted) return admin::strip_cluster_prefix(path);
  if (config_path_.empty()) {
    ASSIGN_OR_RETURN(config_path_,
                     admin::read_mounted_attribute(mounted->mount_point, kConfigPathAttribute));
  }
  ASSIGN_OR_RETURN(auto* session, get_session());
  return admin::translate_mounted_path(*session, *mounted);
}

Result<std::optional<admin::MountedPath>> ClusterConnection::find_keyless_path(
    const std::string& path, FinalSymlink final_symlink) {
  if (get_context()) return std::nullopt;
  return admin::find_mounted_path(path, final_symlink);
}

Status resolve_paths(ClusterConnection& cluster, std::span<std::string> paths,
                     FinalSymlink final_symlink) {
  for (std::string& path : paths) {
    ASSIGN_OR_RETURN(path, cluster.resolve_path(path, final_symlink));
  }
  return {};
}

Result<admin::BlockingSession*> ClusterConnection::get_session() {
  if (!session_) {
    ASSIGN_OR_RETURN(auto* context, get_context());
    ASSIGN_OR_RETURN(session_, admin::BlockingSession::connect(*context));
  }
  return session_.get();
}

Result<admin::AdminClient*> ClusterConnection::get_admin_client() {
  if (!admin_client_) {
    ASSIGN_OR_RETURN(auto* context, get_context());
    auto admin_client = std::make_unique<admin::AdminClient>(*context);
    RETURN_IF_ERROR(admin_client->check_connection());
    admin_client_ = std::move(admin_client);
  }
  return admin_client_.get();
}

void set_cluster_action(CLI::App& command, ClusterAction action,
                        std::shared_ptr<std::vector<ClusterAction>> preparations) {
  struct CommonOptions {
    std::string config_path;
    bool is_json = false;
  };
  auto options = std::make_shared<CommonOptions>();
  add_config_option(command, options->config_path);
  command.add_flag("--json", options->is_json, "Print the result as JSON");
  set_action(
      command,
      [options, action = std::move(action), preparations = std::move(preparations)]() -> Status {
        ClusterConnection cluster(options->config_path, options->is_json);
        for (const ClusterAction& prepare : *preparations) RETURN_IF_ERROR(prepare(cluster));
        return action(cluster);
      });
}

}  // namespace leasefs::cli
