#include "data/data_server.h"

#include "common/task_group.h"
#include "data/copy/copy_source.h"
#include "data/service/client_service.h"
#include "data/service/control_loop.h"
#include "data/service/write_service.h"
#include "rpc/server.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxDirectoryCount = 128;
constexpr Duration kStallCheckInterval = 250ms;

Task<Status> seal_logs(DiskPointer disk) {
  co_await disk->get_maintenance().seal_all_logs();
  co_return Status();
}

Task<Status> seal_logs_until_stall(Runtime& runtime, DiskPointer disk) {
  TaskGroup sealing(runtime);
  sealing.spawn_task(seal_logs(disk));
  while (sealing.is_running() && !disk->is_stalled()) {
    co_await sealing.wait_for_task(kStallCheckInterval);
  }
  co_return Status();
}

class RunningDataServer final : public DataServer {
 public:
  RunningDataServer(Runtime& runtime, rpc::Network& network, DiskProvider& disks,
                    prometheus::Registry& metrics, const DataServerOptions& options)
      : context_{runtime, network, options, Metrics(metrics)},
        disk_manager_(context_, disks, router_),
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
    std::vector<Task<Status>> tasks;
    for (DiskPointer& disk : router_.list_disks()) {
      if (!disk->is_stalled())
        tasks.push_back(seal_logs_until_stall(context_.runtime, std::move(disk)));
    }
    std::ignore = co_await wait_for_all(context_.runtime, std::move(tasks));
  }

 private:
  Task<> start_services(std::string address) {
    if (Status status = co_await disk_manager_.open_disks(); !status) {
      finish_startup(std::move(status));
      co_return;
    }
    control_loop_.emplace(context_, router_, disk_manager_, expiry_verifier_, std::move(address),
                          [this](Status status) { finish_startup(std::move(status)); });
  }

  void finish_startup(Status status) {
    if (!startup_status_) startup_status_ = std::move(status);
    startup_finished_.notify_all();
  }

  SharedContext context_;
  DiskRouter router_{context_};
  DiskManager disk_manager_;
  std::optional<Status> startup_status_;
  Condition startup_finished_;
  std::unique_ptr<rpc::Dispatcher> dispatcher_ = std::make_unique<rpc::Dispatcher>();
  std::optional<rpc::Server> rpc_server_{std::in_place, context_.runtime, *dispatcher_};
  ExpiryVerifier expiry_verifier_{context_};
  ClientService client_service_{context_, router_, expiry_verifier_, *dispatcher_};
  WriteService write_service_{context_, router_, expiry_verifier_, *dispatcher_};
  CopySource copy_source_{context_, router_, *dispatcher_};
  std::optional<ControlLoop> control_loop_;
  TaskScope scope_;
};

}  // namespace

Result<std::unique_ptr<DataServer>> DataServer::start(Runtime& runtime, rpc::Network& network,
                                                      DiskProvider& disks,
                                                      prometheus::Registry& metrics,
                                                      DataServerOptions options) {
  if (options.name.empty() || options.name.size() > kMaxNameLength) {
    return make_error(ErrorCode::kInvalidArgument, "the server name has {} bytes; expected 1 to {}",
                      options.name.size(), kMaxNameLength);
  }
  if (options.metadata_addresses.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "no metadata server address is configured");
  }
  if (options.directories.empty() || options.directories.size() > kMaxDirectoryCount) {
    return make_error(ErrorCode::kInvalidArgument,
                      "data_dir lists {} directories; expected 1 to {}", options.directories.size(),
                      kMaxDirectoryCount);
  }
  auto server = std::make_unique<RunningDataServer>(runtime, network, disks, metrics, options);
  RETURN_IF_ERROR(server->start_listening());
  return server;
}

}  // namespace leasefs::data
