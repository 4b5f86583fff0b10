// `leasefs metadata-server`.
#include "cli/metadata_settings.h"
#include "etcd/store/store.h"
#include "protocol/link.pb.h"
#include "rpc/channel.h"
#include "system/forked_computation.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

// A new connection also tests the handshake, which needs equal keys and `encryption`.
Task<Status> probe_metadata_server(ServerProcess& process, std::string address, Duration timeout) {
  const rpc::ChannelPointer channel =
      rpc::Channel::create(process.get_runtime(), process.get_network().connect(address), nullptr);
  const auto response = co_await channel->call<pb::Probe>({}, timeout);
  if (!has_error(response, ErrorCode::kNotActive)) CO_RETURN_IF_ERROR(response);
  co_return Status();
}

class MetadataServerCommand {
 public:
  explicit MetadataServerCommand(CLI::App& command) : settings_(command) {
    metadata_.add_to(settings_);
  }

  Status run_server() {
    RETURN_IF_ERROR(settings_.load_values());
    ASSIGN_OR_RETURN(metadata::MetadataServerOptions options, metadata_.build_options());
    ASSIGN_OR_RETURN(auto process, ServerProcess::create(metadata_.server));
    ASSIGN_OR_RETURN(etcd::TlsCredentials credentials, etcd::issue_credentials(process->get_key()));
    etcd::EtcdClient client(process->get_runtime(), metadata_.etcd_endpoints, credentials);
    etcd::Store store(client);
    store.start_monitors();
    store.start_health_monitor(options.name, options.advertised_address,
                               std::bind_front(probe_metadata_server, std::ref(*process)));
    options.ticket_key = process->get_ticket_key();
    options.look_up_groups = system::look_up_groups;
    options.journal.start_capture =
        std::bind_front(system::compute_in_child_process, std::ref(process->get_runtime()));
    return process->run_server<metadata::MetadataServer>([&] {
      return metadata::MetadataServer::start(process->get_runtime(), process->get_network(), store,
                                             process->get_metrics(), options);
    });
  }

 private:
  Settings settings_;
  MetadataSettings metadata_;
};

}  // namespace

void add_metadata_server_command(CLI::App& app) {
  CLI::App& command =
      *app.add_subcommand("metadata-server", "Run one metadata server in the foreground");
  set_action(command, [state = std::make_shared<MetadataServerCommand>(command)] {
    return state->run_server();
  });
}

}  // namespace leasefs::cli
