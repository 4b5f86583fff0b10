// What the commands that talk to a cluster share: --config, --json and the connection.
#pragma once

#include "admin/admin_client.h"
#include "admin/blocking_session.h"
#include "cli/commands.h"
#include "cli/output.h"

namespace leasefs::cli {

// Connects on first use.
class ClusterConnection {
 public:
  ClusterConnection(client::ClientConfig config, bool is_json)
      : context_(std::move(config)), is_json_(is_json) {}

  Result<admin::BlockingSession*> get_session();
  Result<admin::AdminClient*> get_admin_client();

  [[nodiscard]] bool is_json() const { return is_json_; }
  void print_result(const Json& result) const { cli::print_result(result, is_json_); }
  // For commands that are silent on success unless --json is given.
  void print_json_result(const Json& result) const {
    if (is_json_) print_result(result);
  }

 private:
  client::Context context_;
  bool is_json_;
  std::unique_ptr<admin::BlockingSession> session_;
  std::unique_ptr<admin::AdminClient> admin_client_;
};

void set_cluster_action(CLI::App& command, std::function<Status(ClusterConnection&)> action);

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
