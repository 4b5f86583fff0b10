// What the commands that talk to a cluster share: --config, --json and the connection.
#pragma once

#include "admin/admin_client.h"
#include "admin/blocking_session.h"
#include "admin/mounted_path.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace leasefs::cli {

using admin::FinalSymlink;

// Loads the configuration and connects on first use.
class ClusterConnection {
 public:
  ClusterConnection(std::string config_path, bool is_json)
      : config_path_(std::move(config_path)), is_json_(is_json) {}

  // Resolves a path argument, which may be on a mount. Without a configuration file, the connection
  // then uses that of the mount.
  Result<admin::ClusterPath> resolve_path(const std::string& path, FinalSymlink final_symlink);
  // The same, for the methods that take only a path from the root of the file system.
  Result<std::string> resolve_path_text(const std::string& path, FinalSymlink final_symlink);
  // Returns nothing unless `path` is on a mount and no key is available, as for an ordinary user.
  Result<std::optional<admin::MountedPath>> find_keyless_path(const std::string& path,
                                                              FinalSymlink final_symlink);
  [[nodiscard]] const std::string& get_config_path() const { return config_path_; }

  // Makes all requests as user 0 if the key is an operator key. Must precede any other use.
  void act_as_superuser() { acts_as_superuser_ = true; }
  Result<const client::ClientConfig*> get_config();
  Result<admin::BlockingSession*> get_session();
  // Fails after a few seconds if no metadata server is active.
  Result<admin::AdminClient*> get_admin_client();
  // Skips that check, so that the first call too waits for a takeover, up to operation_timeout.
  Result<admin::AdminClient*> get_unchecked_admin_client();

  [[nodiscard]] bool is_json() const { return is_json_; }
  void print_result(const Json& result) const { cli::print_result(result, is_json_); }
  // For commands that are silent on success unless --json is given.
  void print_json_result(const Json& result) const {
    if (is_json_) print_result(result);
  }

 private:
  Result<client::Context*> get_context();
  // Like admin::find_mounted_path(), but also checks the mount against the configuration.
  Result<std::optional<admin::MountedPath>> find_checked_path(const std::string& path,
                                                              FinalSymlink final_symlink);

  std::string config_path_;
  std::optional<client::Context> context_;
  bool is_json_;
  bool acts_as_superuser_ = false;
  std::unique_ptr<admin::BlockingSession> session_;
  std::unique_ptr<admin::AdminClient> admin_client_;
};

using ClusterAction = std::function<Status(ClusterConnection&)>;

void set_cluster_action(CLI::App& command, ClusterAction action);

// Returns `path` if it was given, else "." if the working directory is on a mount, else "/".
Result<std::string> select_default_path(const std::optional<std::string>& path);

template <typename Options>
struct ClientCommand {
  CLI::App& command;
  Options& options;  // Lives as long as the command.
};

// Adds a subcommand with --config and --json. The caller binds further options to the result.
template <typename Options>
ClientCommand<Options> add_client_command(CLI::App& app, const std::string& name,
                                          const std::string& description,
                                          Status (*run)(ClusterConnection&, const Options&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  auto options = std::make_shared<Options>();
  set_cluster_action(command,
                     [run, options](ClusterConnection& cluster) { return run(cluster, *options); });
  return {command, *options};
}

}  // namespace leasefs::cli
