#include "simulation/cluster/cluster.h"

#include <algorithm>

#include "data/disk/directory.h"

namespace leasefs::simulation {
namespace {

constexpr TicketKey kTicketKey{1, 2, 3};
constexpr Duration kRestartDelay = 1s;
constexpr Duration kDiskReplacementInterval = 20s;

std::vector<std::string> make_names(std::string_view prefix, size_t count) {
  std::vector<std::string> names(count);
  for (size_t index = 0; index < count; ++index) names[index] = fmt::format("{}{}", prefix, index);
  return names;
}

ClusterOptions complete_options(ClusterOptions options) {
  options.metadata.ticket_key = options.data.ticket_key = kTicketKey;
  options.data.metadata_addresses = options.session.metadata_addresses =
      make_names("mds", options.metadata_server_count);
  options.session.credentials.add_group_ids(0);
  return options;
}

}  // namespace

Machine::Machine(Simulator& simulator, SimulatedNetwork& network, std::string name, rpc::Role role)
    : network_(network),
      node_(simulator.add_node(std::move(name))),
      interface_(network.attach_node(node_, role)) {}

void Machine::start_process() {
  if (std::exchange(is_running_, true)) return;
  spdlog::info("starting {}", get_name());
  create_process();
}

void Machine::crash_process(CrashKind kind) {
  if (!std::exchange(is_running_, false)) return;
  if (kind == CrashKind::kKill) {
    spdlog::info("killing {}", get_name());
    network_.close_connections(node_);
  } else {
    spdlog::info("{} loses power", get_name());
    network_.abandon_connections(node_);
    node_.count_reboot();
  }
  destroy_process(kind);
  node_.crash();
}

MetadataMachine::MetadataMachine(Simulator& simulator, SimulatedNetwork& network,
                                 SimulatedStore& store, metadata::MetadataServerOptions options,
                                 bool has_disk)
    : Machine(simulator, network, options.name, rpc::Role::kServer),
      store_(store.attach_node(get_node())),
      options_(std::move(options)) {
  if (has_disk) options_.disk = disk_ = std::make_shared<SimulatedKeyValueStore>();
}

void MetadataMachine::create_process() {
  server_ = metadata::MetadataServer::start(get_node(), get_network(), store_, metrics_.emplace(),
                                            options_)
                .value();
}

void MetadataMachine::destroy_process(CrashKind kind) {
  server_.reset();
  if (!disk_) return;
  disk_->clear_cache();
  if (kind == CrashKind::kPowerLoss) disk_->lose_power(get_node().generate_random());
}

DataMachine::DataMachine(Simulator& simulator, SimulatedNetwork& network,
                         data::DataServerOptions options, size_t disk_count)
    : Machine(simulator, network, options.name, rpc::Role::kServer),
      disks_(get_node(), disk_count),
      options_(std::move(options)) {
  options_.directories = disks_.list_paths();
}

std::vector<SimulatedDisk*> DataMachine::list_disks() {
  std::vector<SimulatedDisk*> disks(disks_.get_disk_count());
  for (size_t index = 0; index < disks.size(); ++index) disks[index] = &get_disk(index);
  return disks;
}

void DataMachine::wipe_disks() {
  for (SimulatedDisk* disk : list_disks()) disk->wipe_files();
}

void DataMachine::create_process() {
  server_ = data::DataServer::start(get_node(), get_network(), disks_, metrics_.emplace(), options_)
                .value();
  scope_.spawn(supervise_startup());
  scope_.spawn(replace_corrupt_disks());
}

Task<> DataMachine::replace_corrupt_disks() {
  while (true) {
    co_await sleep_for(get_node(), kDiskReplacementInterval);
    for (size_t index = 0; index < disks_.get_disk_count(); ++index) {
      // Only the loss of both copies of the identity may keep a disk closed.
      if (!disks_.is_open(index) && get_disk(index).count_flipped_bits(data::kIdentityName) > 1) {
        get_disk(index).wipe_files();
      }
    }
  }
}

void DataMachine::begin_shutdown() {
  if (is_running()) scope_.spawn(shut_down_server());
}

Task<> DataMachine::shut_down_server() {
  co_await sleep_for(get_node(), 0s);  // A paused process handles the signal when it resumes.
  co_await server_->shut_down();
  exit_timer_ = Timer(get_node(), 0s, [this] { crash_process(); });
}

Task<> DataMachine::supervise_startup() {
  const Status status = co_await server_->wait_until_ready();
  if (status) co_return;
  // A server survives one flipped bit. After more, the operator may have to replace its disk.
  const bool needs_new_disk =
      has_error(status, ErrorCode::kCorrupt) && get_disk().get_flipped_bit_count() > 1;
  restart_timer_ = Timer(get_node(), kRestartDelay, [this, needs_new_disk] {
    crash_process();
    if (needs_new_disk) get_disk().wipe_files();
    start_process();
  });
}

void DataMachine::destroy_process(CrashKind kind) {
  scope_.cancel_all();
  server_.reset();
  for (SimulatedDisk* disk : list_disks()) {
    if (kind == CrashKind::kKill) {
      disk->kill_process();
    } else {
      disk->lose_power();
    }
  }
}

ClientMachine::ClientMachine(Simulator& simulator, SimulatedNetwork& network,
                             client::SessionOptions options, Application application)
    : Machine(simulator, network, options.name, rpc::Role::kClient),
      options_(std::move(options)),
      application_(std::move(application)) {}

void ClientMachine::create_process() {
  pool_ = client::create_data_server_pool(get_node(), get_network());
  scope_.spawn(run_process());
}

void ClientMachine::destroy_process(CrashKind /*kind*/) {
  scope_.cancel_all();
  session_.reset();
  pool_.reset();
}

Task<> ClientMachine::run_process() {
  while (session_ == nullptr) {
    auto session =
        co_await client::Session::connect(get_node(), get_network(), pool_, options_, 10s);
    if (session) {
      session_ = std::move(*session);
    } else {
      co_await sleep_for(get_node(), 100ms);
    }
  }
  if (application_) co_await application_(*this);
}

Cluster::Cluster(Simulator& simulator, ClusterOptions options)
    : simulator_(simulator),
      options_(complete_options(std::move(options))),
      network_(simulator),
      store_(simulator),
      report_(simulator),
      monitor_(simulator, network_),
      operator_node_(simulator.add_node("operator")),
      replica_checker_(monitor_, report_, kTicketKey, options_.get_scheme().get_commit_count()),
      fence_checker_(
          operator_node_, network_.attach_node(operator_node_, rpc::Role::kClient), monitor_,
          report_,
          {kTicketKey, options_.metadata.lease, make_names("ds", options_.data_server_count)}),
      stripe_fence_checker_(simulator, monitor_, report_, kTicketKey),
      operator_link_(operator_node_, network_.attach_node(operator_node_, rpc::Role::kOperator),
                     {options_.session.metadata_addresses}) {
  if (options_.has_metadata_disks) store_.keep_trimmed_entries();
  for (const std::string& name : options_.session.metadata_addresses) {
    auto server_options = options_.metadata;
    server_options.allows_erasure_coding |= options_.erasure_coding.has_value();
    server_options.name = server_options.listen_address = name;
    metadata_machines_
        .emplace_back(std::make_unique<MetadataMachine>(simulator, network_, store_, server_options,
                                                        options_.has_metadata_disks))
        ->start_process();
  }
  for (const std::string& name : make_names("ds", options_.data_server_count)) {
    auto server_options = options_.data;
    server_options.name = server_options.listen_address = name;
    if (const size_t count = options_.failure_domain_count) {
      server_options.failure_domain = fmt::format("rack{}", data_machines_.size() % count);
    }
    data_machines_
        .emplace_back(
            std::make_unique<DataMachine>(simulator, network_, server_options, options_.disk_count))
        ->start_process();
  }
}

ClientMachine& Cluster::add_client(ClientMachine::Application application) {
  auto session_options = options_.session;
  session_options.name = fmt::format("client{}", client_machines_.size());
  ClientMachine& machine = *client_machines_.emplace_back(std::make_unique<ClientMachine>(
      simulator_, network_, session_options, std::move(application)));
  machine.start_process();
  return machine;
}

MetadataMachine* Cluster::find_active_server() const {
  for (const auto& machine : metadata_machines_) {
    if (machine->is_active() && !machine->get_node().is_paused()) return machine.get();
  }
  return nullptr;
}

std::vector<Machine*> Cluster::list_servers() const {
  std::vector<Machine*> machines;
  machines.reserve(metadata_machines_.size() + data_machines_.size());
  for (const auto& machine : metadata_machines_) machines.push_back(machine.get());
  for (const auto& machine : data_machines_) machines.push_back(machine.get());
  return machines;
}

Status Cluster::wait_until_healthy(Duration timeout) {
  const size_t running_count = std::ranges::count_if(data_machines_, &Machine::is_running);
  return wait_for_status(
      [&](const pb::GetStatus::Reply& status) {
        const size_t up_count = std::ranges::count_if(status.data_servers(), [](auto& server) {
          return server.state() == "up" && server.problem().empty();
        });
        return up_count == running_count && !status.in_grace() && !status.is_rebalancing() &&
               status.degraded_stripe_count() == 0 && status.syncing_replica_count() == 0;
      },
      timeout);
}

Status Cluster::wait_for_status(const std::function<bool(const pb::GetStatus::Reply&)>& predicate,
                                Duration timeout, Duration interval) {
  const SimulatedTime deadline = simulator_.get_time() + timeout;
  while (true) {
    ASSIGN_OR_RETURN(const auto status, simulator_.run_task(call_as_operator<pb::GetStatus>({})));
    if (predicate(status)) return {};
    if (simulator_.get_time() >= deadline) {
      return make_error(ErrorCode::kTimeout, "status after {} s: {}", convert_to_seconds(timeout),
                        status.ShortDebugString());
    }
    simulator_.run_for(interval);
  }
}

}  // namespace leasefs::simulation
