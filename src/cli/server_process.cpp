#include "cli/server_process.h"

#include <prometheus/exposer.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <csignal>

#include "cluster/key_directory.h"
#include "rpc/tcp_network.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kMaxIoThreadCount = 256;

sigset_t get_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  return signals;
}

std::optional<prometheus::Exposer>& get_exposer() {
  // Its destructor would delay the exit by up to 2 s. It does not keep the registry alive.
  [[clang::no_destroy]] static std::optional<prometheus::Exposer> exposer;
  return exposer;
}

}  // namespace

void ServerSettings::add_to(Settings& settings, uint64_t max_default_thread_count) {
  using enum Settings::Presence;
  name = get_host_name();
  io_thread_count = std::min<uint64_t>(get_usable_core_count(), max_default_thread_count);
  settings.add_setting("name", name, "Name of the server, unique in the cluster", kRequired);
  settings.add_setting("listen_address", listen_address, "HOST:PORT to listen on", kRequired);
  settings.add_setting("key_file", key_file, "The cluster's server key", kRequired);
  settings.add_setting("metrics_address", metrics_address,
                       "IP:PORT on which to serve Prometheus metrics, without authentication");
  settings.add_setting("io_threads", io_thread_count, "Number of network threads");
  settings.add_setting(
      "encryption", encryption,
      "Encryption of connections, by default none; the same on all servers and clients");
  settings.add_setting("trust_clock", clock_trust,
                       "Whether the machine's clock never stops, which saves a round trip per "
                       "read; auto, the default, means on physical machines");
}

std::optional<std::string> ServerSettings::replace_wildcard_host() const {
  if (!listen_address.starts_with("0.0.0.0:") && !listen_address.starts_with("[::]:")) return {};
  return get_host_name() + listen_address.substr(listen_address.rfind(':'));
}

Result<std::unique_ptr<ServerProcess>> ServerProcess::create(const ServerSettings& settings) {
  RETURN_IF_ERROR(check_range("io_threads", settings.io_thread_count, 1, kMaxIoThreadCount));
  ASSIGN_OR_RETURN(rpc::Key key, cluster::load_server_key(settings.key_file));
  sigset_t signals = get_termination_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  auto process = std::make_unique<ServerProcess>(key, settings);
  if (!settings.metrics_address.empty()) {
    RETURN_IF_ERROR(process->expose_metrics(settings.metrics_address));
  }
  spdlog::info("{} is starting on {} as process {}", settings.name, settings.listen_address,
               getpid());
  return process;
}

ServerProcess::ServerProcess(const rpc::Key& key, const ServerSettings& settings)
    : key_(key),
      runtime_(settings.io_thread_count, settings.clock_trust),
      network_(rpc::create_tcp_network(runtime_, key, settings.encryption)) {}

ServerProcess::~ServerProcess() {
  runtime_.stop();
}

void ServerProcess::wait_for_termination_signal() {
  sigset_t signals = get_termination_signals();
  int signal_number = 0;
  sigwait(&signals, &signal_number);
  spdlog::info("shutting down on SIG{}", sigabbrev_np(signal_number));
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);  // A second signal ends the process at once.
}

Task<> ServerProcess::terminate_on_error(Task<Status> task) {
  status_ = co_await task;
  if (!status_) kill(getpid(), SIGTERM);
}

void ServerProcess::stop_metrics_server() {
  get_exposer().reset();
}

Status ServerProcess::expose_metrics(const std::string& address) {
  std::optional<prometheus::Exposer>& exposer = get_exposer();
  try {
    // A connection occupies a thread until its request arrives, so an idle one is closed soon.
    exposer.emplace(std::vector<std::string>{"listening_ports", address, "num_threads", "4",
                                             "request_timeout_ms", "500"});
  } catch (const std::runtime_error&) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot listen on metrics_address {}: it is in use, or not a local IP:PORT",
                      address);
  }
  exposer->RegisterCollectable(metrics_);
  return {};
}

}  // namespace leasefs::cli
