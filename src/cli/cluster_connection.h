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

  // Returns the path from the root of the file system for a path that may be on a mount. Without a
  // configuration file, the connection then uses that of the mount.
  Result<std::string> resolve_path(const std::string& path, FinalSymlink final_symlink);
  // Returns nothing unless `path` is on a mount and no key is available, as for an ordinary user.
  Result<std::optional<admin::MountedPath>> find_keyless_path(const std::string& path,
                                                              FinalSymlink final_symlink);
  [[nodiscard]] const std::string& get_config_path() const { return config_path_; }

  Result<admin::BlockingSession*> get_session();
  Result<admin::AdminClient*> get_admin_client();

  [[nodiscard]] bool is_json() const { return is_json_; }
  void print_result(const Json& result) const { cli::print_result(result, is_json_); }
  // For commands that are silent on success unless --json is given.
  void print_json_result(const Json& result) const {
    if (is_json_) print_result(result);
  }

 private:
  Result<client::Context*> get_context();

  std::string config_path_;
  std::optional<client::Context> context_;
  bool is_json_;
  std::unique_ptr<admin::BlockingSession> session_;
  std::unique_ptr<admin::AdminClient> admin_client_;
};

using ClusterAction = std::function<Status(ClusterConnection&)>;

// Runs the steps in `preparations` before `action`.
void set_cluster_action(CLI::App& command, ClusterAction action,
                        std::shared_ptr<std::vector<ClusterAction>> preparations);

Status resolve_paths(ClusterConnection& cluster, std::span<std::string> paths,
                     FinalSymlink final_symlink);

template <typename Options>
struct ClientCommand {
  CLI::App& command;
  Options& options;  // Lives as long as the command.
  std::vector<ClusterAction>& preparations;

  // Adds an option for a path in the file system, or a vector of them. Before the command runs,
  // `target` gets the result of ClusterConnection::resolve_path().
  template <typename Target>
  CLI::Option* add_path(const std::string& name, Target& target, const std::string& description,
                        FinalSymlink final_symlink = FinalSymlink::kFollow) {
    CLI::Option* option = command.add_option(name, target, description);
    preparations.emplace_back([option, &target, final_symlink](ClusterConnection& cluster) {
      if (option->empty()) return Status();
      if constexpr (std::is_same_v<Target, std::string>) {
        return resolve_paths(cluster, {&target, 1}, final_symlink);
      } else {
        return resolve_paths(cluster, target, final_symlink);
      }
    });
    return option;
  }
};

// Adds a subcommand with --config and --json. The caller binds further options to the result.
template <typename Options>
ClientCommand<Options> add_client_command(CLI::App& app, const std::string& name,
                                          const std::string& description,
                                          Status (*run)(ClusterConnection&, const Options&)) {
  CLI::App& command = *app.add_subcommand(name, description);
  auto options = std::make_shared<Options>();
  auto preparations = std::make_shared<std::vector<ClusterAction>>();
  set_cluster_action(
      command, [run, options](ClusterConnection& cluster) { return run(cluster, *options); },
      preparations);
  return {command, *options, *preparations};
}

}  // namespace leasefs::cli
