// The part of FaultInjector that fails several shards, up to what a stripe survives.
#include <algorithm>

#include "metadata/state/full_set.h"
#include "protocol/placement.h"
#include "simulation/cluster/fault_injector.h"

namespace leasefs::simulation {
namespace {

bool has_failing_disk(DataMachine& machine) {
  return std::ranges::any_of(machine.list_disks(), [](SimulatedDisk* disk) {
    return disk->get_options().error_probability > 0;
  });
}

}  // namespace

Task<bool> FaultInjector::may_destroy_data(const DataMachine& machine) {
  if (!cluster_.get_options().erasure_coding || &machine == unreliable_machines_.front()) {
    co_return true;
  }
  const auto servers = co_await cluster_.call_as_operator<pb::GetServers>({}, 1s);
  if (!servers) co_return false;
  for (const pb::ServerAddress& server : servers->servers()) {
    if (std::ranges::count(unreliable_machines_, server.name(), &Machine::get_name) > 0) {
      unreliable_server_ids_.insert(server.server_id());
    }
  }
  for (const FileId file_id : std::set(opened_file_ids_)) {
    pb::DescribeLayout::Request request;
    request.mutable_location()->set_base_id(file_id);
    const auto layout = co_await cluster_.call_as_operator<pb::DescribeLayout>(request, 1s);
    if (has_error(layout, ErrorCode::kNotFound) || has_error(layout, ErrorCode::kStaleFile)) {
      opened_file_ids_.erase(file_id);
      continue;
    }
    if (!layout) co_return false;
    if (!has_enough_reliable_shards(layout->placement())) co_return false;
  }
  cluster_.get_report().increment_counter("losses of a further shard");
  co_return true;
}

bool FaultInjector::has_enough_reliable_shards(const pb::Placement& message) const {
  const Placement placement = decode_placement(message).value();
  const auto is_reliable = [this](const ReplicaPlacement& replica) {
    return replica.is_in_sync() && !unreliable_server_ids_.contains(replica.server_id);
  };
  for (const StripePlacement& stripe : placement.stripes) {
    if (!metadata::has_enough_sources(placement.scheme, stripe.replicas, is_reliable)) return false;
  }
  return true;
}

Task<bool> FaultInjector::may_fail_disk(const DataMachine& machine) {
  if (!cluster_.get_options().erasure_coding) co_return true;
  const auto other = std::ranges::find_if(unreliable_machines_, [&](DataMachine* candidate) {
    return candidate != &machine && has_failing_disk(*candidate);
  });
  if (other == unreliable_machines_.end()) co_return true;
  const DataMachine& further = &machine == unreliable_machines_.front() ? **other : machine;
  const uint64_t degraded_count = degraded_layout_count_;
  if (!co_await may_destroy_data(further) || degraded_layout_count_ != degraded_count) {
    co_return false;
  }
  cluster_.get_report().increment_counter("disk errors on a further server");
  co_return true;
}

void FaultInjector::check_layout(const pb::Layout& layout) {
  opened_file_ids_.insert(layout.file_id());
  if (!cluster_.get_options().erasure_coding || !layout.has_placement() ||
      has_enough_reliable_shards(layout.placement())) {
    return;
  }
  ++degraded_layout_count_;
  DataMachine* first_failing = nullptr;
  for (DataMachine* machine : unreliable_machines_) {
    if (!has_failing_disk(*machine)) continue;
    if (first_failing == nullptr) first_failing = machine;
    if (machine == first_failing) continue;
    spdlog::info("the disk errors of {} end early", machine->get_name());
    for (SimulatedDisk* disk : machine->list_disks()) disk->get_options().error_probability = 0;
  }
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

Task<> FaultInjector::restore_two_old_disks() {
  DataMachine& first = *unreliable_machines_.front();
  DataMachine& last = *unreliable_machines_.back();
  SimulatedDisk& first_disk = draw_disk(first);
  SimulatedDisk& last_disk = draw_disk(last);
  const SimulatedDisk::Snapshot first_snapshot = first_disk.take_snapshot();
  co_await sleep_for_fault_duration();
  const SimulatedDisk::Snapshot last_snapshot = last_disk.take_snapshot();
  co_await sleep_for_fault_duration();
  if (!co_await may_destroy_data(last)) co_return;
  for (DataMachine* machine : {&first, &last}) machine->crash_process(draw_crash_kind());
  first_disk.restore_snapshot(first_snapshot);
  last_disk.restore_snapshot(last_snapshot);
  co_await crash_machines({&first, &last});
}

Task<> FaultInjector::fail_two_disks() {
  std::vector<Task<Status>> faults;
  const auto fail_disk = [](FaultInjector& injector, DataMachine& machine) -> Task<Status> {
    co_await injector.fail_disk_of_machine(machine);
    co_return Status();
  };
  faults.push_back(fail_disk(*this, *unreliable_machines_.front()));
  faults.push_back(fail_disk(*this, *unreliable_machines_.back()));
  std::ignore = co_await wait_for_all(node_, std::move(faults));
}

}  // namespace leasefs::simulation
