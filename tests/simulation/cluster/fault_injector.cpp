#include "simulation/cluster/fault_injector.h"

#include <algorithm>
#include <cmath>

#include "data/copy/peer.pb.h"
#include "metadata/state/full_set.h"
#include "protocol/placement.h"

namespace leasefs::simulation {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr auto kTriggerMethods = std::to_array<uint16_t>(
    {pb::Write::ID, pb::Confirm::ID, pb::Connect::ID, pb::Open::ID, pb::OpenPath::ID,
     pb::SetAttributes::ID, pb::LayoutGet::ID, pb::LayoutCommit::ID, pb::LayoutRecall::ID,
     pb::LayoutReturn::ID, pb::Register::ID, pb::ApplyFences::ID, pb::UpdateReplicas::ID,
     pb::OpenCopy::ID, pb::FetchExtents::ID});

template <typename T>
std::vector<Machine*> list_pointers(const std::vector<std::unique_ptr<T>>& machines) {
  std::vector<Machine*> pointers;
  pointers.reserve(machines.size());
  for (const auto& machine : machines) pointers.push_back(machine.get());
  return pointers;
}

bool has_failing_disk(DataMachine& machine) {
  return std::ranges::any_of(machine.list_disks(), [](SimulatedDisk* disk) {
    return disk->get_options().error_probability > 0;
  });
}

}  // namespace

FaultInjector::FaultInjector(Cluster& cluster, Workload& workload, FaultOptions options)
    : cluster_(cluster),
      workload_(workload),
      options_(options),
      random_(cluster.get_simulator().get_random()),
      node_(cluster.get_operator_node()) {
  for (uint32_t count = 0; count < cluster.get_options().get_scheme().parity_shard_count; ++count) {
    unreliable_machines_.push_back(&draw_data_machine());
  }
  cluster.get_network().add_send_observer(std::bind_front(&FaultInjector::check_trigger, this));
  cluster.get_monitor().observe_layouts(
      [this](const pb::Layout& layout) { opened_file_ids_.insert(layout.file_id()); });
  cluster.get_simulator().set_fault_point_observer(
      std::bind_front(&FaultInjector::check_fault_point, this));
#define FAULT(name)             \
  Fault {                       \
    #name, &FaultInjector::name \
  }
  std::vector all_faults{
      FAULT(crash_metadata_server),
      FAULT(crash_successive_metadata_servers),
      FAULT(crash_metadata_server_with_client_blocked),
      FAULT(crash_all_metadata_servers),
      FAULT(pause_metadata_server),
      FAULT(isolate_metadata_server),
      FAULT(disconnect_metadata_server_from_store),
      FAULT(stop_store),
      FAULT(crash_data_server),
      FAULT(restart_data_server),
      FAULT(pause_data_server),
      FAULT(isolate_data_server),
      FAULT(block_data_server_from_metadata_servers),
      FAULT(block_data_server_from_clients),
      FAULT(hang_disk),
      FAULT(slow_down_disk),
      FAULT(fill_disk),
      FAULT(fail_disk_operations),
      FAULT(flip_bits),
      FAULT(wipe_disk),
      FAULT(restore_old_disk),
      FAULT(crash_client),
      FAULT(pause_client),
      FAULT(isolate_client),
      FAULT(block_client_from_metadata_servers),
      FAULT(break_connections),
      FAULT(crash_all_servers),
      FAULT(recall_file),
      FAULT(recall_client),
      FAULT(drain_data_server),
      FAULT(start_rebalance),
      FAULT(start_scrub),
  };
  if (!options_.is_tolerable) all_faults.push_back(FAULT(evict_client));
  if (cluster.get_options().disk_count > 1) {
    all_faults.insert(all_faults.end(), 3, FAULT(swap_disk));
    all_faults.push_back(FAULT(restart_without_disk));
  }
  if (cluster.get_options().erasure_coding) {
    all_faults.insert(all_faults.end(), 2, FAULT(crash_two_data_servers));
    all_faults.insert(all_faults.end(), 2, FAULT(wipe_two_disks));
  }
  if (cluster.get_options().has_metadata_disks) {
    all_faults.insert(all_faults.end(), 4, FAULT(replace_metadata_disk));
  }
#undef FAULT
  const double probability = random_.draw_value({0.1, 0.3, 1.0});
  while (faults_.empty()) {
    for (const Fault& fault : all_faults) {
      if (random_.draw_boolean(probability)) faults_.push_back(fault);
    }
  }
}

FaultInjector::~FaultInjector() {
  cluster_.get_simulator().set_fault_point_observer({});
}

Task<> FaultInjector::inject_faults(Duration duration) {
  const LocalTime deadline = node_.get_time() + duration;
  while (node_.get_time() < deadline) {
    co_await sleep_for(node_, random_.draw_duration(options_.gap));
    if (random_.draw_boolean()) co_await wait_for_random_trigger();
    if (options_.is_tolerable) {
      co_await run_fault(random_.draw_element(faults_));
    } else {
      scope_.spawn(run_fault(random_.draw_element(faults_)));
    }
  }
  while (scope_.get_task_count() > 0) co_await sleep_for(node_, kPollInterval);
}

void FaultInjector::check_trigger(const FrameEvent& event) {
  if (!trigger_ || event.source.get_index() == node_.get_index() ||
      cluster_.get_monitor().get_call(event).method != trigger_->method || random_.draw_boolean()) {
    return;
  }
  fire_trigger({&event.source, &event.destination});
}

// The probability falls with the square root of a point's frequency, which favors the rare ones.
void FaultInjector::check_fault_point(const Node& node, std::string_view name) {
  const uint64_t count = ++fault_point_counts_[std::string(name)];
  if (!trigger_ || trigger_->method || !random_.draw_boolean(1 / std::sqrt(count))) return;
  cluster_.get_report().increment_counter(fmt::format("fault point {}", name));
  fire_trigger({&node});
}

void FaultInjector::fire_trigger(std::vector<const Node*> nodes) {
  preferred_nodes_ = std::move(nodes);
  std::exchange(trigger_, std::nullopt)->has_fired.set_value(true);
}

// Most windows in which a fault does harm last for microseconds, around one message.
Task<> FaultInjector::wait_for_random_trigger() {
  trigger_ = Trigger{std::nullopt, Promise<bool>(node_)};
  if (random_.draw_boolean(0.7)) trigger_->method = random_.draw_element(kTriggerMethods);
  Future<bool> has_fired = trigger_->has_fired.get_future();
  co_await has_fired.wait_until_ready(node_, 500ms);
  trigger_.reset();
  const auto max_delay = random_.draw_value<Duration>({0s, 1ms, 20ms});
  co_await sleep_for(node_, random_.draw_duration({0s, max_delay}));
}

template <typename T>
T& FaultInjector::draw_machine(const std::vector<std::unique_ptr<T>>& machines) {
  std::vector<T*> preferred_machines;
  for (const auto& machine : machines) {
    if (std::ranges::count(preferred_nodes_, &machine->get_node()) == 0) continue;
    preferred_machines.push_back(machine.get());
  }
  preferred_nodes_.clear();
  return preferred_machines.empty() ? *random_.draw_element(machines)
                                    : *random_.draw_element(preferred_machines);
}

DataMachine& FaultInjector::draw_unreliable_machine() {
  return *random_.draw_element(unreliable_machines_);
}

Task<bool> FaultInjector::may_destroy_data(const DataMachine& machine) {
  if (!cluster_.get_options().erasure_coding || &machine == unreliable_machines_.front()) {
    co_return true;
  }
  const auto servers = co_await cluster_.call_as_operator<pb::GetServers>({}, 1s);
  if (!servers) co_return false;
  const auto is_reliable = [&](const ReplicaPlacement& replica) {
    const auto server =
        std::ranges::find(servers->servers(), replica.server_id, &pb::ServerAddress::server_id);
    return replica.is_in_sync() &&
           std::ranges::count(unreliable_machines_, server->name(), &Machine::get_name) == 0;
  };
  for (const FileId file_id : std::set(opened_file_ids_)) {
    pb::DescribeLayout::Request request;
    request.mutable_location()->set_base_id(file_id);
    const auto layout = co_await cluster_.call_as_operator<pb::DescribeLayout>(request, 1s);
    if (has_error(layout, ErrorCode::kNotFound) || has_error(layout, ErrorCode::kStaleFile)) {
      opened_file_ids_.erase(file_id);
      continue;
    }
    if (!layout) co_return false;
    const Placement placement = decode_placement(layout->placement()).value();
    for (const StripePlacement& stripe : placement.stripes) {
      if (!metadata::has_enough_sources(placement.scheme, stripe.replicas, is_reliable)) {
        co_return false;
      }
    }
  }
  cluster_.get_report().increment_counter("losses of a further shard");
  co_return true;
}

Task<bool> FaultInjector::may_fail_disk(const DataMachine& machine) {
  if (!cluster_.get_options().erasure_coding) co_return true;
  const auto other = std::ranges::find_if(unreliable_machines_, [&](DataMachine* candidate) {
    return candidate != &machine && has_failing_disk(*candidate);
  });
  if (other == unreliable_machines_.end()) co_return true;
  const DataMachine& further = &machine == unreliable_machines_.front() ? **other : machine;
  if (!co_await may_destroy_data(further)) co_return false;
  co_return other_fault_count_ == 0;
}

SimulatedDisk& FaultInjector::draw_disk(DataMachine& machine) {
  const std::vector<SimulatedDisk*> disks = machine.list_disks();
  return disks.size() == 1 ? *disks.front() : *random_.draw_element(disks);
}

Task<> FaultInjector::run_fault(Fault fault) {
  cluster_.get_report().increment_counter(fmt::format("fault {}", fault.name));
  spdlog::info("FAULT {} starts", fault.name);
  const bool injects_disk_errors = fault.inject == &FaultInjector::swap_disk ||
                                   fault.inject == &FaultInjector::fail_disk_operations;
  if (!injects_disk_errors) ++other_fault_count_;
  co_await (this->*fault.inject)();
  if (!injects_disk_errors) --other_fault_count_;
  spdlog::info("FAULT {} ends", fault.name);
}

Task<> FaultInjector::sleep_for_fault_duration() {
  const Duration longest = options_.duration.max / random_.draw_value({1, 1, 10});
  co_await sleep_for(node_, random_.draw_duration({options_.duration.min, longest}));
}

Machine& FaultInjector::draw_metadata_machine() {
  for (const auto& machine : cluster_.get_metadata_machines()) {
    if (std::erase(preferred_nodes_, &machine->get_node()) > 0) return *machine;
  }
  Machine* active = cluster_.find_active_server();
  if (active != nullptr && random_.draw_boolean(0.85)) return *active;
  return *random_.draw_element(cluster_.get_metadata_machines());
}

DataMachine& FaultInjector::draw_data_machine() {
  return draw_machine(cluster_.get_data_machines());
}

Machine& FaultInjector::draw_client_machine() {
  return draw_machine(cluster_.get_client_machines());
}

CrashKind FaultInjector::draw_crash_kind() {
  return random_.draw_value({CrashKind::kKill, CrashKind::kPowerLoss});
}

Task<> FaultInjector::crash_machines(std::vector<Machine*> machines) {
  const CrashKind kind = draw_crash_kind();
  for (Machine* machine : machines) machine->crash_process(kind);
  co_await sleep_for_fault_duration();
  for (Machine* machine : machines) machine->start_process();
}

Task<> FaultInjector::pause_machine(Machine& machine) {
  spdlog::info("pausing {}", machine.get_name());
  machine.get_node().set_paused(true);
  co_await sleep_for_fault_duration();
  machine.get_node().set_paused(false);
}

Task<> FaultInjector::isolate_machine(Machine& machine) {
  spdlog::info("isolating {}", machine.get_name());
  cluster_.get_network().set_isolated(machine.get_node(), true);
  co_await sleep_for_fault_duration();
  cluster_.get_network().set_isolated(machine.get_node(), false);
}

Task<> FaultInjector::block_paths(Machine& machine, std::vector<Machine*> peers) {
  const bool blocks_sending = random_.draw_boolean(0.7);
  const bool blocks_receiving = !blocks_sending || random_.draw_boolean();
  spdlog::info("blocking {}: sending={} receiving={}", machine.get_name(), blocks_sending,
               blocks_receiving);
  SimulatedNetwork& network = cluster_.get_network();
  for (const bool is_blocked : {true, false}) {
    for (const Machine* peer : peers) {
      if (blocks_sending) network.set_blocked(machine.get_node(), peer->get_node(), is_blocked);
      if (blocks_receiving) network.set_blocked(peer->get_node(), machine.get_node(), is_blocked);
    }
    if (is_blocked) co_await sleep_for_fault_duration();
  }
}

Task<> FaultInjector::crash_metadata_server() {
  return crash_machines({&draw_metadata_machine()});
}

// Only the first server's disk is unreliable. It returns empty, or with an earlier content.
Task<> FaultInjector::replace_metadata_disk() {
  MetadataMachine& machine = *cluster_.get_metadata_machines().front();
  SimulatedKeyValueStore::Pairs pairs;
  if (random_.draw_boolean()) {
    pairs = machine.get_disk()->get_durable_pairs();
    co_await sleep_for_fault_duration();
  }
  machine.crash_process(draw_crash_kind());
  machine.get_disk()->replace_pairs(std::move(pairs));
  co_await sleep_for_fault_duration();
  machine.start_process();
}

// The second crash hits the successor in its grace period.
Task<> FaultInjector::crash_successive_metadata_servers() {
  Machine& first = draw_metadata_machine();
  first.crash_process(draw_crash_kind());
  first.start_process();
  const LocalTime deadline = node_.get_time() + 3s;
  while (cluster_.find_active_server() == nullptr && node_.get_time() < deadline) {
    co_await sleep_for(node_, 1ms);
  }
  co_await sleep_for(node_, random_.draw_duration({0s, random_.draw_value<Duration>({5ms, 1s})}));
  co_await crash_metadata_server();
}

// The client keeps writing with the old term's clock.
Task<> FaultInjector::crash_metadata_server_with_client_blocked() {
  const Node& client = draw_client_machine().get_node();
  Machine& server = draw_metadata_machine();
  server.crash_process(draw_crash_kind());
  server.start_process();
  for (const bool is_blocked : {true, false}) {
    for (const auto& peer : cluster_.get_metadata_machines()) {
      cluster_.get_network().set_blocked(client, peer->get_node(), is_blocked);
    }
    if (is_blocked) co_await sleep_for(node_, options_.duration.max);
  }
}

Task<> FaultInjector::crash_all_metadata_servers() {
  return crash_machines(list_pointers(cluster_.get_metadata_machines()));
}

Task<> FaultInjector::pause_metadata_server() {
  return pause_machine(draw_metadata_machine());
}

Task<> FaultInjector::isolate_metadata_server() {
  Machine& machine = draw_metadata_machine();
  cluster_.get_store().set_reachable(machine.get_node(), random_.draw_boolean(0.3));
  co_await isolate_machine(machine);
  cluster_.get_store().set_reachable(machine.get_node(), true);
}

Task<> FaultInjector::disconnect_metadata_server_from_store() {
  const Node& node = draw_metadata_machine().get_node();
  cluster_.get_store().set_reachable(node, false);
  co_await sleep_for_fault_duration();
  cluster_.get_store().set_reachable(node, true);
}

Task<> FaultInjector::stop_store() {
  cluster_.get_store().set_available(false);
  co_await sleep_for_fault_duration();
  cluster_.get_store().set_available(true);
}

Task<> FaultInjector::crash_data_server() {
  return crash_machines({&draw_data_machine()});
}

Task<> FaultInjector::crash_two_data_servers() {
  return crash_machines({&draw_data_machine(), &draw_data_machine()});
}

Task<> FaultInjector::wipe_two_disks() {
  DataMachine& first = *unreliable_machines_.front();
  DataMachine& last = *unreliable_machines_.back();
  if (!co_await may_destroy_data(last)) co_return;
  for (DataMachine* machine : {&first, &last}) {
    machine->crash_process(draw_crash_kind());
    machine->wipe_disks();
  }
  co_await crash_machines({&first, &last});
}

Task<> FaultInjector::restart_data_server() {
  DataMachine& machine = draw_data_machine();
  machine.begin_shutdown();
  co_await sleep_for_fault_duration();
  machine.crash_process();
  machine.start_process();
}

Task<> FaultInjector::pause_data_server() {
  return pause_machine(draw_data_machine());
}

Task<> FaultInjector::isolate_data_server() {
  return isolate_machine(draw_data_machine());
}

Task<> FaultInjector::block_data_server_from_metadata_servers() {
  return block_paths(draw_data_machine(), list_pointers(cluster_.get_metadata_machines()));
}

Task<> FaultInjector::block_data_server_from_clients() {
  return block_paths(draw_data_machine(), list_pointers(cluster_.get_client_machines()));
}

Task<> FaultInjector::hang_disk() {
  DataMachine& machine = draw_data_machine();
  SimulatedDisk& disk = draw_disk(machine);
  spdlog::info("the disk of {} hangs", machine.get_name());
  disk.set_hanging(true);
  co_await sleep_for_fault_duration();
  disk.set_hanging(false);
}

Task<> FaultInjector::slow_down_disk() {
  DataMachine& machine = draw_data_machine();
  SimulatedDisk& disk = draw_disk(machine);
  spdlog::info("the disk of {} is slow", machine.get_name());
  disk.get_options().latency = {100ms, 400ms};
  co_await sleep_for_fault_duration();
  disk.get_options().latency = DiskOptions().latency;
}

Task<> FaultInjector::fill_disk() {
  DataMachine& machine = draw_data_machine();
  SimulatedDisk& disk = draw_disk(machine);
  spdlog::info("the disk of {} is full", machine.get_name());
  disk.get_options().capacity_bytes = disk.get_used_bytes();
  co_await sleep_for_fault_duration();
  disk.get_options().capacity_bytes = DiskOptions().capacity_bytes;
}

Task<> FaultInjector::fail_disk_operations() {
  DataMachine& machine = draw_unreliable_machine();
  SimulatedDisk& disk = draw_disk(machine);
  if (!co_await may_fail_disk(machine)) co_return;
  spdlog::info("the disk of {} returns errors", machine.get_name());
  disk.get_options().error_probability = random_.draw_value({0.02, 0.2, 1.0});
  co_await sleep_for_fault_duration();
  disk.get_options().error_probability = 0;
}

Task<> FaultInjector::flip_bits() {
  DataMachine& machine = draw_unreliable_machine();
  SimulatedDisk& disk = draw_disk(machine);
  if (!co_await may_destroy_data(machine)) co_return;
  for (uint64_t count = random_.draw_integer(1, 5); count > 0; --count) {
    const auto name = disk.flip_random_bit();
    spdlog::info("flipped a bit in {} on {}", name.value_or("no file"), machine.get_name());
  }
  // After a restart the server also reads its own structures from the disk.
  if (random_.draw_boolean(0.3)) co_await crash_machines({&machine});
}

Task<> FaultInjector::wipe_disk() {
  DataMachine& machine = draw_unreliable_machine();
  return replace_disk(machine, draw_disk(machine), {});
}

Task<> FaultInjector::restore_old_disk() {
  DataMachine& machine = draw_unreliable_machine();
  SimulatedDisk& disk = draw_disk(machine);
  SimulatedDisk::Snapshot snapshot = disk.take_snapshot();
  co_await sleep_for_fault_duration();
  co_await replace_disk(machine, disk, std::move(snapshot));
}

Task<> FaultInjector::replace_disk(DataMachine& machine, SimulatedDisk& disk,
                                   SimulatedDisk::Snapshot snapshot) {
  if (!co_await may_destroy_data(machine)) co_return;
  machine.crash_process(draw_crash_kind());
  disk.restore_snapshot(snapshot);
  co_await sleep_for_fault_duration();
  machine.start_process();
}

// The disk fails while its server runs, and returns as it was, empty or old.
Task<> FaultInjector::swap_disk() {
  DataMachine& machine = draw_unreliable_machine();
  const size_t index = random_.draw_integer(0, cluster_.get_options().disk_count - 1);
  SimulatedDisk& disk = machine.get_disk(index);
  const SimulatedDisk::Snapshot snapshot =
      random_.draw_boolean() ? disk.take_snapshot() : SimulatedDisk::Snapshot();
  co_await sleep_for_fault_duration();
  if (!co_await may_fail_disk(machine)) co_return;
  spdlog::info("disk {} of {} fails", index, machine.get_name());
  disk.get_options().error_probability = 1;
  co_await sleep_for(node_, 2500ms);
  co_await sleep_for_fault_duration();
  if (co_await may_destroy_data(machine) && !machine.get_disk_provider().is_open(index) &&
      random_.draw_boolean(0.6)) {
    spdlog::info("disk {} of {} is replaced", index, machine.get_name());
    cluster_.get_report().increment_counter("disks replaced without a restart");
    disk.restore_snapshot(snapshot);
  }
  disk.get_options().error_probability = 0;
}

Task<> FaultInjector::restart_without_disk() {
  DataMachine& machine = draw_unreliable_machine();
  const size_t index = random_.draw_integer(0, cluster_.get_options().disk_count - 1);
  spdlog::info("disk {} of {} is not mounted", index, machine.get_name());
  machine.crash_process(draw_crash_kind());
  machine.get_disk_provider().set_mounted(index, false);
  machine.start_process();
  co_await sleep_for_fault_duration();
  machine.get_disk_provider().set_mounted(index, true);
}

Task<> FaultInjector::crash_client() {
  return crash_machines({&draw_client_machine()});
}

Task<> FaultInjector::pause_client() {
  return pause_machine(draw_client_machine());
}

Task<> FaultInjector::isolate_client() {
  return isolate_machine(draw_client_machine());
}

Task<> FaultInjector::block_client_from_metadata_servers() {
  return block_paths(draw_client_machine(), list_pointers(cluster_.get_metadata_machines()));
}

Task<> FaultInjector::break_connections() {
  const std::vector<Machine*> servers = cluster_.list_servers();
  for (uint64_t count = random_.draw_integer(1, 10); count > 0; --count) {
    cluster_.get_network().break_connections(random_.draw_element(servers)->get_node(), 0.5);
    co_await sleep_for(node_, random_.draw_duration({0s, 50ms}));
  }
}

Task<> FaultInjector::crash_all_servers() {
  return crash_machines(cluster_.list_servers());
}

Task<> FaultInjector::recall_file() {
  pb::DescribeLayout::Request description_request;
  *description_request.mutable_location() = client::make_location(workload_.draw_path());
  const auto description =
      co_await cluster_.call_as_operator<pb::DescribeLayout>(description_request);
  if (!description) co_return;
  pb::Recall::Request request;
  request.mutable_location()->set_base_id(description->attributes().file_id());
  if (random_.draw_boolean()) *request.mutable_range() = encode_range(workload_.draw_range());
  co_await run_operator_call<pb::Recall>(request);
}

Task<> FaultInjector::recall_client() {
  return run_client_action<pb::Recall>();
}

Task<> FaultInjector::evict_client() {
  return run_client_action<pb::Evict>();
}

Task<> FaultInjector::drain_data_server() {
  pb::SetDraining::Request request;
  request.set_server_name(draw_data_machine().get_name());
  request.set_is_draining(true);
  co_await run_operator_call<pb::SetDraining>(request);
  co_await sleep_for_fault_duration();
  request.set_is_draining(false);
  co_await run_operator_call<pb::SetDraining>(request);
}

Task<> FaultInjector::start_rebalance() {
  return run_operator_call<pb::Rebalance>({});
}

Task<> FaultInjector::start_scrub() {
  return run_operator_call<pb::StartScrub>({});
}

template <typename M>
Task<> FaultInjector::run_operator_call(typename M::Request request) {
  spdlog::info("{} {}", M::descriptor()->name(), request.ShortDebugString());
  const auto reply = co_await cluster_.call_as_operator<M>(request, 300s);
  // The file or the client may be gone by the time that the request arrives.
  if (reply || has_error(reply, ErrorCode::kNotFound) || has_error(reply, ErrorCode::kStaleFile)) {
    co_return;
  }
  cluster_.get_report().add_violation("progress: {} failed: {}", M::descriptor()->name(),
                                      reply.error().message);
}

template <typename M>
Task<> FaultInjector::run_client_action() {
  const client::Session* session =
      random_.draw_element(cluster_.get_client_machines())->get_session();
  if (session == nullptr || session->get_client_id() == 0) co_return;
  typename M::Request request;
  request.set_client_id(session->get_client_id());
  co_await run_operator_call<M>(request);
}

}  // namespace leasefs::simulation
