#include "cli/cluster_connection.h"

#include "protocol/system_attributes.h"

namespace leasefs::cli {

Result<client::Context*> ClusterConnection::get_context() {
  if (!context_) {
    ASSIGN_OR_RETURN(auto config, client::load_client_config(config_path_));
    if (acts_as_superuser_ && config.key.role >= rpc::Role::kOperator) {
      config.session.credentials.set_user_id(0);
    }
    context_.emplace(std::move(config));
  }
  return &*context_;
}

Result<const client::ClientConfig*> ClusterConnection::get_config() {
  ASSIGN_OR_RETURN(auto* context, get_context());
  return &context->get_config();
}

Result<std::optional<admin::MountedPath>> ClusterConnection::find_checked_path(
    const std::string& path, FinalSymlink final_symlink) {
  ASSIGN_OR_RETURN(auto mounted, admin::find_mounted_path(path, final_symlink));
  if (!mounted) return std::nullopt;
  if (config_path_.empty()) {
    ASSIGN_OR_RETURN(config_path_, admin::read_directory_attribute(*mounted, kConfigPathAttribute));
  }
  ASSIGN_OR_RETURN(auto* session, get_session());
  RETURN_IF_ERROR(admin::check_mounted_path(*session, *mounted));
  return mounted;
}

Result<admin::ClusterPath> ClusterConnection::resolve_path(const std::string& path,
                                                           FinalSymlink final_symlink) {
  ASSIGN_OR_RETURN(const auto mounted, find_checked_path(path, final_symlink));
  if (mounted) return admin::translate_mounted_path(*mounted);
  return admin::make_cluster_path(admin::strip_cluster_prefix(path),
                                  /*follow_symlink=*/final_symlink != FinalSymlink::kKeep);
}

Result<std::string> ClusterConnection::resolve_path_text(const std::string& path,
                                                         FinalSymlink final_symlink) {
  ASSIGN_OR_RETURN(const auto mounted, find_checked_path(path, final_symlink));
  return mounted ? admin::get_canonical_path(*mounted) : admin::strip_cluster_prefix(path);
}

Result<std::optional<admin::MountedPath>> ClusterConnection::find_keyless_path(
    const std::string& path, FinalSymlink final_symlink) {
  if (get_context()) return std::nullopt;
  return admin::find_mounted_path(path, final_symlink);
}

Result<std::string> select_default_path(const std::optional<std::string>& path) {
  if (path) return *path;
  ASSIGN_OR_RETURN(const auto mounted, admin::find_mounted_path(".", FinalSymlink::kFollow));
  return mounted ? "." : "/";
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

Result<admin::AdminClient*> ClusterConnection::get_unchecked_admin_client() {
  if (!admin_client_) {
    ASSIGN_OR_RETURN(auto* context, get_context());
    admin_client_ = std::make_unique<admin::AdminClient>(*context);
  }
  return admin_client_.get();
}

void set_cluster_action(CLI::App& command, ClusterAction action) {
  struct CommonOptions {
    std::string config_path;
    bool is_json = false;
  };
  auto options = std::make_shared<CommonOptions>();
  add_config_option(command, options->config_path);
  command.add_flag("--json", options->is_json, "Print the result as JSON");
  set_action(command, [options, action = std::move(action)]() -> Status {
    ClusterConnection cluster(options->config_path, options->is_json);
    return action(cluster);
  });
}

}  // namespace leasefs::cli
