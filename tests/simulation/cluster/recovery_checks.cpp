#include "simulation/cluster/recovery_checks.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "protocol/placement.h"
#include "simulation/cluster/workload.h"

namespace leasefs::simulation {
namespace {

constexpr Duration kTimeout = 120s;

// An empty data server may store two identity blocks and the server list.
bool is_empty(DataMachine& machine) {
  return std::ranges::all_of(machine.list_disks(), [](const SimulatedDisk* disk) {
    return disk->get_used_bytes() <= (disk->has_file("servers") ? 3U : 2U) * kBlockSize;
  });
}

Status set_draining(Cluster& cluster, const DataMachine& machine, bool is_draining) {
  pb::SetDraining::Request request;
  request.set_server_name(machine.get_name());
  request.set_is_draining(is_draining);
  RETURN_IF_ERROR(
      cluster.get_simulator().run_task(cluster.call_as_operator<pb::SetDraining>(request)));
  return {};
}

pb::Read::Request make_stripe_read(const Striping& striping, uint32_t stripe,
                                   const pb::FileView& view) {
  pb::Read::Request request;
  request.set_stripe(stripe);
  if (std::cmp_less(stripe, view.stripe_versions_size())) {  // A view omits trailing zeros.
    request.set_min_version(view.stripe_versions(static_cast<int>(stripe)));
  }
  const uint64_t step = uint64_t{striping.stripe_unit} * striping.stripe_count;
  // One unit beyond the size shows data that should have been discarded.
  for (uint64_t offset = uint64_t{stripe} * striping.stripe_unit; offset < view.size() + step;
       offset += step) {
    request.add_offsets(offset);
    request.add_lengths(std::min<uint64_t>(striping.stripe_unit, kMaxTransferSize / 2));
  }
  return request;
}

Task<Status> read_replica(ClientMachine& client, const client::File& file, std::string address,
                          pb::Read::Request request) {
  Node& node = client.get_node();
  const auto channel = rpc::Channel::create(node, client.get_network().connect(address), nullptr);
  const LocalTime deadline = node.get_time() + 10s;
  while (true) {
    request.set_ticket(file.get_ticket());
    const auto response = co_await channel->call<pb::Read>(request, 10s);
    if (response) co_return {};
    if (node.get_time() > deadline) {
      co_return make_error(ErrorCode::kIo, "{} cannot read stripe {} of file {}: {}", address,
                           request.stripe(), file.get_file_id(), response.error().message);
    }
    co_await sleep_for(node, 250ms);
  }
}

Task<Status> read_replicas(Cluster& cluster, ClientMachine& client, std::string path) {
  CO_ASSIGN_OR_RETURN(const auto file,
                      co_await client.get_session()->open(make_open_request(path, false)));
  pb::DescribeLayout::Request request;
  *request.mutable_location() = client::make_location(path);
  CO_ASSIGN_OR_RETURN(const auto layout,
                      co_await cluster.call_as_operator<pb::DescribeLayout>(request));
  CO_ASSIGN_OR_RETURN(const auto status, co_await cluster.call_as_operator<pb::GetStatus>({}));
  CO_ASSIGN_OR_RETURN(const Placement placement, decode_placement(layout.placement()));
  std::map<ServerId, std::string> addresses;
  for (const auto& server : status.data_servers()) addresses[server.server_id()] = server.address();

  for (uint32_t stripe = 0; stripe < placement.stripes.size(); ++stripe) {
    auto read = make_stripe_read(placement.get_striping(), stripe, layout.view());
    if (read.min_version() == 0) continue;
    std::set<ServerId> server_ids;
    for (const ReplicaPlacement& replica : placement.stripes[stripe].replicas) {
      if (replica.state != pb::REPLICA_IN_SYNC) continue;
      server_ids.insert(replica.server_id);
      // A parity shard sends bytes only in place of a data shard.
      const uint32_t data_count = placement.scheme.data_shard_count;
      read.set_shard_index(replica.shard_index);
      read.set_missing_shard_mask(replica.shard_index >= data_count ? 1 : 0);
      CO_RETURN_IF_ERROR(co_await read_replica(client, *file, addresses[replica.server_id], read));
    }
    if (server_ids.size() < layout.mirror_count()) {
      co_return make_error(ErrorCode::kIo, "stripe {} of {} is in sync only on servers {}", stripe,
                           path, server_ids);
    }
  }
  co_return co_await file->close();
}

}  // namespace

Status scrub_replicas(Cluster& cluster) {
  ASSIGN_OR_RETURN(const auto reply,
                   cluster.get_simulator().run_task(cluster.call_as_operator<pb::StartScrub>({})));
  return cluster.wait_for_status(
      [&](const pb::GetStatus::Reply& status) {
        return std::ranges::all_of(status.data_servers(), [&](const auto& server) {
          return server.scrub().scrub_id() == reply.scrub_id() && server.scrub().is_done();
        });
      },
      kTimeout);
}

Status end_drains(Cluster& cluster) {
  for (const auto& machine : cluster.get_data_machines()) {
    RETURN_IF_ERROR(set_draining(cluster, *machine, false));
  }
  return {};
}

Status drain_server(Cluster& cluster, DataMachine& machine) {
  RETURN_IF_ERROR(set_draining(cluster, machine, true));
  RETURN_IF_ERROR(cluster.wait_for_status(
      [&](const pb::GetStatus::Reply& status) {
        return is_empty(machine) && std::ranges::any_of(status.data_servers(), [&](auto& server) {
                 return server.name() == machine.get_name() && server.state() == "drained";
               });
      },
      kTimeout));
  return set_draining(cluster, machine, false);
}

Status replace_all_disks(Cluster& cluster) {
  Random& random = cluster.get_simulator().get_random();
  for (const auto& machine : cluster.get_data_machines()) {
    machine->crash_process(random.draw_value({CrashKind::kKill, CrashKind::kPowerLoss}));
    machine->wipe_disks();
    machine->start_process();
    if (Machine* active = cluster.find_active_server(); active && random.draw_boolean(0.1)) {
      cluster.get_simulator().run_for(random.draw_duration({0s, 100ms}));
      active->crash_process();
      active->start_process();
    }
    const auto may_continue = [&](const pb::GetStatus::Reply& status) {
      return status.degraded_stripe_count() == 0 &&
             std::ranges::any_of(status.data_servers(), [&](const auto& server) {
               return server.name() == machine->get_name() && server.state() == "up";
             });
    };
    RETURN_IF_ERROR(cluster.wait_for_status(may_continue, kTimeout, 5ms));
  }
  return {};
}

Status read_all_replicas(Cluster& cluster, ClientMachine& client, const std::string& path) {
  return cluster.get_simulator().run_task(read_replicas(cluster, client, path));
}

Task<Status> read_whole_file(RecordedSession session, std::string path) {
  CO_ASSIGN_OR_RETURN(RecordedFile file,
                      co_await RecordedFile::open_file(session, make_open_request(path, false)));
  CO_RETURN_IF_ERROR(co_await file.read_ranges({{0, file.get_file().get_attributes().size() + 1}}));
  co_return co_await file.close_file();
}

Status wait_until_empty(Cluster& cluster) {
  Status status = cluster.wait_for_status(
      [&](const pb::GetStatus::Reply& reply) {
        return reply.client_count() == 0 && reply.layout_count() == 0 &&
               std::ranges::all_of(cluster.get_data_machines(),
                                   [](auto& machine) { return is_empty(*machine); });
      },
      kTimeout);
  for (const auto& machine : cluster.get_data_machines()) {
    if (is_empty(*machine)) continue;
    std::map<std::string, uint64_t> sizes;
    for (const SimulatedDisk* disk : machine->list_disks()) {
      for (const auto& [name, image] : disk->take_snapshot()) sizes[name] += image.get_size();
    }
    return make_error(ErrorCode::kTimeout, "{} still stores {}", machine->get_name(), sizes);
  }
  return status;
}

}  // namespace leasefs::simulation
