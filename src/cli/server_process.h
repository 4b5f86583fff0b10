// What the processes of metadata and data servers have in common.
#pragma once

#include <prometheus/registry.h>

#include "cli/metrics_collector.h"
#include "cli/settings.h"
#include "common/host.h"
#include "common/real_runtime.h"
#include "protocol/ticket.h"
#include "rpc/keys.h"

namespace leasefs::cli {

struct ServerSettings {
  std::string name;
  std::string listen_address;
  std::filesystem::path key_file;
  std::string metrics_address;
  uint64_t io_thread_count = 0;
  ClockTrust clock_trust = ClockTrust::kAuto;
  Encryption encryption = Encryption::kNone;

  // The default thread count is the number of usable cores, up to `max_default_thread_count`.
  void add_to(Settings& settings, uint64_t max_default_thread_count);
  // Returns the listen address with the host's name, or nothing if peers can use the bound one.
  [[nodiscard]] std::optional<std::string> replace_wildcard_host() const;
};

class ServerProcess {
 public:
  // Call it before any other thread exists: it blocks SIGTERM and SIGINT.
  static Result<std::unique_ptr<ServerProcess>> create(const ServerSettings& settings);
  ServerProcess(const rpc::Key& key, const ServerSettings& settings);
  ~ServerProcess();

  // Starts a server in the runtime. After SIGTERM, SIGINT or a failure, runs `shut_down` on
  // it and destroys it.
  template <typename Server>
  Status run_server(std::function<Result<std::unique_ptr<Server>>()> start,
                    std::function<void(Server&)> shut_down = {}) {
    Result<std::unique_ptr<Server>> server;
    runtime_.run_locked([&] { server = start(); });
    if (!server) return tl::unexpected(server.error());
    if constexpr (requires { (*server)->update_gauges(); }) {
      metrics_->set_update([&] { runtime_.run_locked([&] { (*server)->update_gauges(); }); });
    }
    wait_for_termination_signal();
    metrics_->set_update({});
    if (shut_down) shut_down(**server);
    runtime_.run_locked([&] {
      scope_.cancel_all();
      server->reset();
    });
    return status_;
  }

  // Closes the socket on `metrics_address`, which takes up to 2 s.
  static void stop_metrics_server();

  // Runs `task` in the background. If it fails, run_server() ends with its error.
  void require_success(Task<Status> task) { scope_.spawn(terminate_on_error(std::move(task))); }

  RealRuntime& get_runtime() { return runtime_; }
  rpc::Network& get_network() { return *network_; }
  prometheus::Registry& get_metrics() { return metrics_->get_registry(); }
  [[nodiscard]] const rpc::Key& get_key() const { return key_; }
  [[nodiscard]] TicketKey get_ticket_key() const { return rpc::derive_secret(key_, "ticket"); }

 private:
  static void wait_for_termination_signal();
  Task<> terminate_on_error(Task<Status> task);
  Status expose_metrics(const std::string& address);

  rpc::Key key_;
  std::shared_ptr<MetricsCollector> metrics_ = std::make_shared<MetricsCollector>();
  RealRuntime runtime_;
  std::unique_ptr<rpc::Network> network_;
  Status status_;
  TaskScope scope_;
};

}  // namespace leasefs::cli
