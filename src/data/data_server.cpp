#include "data/data_server.h"

#include <spdlog/spdlog.h>

#include "data/copy/copy_source.h"
#include "data/disk/directory.h"
#include "data/replica/maintenance.h"
#include "data/replica/reclaimer.h"
#include "data/service/client_service.h"
#include "data/service/control_loop.h"
#include "rpc/server.h"

namespace leasefs::data {
namespace {

class RunningDataServer final : public DataServer {
 public:
  RunningDataServer(Runtime& runtime, rpc::Network& network, Disk& disk,
                    prometheus::Registry& metrics, const DataServerOptions& options)
      : context_{runtime, network, options, Metrics(metrics),
                 Storage(runtime, disk, options.capacity_bytes)},
        startup_finished_(runtime) {}

  // The handlers use the services that are declared after them, so they are cancelled first.
  ~RunningDataServer() override {
    rpc_server_.reset();
    dispatcher_.reset();
  }

  Status start_listening() {
    ASSIGN_OR_RETURN(std::string address,
                     rpc_server_->listen(context_.network, context_.options.listen_address));
    if (!context_.options.advertised_address.empty()) address = context_.options.advertised_address;
    scope_.spawn(start_services(std::move(address)));
    return {};
  }

  Task<Status> wait_until_ready() override {
    while (!startup_status_) co_await startup_finished_.wait();
    co_return *startup_status_;
  }

  Task<> shut_down() override {
    if (control_loop_) control_loop_->stop_serving();
    co_await context_.admission.drain_all_writes();
    co_await maintenance_.seal_all_logs();
  }

 private:
  Task<> start_services(std::string address) {
    Result<DirectoryContents> contents =
        co_await open_directory(context_.storage, context_.options.name);
    if (!contents) {
      spdlog::error("cannot open the data directory: {}", contents.error().message);
      finish_startup(tl::unexpected(contents.error()));
      co_return;
    }
    context_.replicas.add_stored_logs(contents->files);
    co_await context_.storage.refresh_space();
    context_.is_directory_open = true;
    control_loop_.emplace(context_, copier_, std::move(contents->identity), std::move(address),
                          [this](Status status) { finish_startup(std::move(status)); });
  }

  void finish_startup(Status status) {
    if (!startup_status_) startup_status_ = std::move(status);
    startup_finished_.notify_all();
  }

  ServerContext context_;
  std::optional<Status> startup_status_;
  Condition startup_finished_;
  std::unique_ptr<rpc::Dispatcher> dispatcher_ = std::make_unique<rpc::Dispatcher>();
  std::optional<rpc::Server> rpc_server_{std::in_place, context_.runtime, *dispatcher_};
  ClientService client_service_{context_, *dispatcher_};
  CopySource copy_source_{context_, *dispatcher_};
  Copier copier_{context_};
  Maintenance maintenance_{context_};
  Reclaimer reclaimer_{context_};
  std::optional<ControlLoop> control_loop_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<DataServer>> DataServer::start(Runtime& runtime, rpc::Network& network,
                                                      Disk& disk, prometheus::Registry& metrics,
                                                      DataServerOptions options) {
  if (options.name.empty() || options.name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "the server name has {} bytes; expected 1 to {}",
                      options.name.size(), kMaxNameLength);
  }
  if (options.metadata_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no metadata server address is configured");
  }
  auto server = std::make_unique<RunningDataServer>(runtime, network, disk, metrics, options);
  RETURN_IF_ERROR(server->start_listening());
  return server;
}

}  // namespace leasefs::data
