#include "simulation/cluster/random_run.h"

#include <absl/functional/function_ref.h>

#include <algorithm>

#include "simulation/cluster/fault_injector.h"
#include "simulation/cluster/recovery_checks.h"

namespace leasefs::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 15s;
constexpr Duration kRecoveryTimeout = 120s;
// Enough for a wiped disk to get its identity.
constexpr uint64_t kMinDiskBytes = 4 * kBlockSize;

struct RunKind {
  // The faults are short and sequential, and no application call may fail.
  bool is_tolerable;
  // Few calls of megabytes, which reach the paths for credits, parallel copies and preallocation.
  bool has_large_files;
  // Runs of equally spaced writes, which obtain stamp leases.
  bool has_regular_writes;
  size_t disk_count;  // Of each data server.
  bool has_erasure_coding;
  bool has_migrations;
  // The disks are so small that writes wait for space grants or fail. They grow only once every
  // call has returned and every file has been read, and are full again when the files are removed.
  bool has_small_disks = false;
  // If not 0, the limit of the metadata during the faults, so that its admission refuses requests.
  uint64_t metadata_limit_bytes = 0;
};

ClusterOptions draw_cluster_options(Simulator& simulator, RunKind kind, uint64_t seed) {
  Random& random = simulator.get_random();
  simulator.set_shrink_probability(random.draw_value({0.0, 0.5, 1.0}));
  ClusterOptions options;
  auto& metadata = options.metadata;
  metadata.mirror_count = random.draw_value({2, 2, 2, 3});
  metadata.stripe_unit = kind.has_large_files ? random.draw_value({64 * kKiB, kMiB})
                                              : random.draw_value({64, 256, 4096});
  if (kind.has_erasure_coding) {
    options.erasure_coding = random.draw_value<RedundancyScheme>(
        {{2, 2}, {2, 2}, {3, 2}, {4, 2}, {4, 2}, {2, 3}, {8, 2}});
  }
  metadata.repair_delay = random.draw_value<Duration>({500ms, 3s, 30s});
  metadata.move_delay = metadata.repair_delay / 10;  // Most drains of a run outlast it.
  metadata.journal.snapshot_entry_count = random.draw_value({10, 100, 20'000});
  options.metadata_server_count = random.draw_integer(1, 3);
  options.data_server_count =
      options.get_scheme().get_replica_count() + random.draw_integer(kind.is_tolerable ? 2 : 0, 3);
  if (options.get_scheme().get_max_replicas_per_domain() > 1 && !kind.is_tolerable) {
    options.failure_domain_count = random.draw_value({0, 4});
  }
  options.disk_count = kind.disk_count;
  options.data.disk_timeout = 5s;
  options.data.compaction_delay = random.draw_value<Duration>({50ms, 1s, 5s});
  options.data.compaction_min_garbage_bytes = random.draw_value<uint64_t>({1, 8 * kKiB, kMiB});
  options.session.write_buffer_bytes = random.draw_value({16 * kKiB, kMiB, 128 * kMiB});
  if (!kind.is_tolerable) {
    metadata.lease = random.draw_value<Duration>({2s, 3s, 10s});
    options.session.operation_timeout = random.draw_value<Duration>({5s, 30s, 120s});
  }
  // Faults last up to 15 s, so clients both resume from a silence and are evicted.
  metadata.eviction_timeout = metadata.lease * std::array{1, 2, 4}[seed % 11 % 3];
  return options;
}

WorkloadOptions draw_workload_options(Random& random, RunKind kind, const ClusterOptions& cluster) {
  using enum FileOperation;
  WorkloadOptions options{.operations = {kWrite, kWrite, kWrite, kRead, kRead, kSync}};
  for (FileOperation operation : {kSequentialReads, kFlush, kAppend, kTruncate, kAcquireLayout,
                                  kReturnLayout, kLock, kConcurrentCalls}) {
    if (random.draw_boolean()) options.operations.push_back(operation);
  }
  if (kind.has_regular_writes) {
    options.operations.insert(options.operations.end(),
                              {kRegularWrites, kOverwriteRegularWrites, kOverwriteRegularWrites});
  }
  options.path_count = random.draw_integer(1, 3);
  options.max_offset = kind.has_large_files ? 2 * kMiB : random.draw_value({200, 2000, 20'000});
  options.erasure_coding = cluster.erasure_coding;
  // Only a batch of several blocks reaches all data shards.
  if (kind.has_erasure_coding && !kind.has_large_files) {
    options.max_offset *= random.draw_value({1, 10});
  }
  options.max_length = options.max_offset / random.draw_value({2, 8});
  options.think_time.max =
      kind.has_large_files ? 3s : random.draw_value<Duration>({150ms, 400ms, 1500ms});
  options.relaxed_probability = random.draw_value({0.0, 0.3});
  options.removal_probability = random.draw_value({0.0, 0.0, 0.1});
  options.has_migrations = kind.has_migrations;
  options.expects_no_errors = kind.is_tolerable;
  return options;
}

FaultOptions draw_fault_options(Random& random, bool is_tolerable) {
  if (is_tolerable) return {{500ms, 2s}, {10ms, 3s}, true};
  const auto max_gap = random.draw_value<Duration>({1s, 4s});
  return {{0s, max_gap}, {10ms, random.draw_value<Duration>({2s, 6s, 15s})}, false};
}

void draw_latencies(Cluster& cluster, Random& random, bool is_tolerable) {
  NetworkOptions network;
  network.delay.max = random.draw_value<Duration>({200us, 3ms, 20ms});
  network.spike_probability = random.draw_value({0.0, 0.02});
  network.reorder_probability = random.draw_value({0.0, 0.0, 0.05});
  network.duplicate_probability = random.draw_value({0.0, 0.0, 0.05});
  network.discard_on_close_probability = 0.5;
  cluster.get_network().set_options(network);

  StoreOptions& store = cluster.get_store().get_options();
  store.delay.max = random.draw_value<Duration>({1ms, 20ms});
  store.timeout_probability = is_tolerable ? 0 : random.draw_value({0.0, 0.02});
  for (const auto& machine : cluster.get_data_machines()) {
    for (SimulatedDisk* disk : machine->list_disks()) {
      disk->get_options().latency.max = random.draw_value<Duration>({500us, 20ms});
    }
  }
}

uint64_t get_full_capacity(SimulatedDisk& disk) {
  return std::max(disk.get_used_bytes(), kMinDiskBytes);
}

class RandomRun {
 public:
  RandomRun(uint64_t seed, RunFeatures features)
      : simulator_(seed),
        random_(simulator_.get_random()),
        kind_{
            random_.draw_boolean(0.3),       random_.draw_boolean(0.03),  seed % 4 == 1,
            seed % 7 < 2 ? 2 + seed % 7 : 1, features.has_erasure_coding, features.has_migrations},
        cluster_(simulator_, draw_cluster_options(simulator_, kind_, seed)),
        workload_(simulator_, recorder_, cluster_.get_report(),
                  draw_workload_options(random_, kind_, cluster_.get_options())) {
    kind_.has_small_disks = !kind_.is_tolerable && seed % 5 == 2;
    if (!kind_.is_tolerable && seed % 10 == 3) kind_.metadata_limit_bytes = kKiB << (seed / 10 % 3);
    const bool are_clients_mounts = seed % 3 == 0;
    cluster_.get_session_options().waits_through_outages = are_clients_mounts;
    cluster_.get_session_options().commits_by_age = are_clients_mounts;
    cluster_.get_session_options().marks_lost_writes = are_clients_mounts;
    cluster_.get_session_options().data_cache_bytes = are_clients_mounts ? 32 * kKiB : 0;
    cluster_.get_session_options().caches_names = are_clients_mounts;
    if (are_clients_mounts && seed % 2 == 0) workload_.enable_trees();
    recorder_.marks_lost_writes = are_clients_mounts;
    recorder_.draw_publication_delay = [this] {
      return random_.draw_duration({0s, random_.draw_value<Duration>({0s, 10us, 1ms, 80ms})});
    };
    cluster_.get_monitor().observe_replies<pb::GetSpace>(
        [this](auto&, const auto&, const pb::GetSpace::Reply& reply, auto&) {
          if (!reply.has_grant()) cluster_.get_report().increment_counter("space grants delayed");
        });
    cluster_.get_monitor().observe_replies<pb::LeaseStamps>(
        [this](auto&, const auto&, const pb::LeaseStamps::Reply& reply, auto&) {
          if (!reply.ends().empty())
            cluster_.get_report().increment_counter("stamp leases granted");
        });
  }

  RunResult run_phases() {
    const ClusterOptions& options = cluster_.get_options();
    spdlog::info("tolerable={} lease={}s {} operation_timeout={}s", kind_.is_tolerable,
                 convert_to_seconds(options.metadata.lease), describe_scheme(options.get_scheme()),
                 convert_to_seconds(options.session.operation_timeout));
    Report& report = cluster_.get_report();
    const std::array<std::pair<const char*, Status (RandomRun::*)()>, 6> phases{{
        {"faults", &RandomRun::run_workload_with_faults},
        {"progress", &RandomRun::check_progress},
        {"redundancy", &RandomRun::check_redundancy},
        {"loss of a further server", &RandomRun::check_loss_of_further_server},
        {"removal", &RandomRun::remove_files},
        {"space", &RandomRun::check_space},
    }};
    for (const auto& [name, phase] : phases) {
      spdlog::info("PHASE {}", name);
      const Status status = run_phase(phase);
      if (!status) report.add_violation("{}: {}", name, status.error().message);
      if (!report.get_violations().empty()) break;
    }
    cluster_.get_replica_checker().check_views_and_outcomes();
    for (const auto& [path, history] : recorder_.get_histories()) history.check_history(report);
    for (const auto& machine : cluster_.get_client_machines()) machine->crash_process();
    return {report.get_violations(), report.get_counters(), simulator_.get_trace_hash()};
  }

 private:
  Status run_phase(Status (RandomRun::*phase)()) {
    try {
      return (this->*phase)();
    } catch (const std::runtime_error& error) {
      return make_error(ErrorCode::kTimeout, "{}", error.what());
    }
  }

  Status run_workload_with_faults() {
    RETURN_IF_ERROR(cluster_.wait_until_healthy(kRecoveryTimeout));
    draw_latencies(cluster_, random_, kind_.is_tolerable);
    if (kind_.has_small_disks) draw_disk_capacities();
    if (kind_.metadata_limit_bytes != 0) {
      cluster_.get_store().get_options().usage.capacity_bytes = 4 * kind_.metadata_limit_bytes;
    }
    for (uint64_t count = random_.draw_integer(1, 5); count > 0; --count) {
      cluster_.add_client(std::bind_front(&Workload::run_application, &workload_));
    }
    // Random runs stop no clock, so half of the machines trust theirs.
    const auto select_trust = [](Node& node) { node.set_clock_trusted(node.get_index() % 2 == 0); };
    for (const Machine* machine : cluster_.list_servers()) select_trust(machine->get_node());
    for (const auto& machine : cluster_.get_client_machines()) select_trust(machine->get_node());
    injector_.emplace(cluster_, workload_, draw_fault_options(random_, kind_.is_tolerable));
    simulator_.run_task(injector_->inject_faults(kFaultPhaseDuration));
    cluster_.get_network().set_options({});
    cluster_.get_store().get_options() = {};
    if (kind_.has_small_disks) {
      // The end of a fault has made some disks large.
      resize_disks([](SimulatedDisk& disk) {
        const uint64_t capacity_bytes = disk.get_options().capacity_bytes;
        return capacity_bytes == DiskOptions().capacity_bytes ? get_full_capacity(disk)
                                                              : capacity_bytes;
      });
    }
    workload_.stop_applications();
    return {};
  }

  void resize_disks(absl::FunctionRef<uint64_t(SimulatedDisk&)> get_capacity_bytes) {
    for (const auto& machine : cluster_.get_data_machines()) {
      for (SimulatedDisk* disk : machine->list_disks()) {
        disk->get_options().capacity_bytes = get_capacity_bytes(*disk);
      }
    }
  }

  void draw_disk_capacities() {
    const uint64_t max_bytes =
        kind_.has_large_files ? 16 * kMiB : random_.draw_value({kMiB, 4 * kMiB});
    resize_disks([&](const auto&) { return random_.draw_integer(max_bytes / 4, max_bytes); });
  }

  Status check_progress() {
    for (const auto& machine : cluster_.get_client_machines()) {
      if (simulator_.run_until([&] { return machine->is_idle(); }, kRecoveryTimeout)) continue;
      return make_error(ErrorCode::kTimeout, "a call on {} does not return", machine->get_name());
    }
    // By then every lease that a fault has cost is gone, and its client knows.
    simulator_.run_for(cluster_.get_options().metadata.eviction_timeout + 2s);
    RETURN_IF_ERROR(end_drains(cluster_));
    if (kind_.has_small_disks) {
      RETURN_IF_ERROR(read_files_of_full_cluster());
      resize_disks([](const auto&) { return DiskOptions().capacity_bytes; });
    }
    RETURN_IF_ERROR(cluster_.wait_until_healthy(kRecoveryTimeout));
    if (recorder_.marks_lost_writes) {
      RETURN_IF_ERROR(simulator_.run_task(workload_.accept_losses(cluster_)));
    }
    for (const auto& machine : cluster_.get_client_machines()) {
      RETURN_IF_ERROR(simulator_.run_task(workload_.exercise_files(*machine)));
    }
    return {};
  }

  Status check_redundancy() {
    // Long enough for the data servers to unload idle replicas.
    if (random_.draw_boolean(0.05)) simulator_.run_for(70s);
    RETURN_IF_ERROR(scrub_replicas(cluster_));
    if (has_spare_servers(1) && random_.draw_boolean(0.3)) {
      RETURN_IF_ERROR(drain_server(cluster_, *random_.draw_element(cluster_.get_data_machines())));
    }
    if (random_.draw_boolean(0.3)) RETURN_IF_ERROR(replace_all_disks(cluster_));
    return check_all_replicas();
  }

  Status check_all_replicas() {
    RETURN_IF_ERROR(cluster_.wait_until_healthy(kRecoveryTimeout));
    for (const auto& [path, history] : recorder_.get_histories()) {
      RETURN_IF_ERROR(read_all_replicas(cluster_, get_first_client(), path));
    }
    return {};
  }

  // Repairs and new files need space; reads do not. The FileHistory judges a refusal of lost bytes.
  Status read_files_of_full_cluster() {
    client::Session& session = *get_first_client().get_session();
    for (const auto& [path, history] : recorder_.get_histories()) {
      pb::Stat::Request request;
      *request.mutable_location() = client::make_location(path);
      if (has_error(simulator_.run_task(session.call(request)), ErrorCode::kNotFound)) continue;
      const Status status = simulator_.run_task(read_whole_file({recorder_, session}, path));
      if (!recorder_.marks_lost_writes || !has_error(status, ErrorCode::kDataLost)) {
        RETURN_IF_ERROR(status);
      }
    }
    return {};
  }

  Status check_loss_of_further_server() {
    DataMachine& machine = *random_.draw_element(cluster_.get_data_machines());
    machine.crash_process();
    if (random_.draw_boolean()) machine.wipe_disks();
    uint32_t lost_count = 1;
    for (; kind_.has_erasure_coding &&
           lost_count < cluster_.get_options().get_scheme().parity_shard_count;
         ++lost_count) {
      DataMachine& other = *random_.draw_element(cluster_.get_data_machines());
      other.crash_process();
      other.wipe_disks();
    }
    const RecordedSession session{recorder_, *get_first_client().get_session()};
    for (const auto& [path, history] : recorder_.get_histories()) {
      RETURN_IF_ERROR(simulator_.run_task(read_whole_file(session, path)));
    }
    return has_spare_servers(lost_count) && random_.draw_boolean(0.3) ? check_all_replicas()
                                                                      : Status();
  }

  // The lost data servers are still down, so they miss these deletions.
  Status remove_files() {
    if (kind_.has_small_disks) resize_disks(&get_full_capacity);
    for (const auto& [path, history] : recorder_.get_histories()) {
      pb::Remove::Request request;
      *request.mutable_location() = client::make_location(path);
      RETURN_IF_ERROR(simulator_.run_task(get_first_client().get_session()->call(request)));
    }
    RETURN_IF_ERROR(
        simulator_.run_task(workload_.get_trees().remove_files(*get_first_client().get_session())));
    for (const auto& machine : cluster_.get_client_machines()) {
      RETURN_IF_ERROR(simulator_.run_task(machine->get_session()->disconnect()));
      machine->crash_process();
    }
    return {};
  }

  Status check_space() {
    for (const auto& machine : cluster_.get_data_machines()) machine->start_process();
    return wait_until_empty(cluster_);
  }

  [[nodiscard]] bool has_spare_servers(size_t count) const {
    const ClusterOptions& options = cluster_.get_options();
    return options.data_server_count >= options.get_scheme().get_replica_count() + count;
  }
  ClientMachine& get_first_client() { return *cluster_.get_client_machines().front(); }

  Simulator simulator_;
  Random& random_;
  RunKind kind_;
  Recorder recorder_{simulator_};
  Cluster cluster_;
  Workload workload_;
  std::optional<FaultInjector> injector_;
};

}  // namespace

RunResult run_seed(uint64_t seed, RunFeatures features) {
  return RandomRun(seed, features).run_phases();
}

}  // namespace leasefs::simulation
