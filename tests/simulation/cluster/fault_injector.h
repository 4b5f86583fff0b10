// Injects random faults and operator actions into a Cluster.
//
// Faults that destroy stored data hit as many data servers as a whole stripe can lose. Any number
// of machines may crash, lose power, pause or be cut off.
#pragma once

#include "simulation/cluster/workload.h"

namespace leasefs::simulation {

struct FaultOptions {
  DurationRange gap{100ms, 2s};
  DurationRange duration{10ms, 6s};
  // One fault at a time, and no eviction.
  bool is_tolerable = false;
};

class FaultInjector {
 public:
  // Must outlive the use of the cluster's network.
  // Enables a random subset of the faults, so that runs differ in kind and not only in order.
  FaultInjector(Cluster& cluster, Workload& workload, FaultOptions options);
  FaultInjector(const FaultInjector&) = delete;
  ~FaultInjector();

  // Injects faults for `duration`, and returns once each of them has been undone.
  Task<> inject_faults(Duration duration);

 private:
  struct Fault {
    const char* name;
    Task<> (FaultInjector::*inject)();
  };

  // Waits until a frame of `method` is sent or, without a method, until a fault point is reached.
  // The nodes involved are preferred as the next fault's target.
  struct Trigger {
    std::optional<uint16_t> method;
    Promise<bool> has_fired;
  };

  void check_trigger(const FrameEvent& event);
  void check_fault_point(const Node& node, std::string_view name);
  void fire_trigger(std::vector<const Node*> nodes);
  Task<> wait_for_random_trigger();
  template <typename T>
  T& draw_machine(const std::vector<std::unique_ptr<T>>& machines);
  DataMachine& draw_unreliable_machine();
  // Shards that were written while others were retired survive only one loss. So all but the first
  // unreliable machine lose data only while the reliable ones have enough shards of every stripe.
  Task<bool> may_destroy_data(const DataMachine& machine);
  // A shard with I/O errors is unreadable, so errors on a second machine count as a further loss.
  // They also require that no other fault is running: it can keep an uncommitted batch from a
  // reliable shard, which the placement lists as in sync until it is retired for the commit.
  Task<bool> may_fail_disk(const DataMachine& machine);
  SimulatedDisk& draw_disk(DataMachine& machine);
  Task<> run_fault(Fault fault);
  Task<> sleep_for_fault_duration();
  Machine& draw_metadata_machine();
  DataMachine& draw_data_machine();
  Machine& draw_client_machine();
  CrashKind draw_crash_kind();

  Task<> crash_machines(std::vector<Machine*> machines);
  Task<> pause_machine(Machine& machine);
  Task<> isolate_machine(Machine& machine);
  Task<> block_paths(Machine& machine, std::vector<Machine*> peers);
  Task<> replace_disk(DataMachine& machine, SimulatedDisk& disk, SimulatedDisk::Snapshot snapshot);
  template <typename M>
  Task<> run_operator_call(typename M::Request request);
  template <typename M>
  Task<> run_client_action();

  Task<> crash_metadata_server();
  Task<> replace_metadata_disk();
  Task<> crash_successive_metadata_servers();
  Task<> crash_metadata_server_with_client_blocked();
  Task<> crash_all_metadata_servers();
  Task<> pause_metadata_server();
  Task<> isolate_metadata_server();
  Task<> disconnect_metadata_server_from_store();
  Task<> stop_store();
  Task<> crash_data_server();
  Task<> crash_two_data_servers();
  Task<> wipe_two_disks();
  Task<> restart_data_server();
  Task<> pause_data_server();
  Task<> isolate_data_server();
  Task<> block_data_server_from_metadata_servers();
  Task<> block_data_server_from_clients();
  Task<> hang_disk();
  Task<> slow_down_disk();
  Task<> fill_disk();
  Task<> fail_disk_operations();
  Task<> flip_bits();
  Task<> wipe_disk();
  Task<> restore_old_disk();
  Task<> swap_disk();
  Task<> restart_without_disk();
  Task<> crash_client();
  Task<> pause_client();
  Task<> isolate_client();
  Task<> block_client_from_metadata_servers();
  Task<> break_connections();
  Task<> crash_all_servers();
  Task<> recall_file();
  Task<> recall_client();
  Task<> evict_client();
  Task<> drain_data_server();
  Task<> start_rebalance();
  Task<> start_scrub();

  Cluster& cluster_;
  Workload& workload_;
  FaultOptions options_;
  Random& random_;
  Node& node_;
  std::vector<DataMachine*> unreliable_machines_;
  std::set<FileId> opened_file_ids_;  // Such a file may have lost its name.
  std::optional<Trigger> trigger_;
  std::map<std::string, uint64_t> fault_point_counts_;
  std::vector<const Node*> preferred_nodes_;
  std::vector<Fault> faults_;
  size_t other_fault_count_ = 0;  // Running faults that inject no disk errors.
  TaskScope scope_;
};

}  // namespace leasefs::simulation
