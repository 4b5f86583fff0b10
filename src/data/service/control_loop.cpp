#include "data/service/control_loop.h"

#include <spdlog/spdlog.h>

#include "common/version.h"
namespace leasefs::data {
namespace {

constexpr Duration kHeartbeatInterval = 250ms;
// Bounds the rate of heartbeats that urgent reports and the startup cause.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kControlCallTimeout = 10s;
// A probe goes with each regular heartbeat, so that a clock that has stopped is corrected soon.
constexpr Duration kMaxProbeAge = 200ms;
constexpr size_t kMaxReportCount = 16384;

// The stored files are listed as fast as the metadata server allows after each registration, then a
// small page at a time.
constexpr size_t kMaxListingPageSize = 1024;
// Ends a page early, because one file can have thousands of replicas on a server.
constexpr int kMaxListedReplicaCount = 16384;
constexpr size_t kListingPageSize = 128;
constexpr Duration kListingInterval = 10s;

constexpr Duration kFencePruningInterval = 10s;
constexpr Duration kScrubPollInterval = 50ms;

}  // namespace

ControlLoop::ControlLoop(SharedContext& server, DiskRouter& router, DiskManager& disks,
                         ExpiryVerifier& expiry_verifier, std::string address,
                         std::function<void(Status)> on_startup)
    : server_(server),
      router_(router),
      disks_(disks),
      expiry_verifier_(expiry_verifier),
      address_(std::move(address)),
      on_startup_(std::move(on_startup)),
      boot_id_(server.runtime.generate_random()),
      requested_scrub_id_(disks.get_identity().completed_scrub_id()),
      scrub_requested_(server.runtime) {
  if (const pb::ScrubProgress& result = disks.get_identity().completed_scrub();
      result.scrub_id() == requested_scrub_id_) {
    scrub_progress_ = result;
  }
  scrub_progress_.set_scrub_id(requested_scrub_id_);
  scrub_progress_.set_is_done(true);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ControlLoop::handle_apply_fences);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ControlLoop::handle_update_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, &usage_meter_, &UsageMeter::measure_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, &usage_meter_,
                          &UsageMeter::list_unversioned_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, &key_policies_, &KeyPolicyStore::exchange_policies);
  dispatcher_.add_handler(rpc::Role::kServer, &server_lists_, &ServerListStore::save_list);
  dispatcher_.add_handler(rpc::Role::kServer, &inventory_, &Inventory::describe_disks);
  dispatcher_.add_handler(rpc::Role::kServer, &inventory_, &Inventory::list_replicas);
  dispatcher_.add_handler(rpc::Role::kServer, &inventory_, &Inventory::join_restore);
  link_.emplace(server.runtime, server.network,
                rpc::MetadataLink::Options{
                    .addresses = server.options.metadata_addresses,
                    .dispatcher = &dispatcher_,
                    .on_connect = [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
                      return register_server(std::move(channel));
                    }});
  disks_.set_change_observer([this] { start_incarnation(); });
  scope_.spawn(run_heartbeats());
  scope_.spawn(prune_fences_periodically());
  scope_.spawn(run_scrubs());
}

void ControlLoop::stop_serving() {
  is_stopping_ = true;
  server_.admission.stop_serving();
}

void ControlLoop::start_incarnation() {
  boot_id_ = server_.runtime.generate_random();
  has_listing_ = is_ready_ = false;
  server_.admission.stop_serving();
  server_.admission.record_startup_progress();
  channel_.reset();
  link_->reconnect();
}

Task<Status> ControlLoop::register_server(rpc::ChannelPointer channel) {
  channel_ = channel;
  last_update_number_ = 0;
  listing_ = {};
  const DataServerOptions& options = server_.options;
  const pb::DiskIdentity& identity = disks_.get_identity();
  pb::Register::Request request;
  request.set_name(options.name);
  request.set_address(address_);
  request.set_version(get_version());
  request.set_failure_domain(options.failure_domain.empty() ? options.name
                                                            : options.failure_domain);
  request.set_boot_id(boot_id_);
  request.set_first_boot_id(identity.cluster_id() == 0 ? boot_id_ : identity.first_boot_id());
  request.set_last_boot_id(identity.last_boot_id());
  request.set_cluster_id(identity.cluster_id());
  *request.mutable_restore() = identity.restore();
  request.set_needs_listing(!has_listing_);
  disks_.encode_directories(request);
  request.set_has_applied_updates(has_applied_updates_);
  request.set_has_unreported_disk(identity.has_unreported_disk());
  const auto response = co_await channel->call<pb::Register>(request, kControlCallTimeout);
  if (!response) {
    const Error& error = response.error();
    if (error.code == ErrorCode::kInvalidArgument || error.code == ErrorCode::kNotPermitted) {
      if (std::exchange(last_refusal_, error.message) != error.message) {
        spdlog::error("the metadata server refuses the registration: {}", error.message);
      }
      on_startup_(tl::unexpected(error));
    }
    co_return tl::unexpected(error);
  }
  last_refusal_.clear();
  disks_.set_restoring(response->reply.is_restoring());
  if (response->reply.is_restoring()) {
    spdlog::info("waiting for `leasefs metadata finish-restore`");
    co_return Status();
  }
  disks_.set_last_boot_id(request.boot_id());
  incarnation_ = response->reply.incarnation();
  if (identity.cluster_id() == 0) {
    pb::DiskIdentity changes;
    changes.set_cluster_id(response->reply.cluster_id());
    changes.set_first_boot_id(boot_id_);
    *changes.mutable_restore() = response->reply.restore();
    CO_RETURN_IF_ERROR(co_await disks_.update_identity(changes));
  }
  server_.heartbeat_urgent.notify_all();
  co_return Status();
}

ControlLoop::Outcome<pb::ApplyFences> ControlLoop::handle_apply_fences(
    rpc::Call<pb::ApplyFences> call) {
  for (const pb::Fence& fence : call.request.fences()) server_.admission.apply_fence(fence);
  for (const pb::Fence& fence : call.request.fences()) {
    co_await server_.admission.drain_writes(fence);
  }
  pb::ApplyFences::Reply reply;
  if (call.request.fences().empty()) reply.set_has_unverified_disk(!co_await disks_.verify_disks());
  co_return reply;
}

ControlLoop::Outcome<pb::UpdateReplicas> ControlLoop::handle_update_replicas(
    rpc::Call<pb::UpdateReplicas> call) {
  // No log may exist before the identity that names its cluster.
  while (disks_.get_identity().cluster_id() == 0 && call.channel->is_open()) {
    co_await sleep_for(server_.runtime, kMinHeartbeatInterval);
  }
  if (call.channel != channel_.lock() || disks_.get_identity().cluster_id() == 0) {
    co_return make_error(ErrorCode::kNotReady, "the channel has been replaced");
  }
  if (call.request.update_number() <= last_update_number_) co_return pb::UpdateReplicas::Reply();
  last_update_number_ = call.request.update_number();
  has_applied_updates_ = true;
  for (pb::FileUpdate& update : *call.request.mutable_files()) {
    CO_RETURN_IF_ERROR(expand_shared_records(update));
    server_.admission.raise_epoch(update.file_id(), update.epoch());
    const bool is_latest = update.epoch() == server_.admission.get_epoch(update.file_id());
    CO_RETURN_IF_ERROR(router_.apply_update(update, is_latest));
  }
  if (!has_listing_) server_.admission.record_startup_progress();
  has_listing_ |= call.request.is_listing_complete();
  co_return pb::UpdateReplicas::Reply();
}

Task<> ControlLoop::run_heartbeats() {
  while (true) {
    if (rpc::ChannelPointer channel = link_->get_channel()) {
      link_->request_probe(kMaxProbeAge);
      expiry_verifier_.refresh_peers(channel);
      scope_.spawn(send_heartbeat(std::move(channel)));
    }
    update_gauges();
    const LocalTime start_time = server_.runtime.get_time();
    const bool is_starting = !is_ready_ && link_->get_channel();
    if (is_starting && !router_.is_reconciled() &&
        router_.get_stall_duration() < kHeartbeatInterval) {
      server_.admission.record_startup_progress();
    }
    co_await server_.heartbeat_urgent.wait(is_starting ? 2 * kMinHeartbeatInterval
                                                       : kHeartbeatInterval);
    const Duration elapsed = server_.runtime.get_time() - start_time;
    if (elapsed < kMinHeartbeatInterval) {
      co_await sleep_for(server_.runtime, kMinHeartbeatInterval - elapsed);
    }
  }
}

Task<> ControlLoop::prune_fences_periodically() {
  while (true) {
    co_await sleep_for(server_.runtime, kFencePruningInterval);
    server_.admission.prune_fences();
  }
}

Task<> ControlLoop::send_heartbeat(rpc::ChannelPointer channel) {
  const pb::Heartbeat::Request request = make_heartbeat();
  const uint64_t boot_id = boot_id_;
  unacknowledged_report_count_ += request.reports_size();
  const auto response = co_await channel->call<pb::Heartbeat>(request, kControlCallTimeout);
  unacknowledged_report_count_ -= request.reports_size();
  if (!response) {
    for (const pb::ReplicaReport& report : request.reports()) {
      const ReplicaKey key{report.file_id(), report.stripe(), report.shard_index()};
      if (const DiskPointer disk = router_.find_replica(key).disk) {
        disk->get_replicas().get_context().unreported.insert(key);
      }
    }
    if (!request.stored_replicas().empty()) listing_ = {};
    co_return;
  }
  apply_heartbeat_reply(response->reply);
  if (!request.is_ready() || is_stopping_ || boot_id != boot_id_) co_return;
  server_.admission.start_serving(*link_, incarnation_);
  if (std::exchange(is_ready_, true)) co_return;
  spdlog::info("serving {} replicas at {}", router_.count_replicas(), address_);
  on_startup_({});
}

pb::Heartbeat::Request ControlLoop::make_heartbeat() {
  pb::Heartbeat::Request request;
  disks_.encode_disks(request);
  const bool has_all_reports = add_reports(request);
  add_stored_files(request);
  request.set_is_ready(is_ready_ ||
                       (has_listing_ && router_.get_disk_count() > 0 && router_.is_reconciled() &&
                        has_all_reports && unacknowledged_report_count_ == 0));
  space_monitor_.encode_report(*request.mutable_space());
  *request.mutable_scrub() = scrub_progress_;
  request.set_written_bytes(server_.metrics.written_bytes.Value());
  request.set_read_bytes(server_.metrics.read_bytes.Value());
  request.set_copied_bytes(server_.metrics.copied_bytes.Value());
  request.set_backlog_bytes(server_.write_load.get_backlog_bytes());
  for (const DiskPointer& disk : router_.list_disks()) {
    request.set_copy_backlog_bytes(request.copy_backlog_bytes() +
                                   disk->get_copier().get_backlog_bytes());
  }
  const TransferScheduler& scheduler = server_.write_scheduler;
  pb::FlowStatus& flow = *request.mutable_flow();
  flow.set_waiting_bytes(scheduler.get_waiting_bytes());
  flow.set_granted_bytes(scheduler.get_granted_bytes());
  flow.set_busy_ns(scheduler.get_busy_time().count());
  flow.set_received_bytes(scheduler.get_arrived_bytes() +
                          server_.local_write_scheduler.get_arrived_bytes());
  flow.set_receive_window_bytes(scheduler.get_window().get_size());
  flow.set_queue_delay_ns(scheduler.get_window().get_queue_delay().count());
  flow.set_irregular_segment_count(server_.network.count_irregular_segments());
  request.set_write_busy_ns(server_.write_load.get_busy_time().count());
  return request;
}

bool ControlLoop::add_reports(pb::Heartbeat::Request& request) {
  bool has_all_reports = true;
  for (const DiskPointer& disk : router_.list_disks()) {
    auto& keys = disk->get_replicas().get_context().unreported;
    const size_t max_count = kMaxReportCount / router_.get_disk_count();
    auto key = keys.begin();
    for (size_t count = 0; key != keys.end() && count < max_count; ++key, ++count) {
      const RoutedReplica found = router_.find_replica(*key);
      if (found.disk != disk) continue;
      if (auto report = disk->make_report(*found.replica, !request.is_full())) {
        report->set_report_number(++last_report_number_);
        *request.add_reports() = std::move(*report);
      }
    }
    keys.erase(keys.begin(), key);
    has_all_reports &= keys.empty();
  }
  return has_all_reports;
}

void ControlLoop::add_stored_files(pb::Heartbeat::Request& request) {
  const std::vector<DiskPointer> disks = router_.list_disks();
  for (const DiskPointer& disk : disks) {
    for (const FileId file_id : disk->get_replicas().take_update_requests()) {
      request.add_stored_file_ids(file_id);
    }
  }
  const LocalTime now = server_.runtime.get_time();
  const bool is_first_pass = !listing_.next_page_time;
  if (!is_first_pass && now < listing_.next_page_time) return;
  const size_t page_size = is_first_pass && listing_.first_pass_page_size > 0
                               ? listing_.first_pass_page_size
                               : kListingPageSize;
  const std::vector<FileId> page =
      router_.list_files(listing_.last_file_id, page_size, ReplicaTable::FileFilter::kKnown);
  for (const FileId file_id : page) {
    if (request.stored_replicas_size() >= kMaxListedReplicaCount) return;
    listing_.last_file_id = file_id;
    if (is_first_pass) {
      for (const DiskPointer& disk : disks) {
        disk->get_replicas().encode_replicas(file_id, *request.mutable_stored_replicas());
      }
    } else {
      request.add_stored_file_ids(file_id);
    }
  }
  const bool is_last_page = page.size() < page_size;
  if (is_last_page) listing_.last_file_id = 0;
  if (is_last_page || !is_first_pass) listing_.next_page_time = now + kListingInterval;
}

void ControlLoop::apply_heartbeat_reply(const pb::Heartbeat::Reply& reply) {
  for (const pb::Fence& fence : reply.fences()) server_.admission.apply_fence(fence);
  server_.admission.extend_service(reply.term(), reply.serve_until());
  space_monitor_.apply_heartbeat_reply(reply);
  listing_.first_pass_page_size =
      reply.listing_page_size() == 0
          ? kMaxListingPageSize
          : std::min<size_t>(reply.listing_page_size(), kMaxListingPageSize);
  server_.write_load.set_copy_limit(reply.copy_bytes_per_second());
  server_.write_load.set_scrub_limit(reply.scrub_bytes_per_second());
  if (is_ready_ && reply.scrub_id() != 0 && reply.scrub_id() != requested_scrub_id_) {
    requested_scrub_id_ = reply.scrub_id();
    scrub_requested_.notify_all();
  }
}

Task<> ControlLoop::run_scrubs() {
  while (true) {
    while (scrub_progress_.scrub_id() == requested_scrub_id_) co_await scrub_requested_.wait();
    // A disk that leaves takes its findings along, and one that arrives has not been checked.
    for (std::optional<uint64_t> boot_id; boot_id != boot_id_;) {
      scrub_progress_ = {};
      scrub_progress_.set_scrub_id(requested_scrub_id_);
      while (!is_ready_) co_await sleep_for(server_.runtime, kScrubPollInterval);
      boot_id = boot_id_;
      for (const DiskPointer& disk : router_.list_disks()) disk->start_scrub();
      while (!sum_scrub_progress()) co_await sleep_for(server_.runtime, kScrubPollInterval);
    }
    pb::DiskIdentity changes;
    *changes.mutable_completed_scrub() = scrub_progress_;
    changes.set_completed_scrub_id(scrub_progress_.scrub_id());
    // After a failure the scrub is merely repeated at the next start.
    std::ignore = co_await disks_.update_identity(changes);
    scrub_progress_.set_is_done(true);
  }
}

bool ControlLoop::sum_scrub_progress() {
  pb::ScrubProgress sum;
  sum.set_scrub_id(scrub_progress_.scrub_id());
  bool is_done = true;
  for (const DiskPointer& disk : router_.list_disks()) {
    const pb::ScrubProgress& part = disk->get_scrub_progress();
    sum.set_checked_bytes(sum.checked_bytes() + part.checked_bytes());
    sum.set_total_bytes(sum.total_bytes() + part.total_bytes());
    sum.set_corrupt_count(sum.corrupt_count() + part.corrupt_count());
    sum.set_repaired_count(sum.repaired_count() + part.repaired_count());
    is_done &= part.is_done();
  }
  scrub_progress_ = std::move(sum);
  return is_done;
}

void ControlLoop::update_gauges() {
  Metrics& metrics = server_.metrics;
  pb::Heartbeat::Request space;
  disks_.encode_disks(space);
  for (const pb::DiskStatus& disk : space.disks()) metrics.update_disk_gauges(disk);
  metrics.used_bytes.Set(space.used_bytes());
  metrics.free_bytes.Set(space.free_bytes());
  metrics.backlog_bytes.Set(server_.write_load.get_backlog_bytes());
  const TransferScheduler& scheduler = server_.write_scheduler;
  metrics.waiting_bytes.Set(scheduler.get_waiting_bytes());
  metrics.receive_window_bytes.Set(scheduler.get_window().get_size());
  metrics.queue_delay_seconds.Set(convert_to_seconds(scheduler.get_window().get_queue_delay()));
  Duration stall_duration{};
  size_t loaded_count = 0;
  for (const DiskPointer& disk : router_.list_disks()) {
    stall_duration = std::max(stall_duration, disk->get_storage().get_stall_duration());
    loaded_count += disk->get_replicas().get_context().loaded.size();
  }
  metrics.disk_stall_seconds.Set(convert_to_seconds(stall_duration));
  metrics.replicas.Set(router_.count_replicas());
  metrics.loaded_replicas.Set(loaded_count);
}

}  // namespace leasefs::data
