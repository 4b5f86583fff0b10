// `leasefs metadata-server`.
#include "cli/server_process.h"
#include "etcd/store.h"
#include "metadata/metadata_server.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kMaxDefaultThreadCount = 8;

// The configuration of a metadata server.
class MetadataCommand {
 public:
  explicit MetadataCommand(CLI::App& command) : settings_(command) {
    server_.add_to(settings_, kMaxDefaultThreadCount);
    settings_.add_setting("etcd_endpoints", etcd_endpoints_,
                          "HOST:CLIENT_PORT of every etcd member", Settings::Presence::kRequired);
    settings_.add_setting("lease", options_.lease, "Lease of a client");
    settings_.add_setting("mirrors", mirror_count_, "Replicas of each stripe of a new file");
    settings_.add_size_setting("stripe_unit", stripe_unit_, "Default stripe unit of a new file");
    settings_.add_setting("failure_timeout", options_.failure_timeout,
                          "Silence after which a data server is down");
    settings_.add_setting("repair_delay", options_.repair_delay,
                          "Downtime of a data server after which idle files are repaired");
    settings_.add_setting("snapshot_entries", options_.journal.snapshot_entry_count,
                          "Journal entries between two snapshots");
  }

  Status run_server() {
    RETURN_IF_ERROR(load_options());
    ASSIGN_OR_RETURN(auto process, ServerProcess::create(server_));
    ASSIGN_OR_RETURN(etcd::Credentials credentials, etcd::issue_credentials(process->get_key()));
    etcd::Client client(process->get_runtime(), etcd_endpoints_, credentials);
    etcd::Store store(client);
    options_.ticket_key = process->get_ticket_key();
    return process->run_server<metadata::MetadataServer>([&] {
      return metadata::MetadataServer::start(process->get_runtime(), process->get_network(), store,
                                             process->get_metrics(), options_);
    });
  }

 private:
  Status load_options() {
    RETURN_IF_ERROR(settings_.load_values());
    RETURN_IF_ERROR(check_range("mirrors", mirror_count_, 1, 3));
    RETURN_IF_ERROR(check_range("stripe_unit", stripe_unit_, kMinStripeUnit, kMaxStripeUnit));
    RETURN_IF_ERROR(
        check_range("snapshot_entries", options_.journal.snapshot_entry_count, 1, 1'000'000));
    options_.name = server_.name;
    options_.listen_address = server_.listen_address;
    options_.mirror_count = mirror_count_;
    options_.stripe_unit = stripe_unit_;
    return {};
  }

  Settings settings_;
  ServerSettings server_;
  metadata::MetadataServerOptions options_;
  std::vector<std::string> etcd_endpoints_;
  uint64_t mirror_count_ = options_.mirror_count;
  uint64_t stripe_unit_ = options_.stripe_unit;
};

}  // namespace

void add_metadata_commands(CLI::App& app) {
  CLI::App& server =
      *app.add_subcommand("metadata-server", "Run one metadata server in the foreground");
  set_action(server,
             [state = std::make_shared<MetadataCommand>(server)] { return state->run_server(); });
}

}  // namespace leasefs::cli
