// The production metadata servers, data servers and clients on simulated machines, under the
// checkers that observe frames.
#pragma once

#include <prometheus/registry.h>

#include "client/session/session.h"
#include "data/data_server.h"
#include "metadata/metadata_server.h"
#include "protocol/redundancy_scheme.h"
#include "rpc/metadata_link.h"
#include "simulation/checkers/fence_checker.h"
#include "simulation/checkers/replica_checker.h"
#include "simulation/checkers/stripe_fence_checker.h"
#include "simulation/disk_provider.h"
#include "simulation/store.h"

namespace leasefs::simulation {

struct ClusterOptions {
  size_t metadata_server_count = 3;
  size_t data_server_count = 4;
  size_t disk_count = 1;                           // Of each data server.
  size_t failure_domain_count = 0;                 // 0: one for each data server.
  std::optional<RedundancyScheme> erasure_coding;  // For the files of a Workload.
  // The Cluster fills in the names, addresses and keys of the following.
  metadata::MetadataServerOptions metadata{.stripe_unit = 256};
  data::DataServerOptions data;
  client::SessionOptions session;

  [[nodiscard]] RedundancyScheme get_scheme() const {
    return erasure_coding.value_or(RedundancyScheme::create_mirrored(metadata.mirror_count));
  }
};

enum class CrashKind { kKill, kPowerLoss };

// A machine with at most one process. Its name is also its address.
class Machine {
 public:
  Machine(Simulator& simulator, SimulatedNetwork& network, std::string name, rpc::Role role);
  virtual ~Machine() = default;

  [[nodiscard]] const std::string& get_name() const { return node_.get_name(); }
  [[nodiscard]] Node& get_node() const { return node_; }
  [[nodiscard]] rpc::Network& get_network() const { return interface_; }
  [[nodiscard]] bool is_running() const { return is_running_; }

  // Each has no effect if the process is already in the resulting state.
  void start_process();
  void crash_process(CrashKind kind = CrashKind::kKill);

 private:
  virtual void create_process() = 0;
  virtual void destroy_process(CrashKind kind) = 0;

  SimulatedNetwork& network_;
  Node& node_;
  rpc::Network& interface_;
  bool is_running_ = false;
};

class MetadataMachine : public Machine {
 public:
  MetadataMachine(Simulator& simulator, SimulatedNetwork& network, SimulatedStore& store,
                  metadata::MetadataServerOptions options);

  [[nodiscard]] bool is_active() const { return server_ != nullptr && server_->is_active(); }

 private:
  void create_process() override;
  void destroy_process(CrashKind kind) override;

  journal::Store& store_;
  metadata::MetadataServerOptions options_;
  std::optional<prometheus::Registry> metrics_;
  std::unique_ptr<metadata::MetadataServer> server_;
};

// Like a service manager, it restarts a server that exits because it cannot start.
class DataMachine : public Machine {
 public:
  DataMachine(Simulator& simulator, SimulatedNetwork& network, data::DataServerOptions options,
              size_t disk_count = 1);

  SimulatedDisk& get_disk(size_t index = 0) { return disks_.get_disk(index); }
  SimulatedDiskProvider& get_disk_provider() { return disks_; }
  std::vector<SimulatedDisk*> list_disks();
  void wipe_disks();
  // As SIGTERM: the process exits once the server has shut down.
  void begin_shutdown();

 private:
  void create_process() override;
  void destroy_process(CrashKind kind) override;
  Task<> supervise_startup();
  // The server runs without a disk whose identity is corrupt, until the operator replaces it.
  Task<> replace_corrupt_disks();
  Task<> shut_down_server();

  SimulatedDiskProvider disks_;
  data::DataServerOptions options_;
  std::optional<prometheus::Registry> metrics_;
  std::unique_ptr<data::DataServer> server_;
  Timer restart_timer_;
  Timer exit_timer_;
  TaskScope scope_;
};

// Its process connects a Session, then runs the application.
class ClientMachine : public Machine {
 public:
  using Application = std::function<Task<>(ClientMachine&)>;

  ClientMachine(Simulator& simulator, SimulatedNetwork& network, client::SessionOptions options,
                Application application);

  // Null until it has connected.
  [[nodiscard]] client::Session* get_session() const { return session_.get(); }
  // A crash cancels `task`. Files must not outlive the process.
  void spawn_task(Task<> task) { scope_.spawn(std::move(task)); }
  [[nodiscard]] bool is_idle() const { return scope_.get_task_count() == 0; }

 private:
  void create_process() override;
  void destroy_process(CrashKind kind) override;
  Task<> run_process();

  client::SessionOptions options_;
  Application application_;
  std::shared_ptr<client::DataServerPool> pool_;
  std::unique_ptr<client::Session> session_;
  TaskScope scope_;
};

class Cluster {
 public:
  // Starts every server.
  Cluster(Simulator& simulator, ClusterOptions options);

  // Starts a client machine; `application` may be empty.
  ClientMachine& add_client(ClientMachine::Application application = {});
  // Null if no server is active. A paused server does not count.
  [[nodiscard]] MetadataMachine* find_active_server() const;
  [[nodiscard]] std::vector<Machine*> list_servers() const;
  // Runs until every running data server is up and every stripe is fully redundant, outside grace.
  Status wait_until_healthy(Duration timeout);

  template <typename M>
  Task<Result<typename M::Reply>> call_as_operator(typename M::Request request,
                                                   Duration timeout = 60s) {
    return operator_link_.call<M>(std::move(request), timeout);
  }
  // Polls the status until `predicate` accepts it. The error contains the last status.
  Status wait_for_status(const std::function<bool(const pb::GetStatus::Reply&)>& predicate,
                         Duration timeout, Duration interval = 250ms);

  Simulator& get_simulator() { return simulator_; }
  [[nodiscard]] const ClusterOptions& get_options() const { return options_; }
  // Of the clients that are added later.
  client::SessionOptions& get_session_options() { return options_.session; }
  SimulatedNetwork& get_network() { return network_; }
  SimulatedStore& get_store() { return store_; }
  FrameMonitor& get_monitor() { return monitor_; }
  Report& get_report() { return report_; }
  ReplicaChecker& get_replica_checker() { return replica_checker_; }
  FenceChecker& get_fence_checker() { return fence_checker_; }
  Node& get_operator_node() { return operator_node_; }
  auto& get_metadata_machines() { return metadata_machines_; }
  auto& get_data_machines() { return data_machines_; }
  auto& get_client_machines() { return client_machines_; }

 private:
  Simulator& simulator_;
  ClusterOptions options_;
  SimulatedNetwork network_;
  SimulatedStore store_;
  Report report_;
  FrameMonitor monitor_;
  Node& operator_node_;
  ReplicaChecker replica_checker_;
  FenceChecker fence_checker_;
  StripeFenceChecker stripe_fence_checker_;
  std::vector<std::unique_ptr<MetadataMachine>> metadata_machines_;
  std::vector<std::unique_ptr<DataMachine>> data_machines_;
  std::vector<std::unique_ptr<ClientMachine>> client_machines_;
  rpc::MetadataLink operator_link_;
};

}  // namespace leasefs::simulation
