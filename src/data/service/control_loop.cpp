#include "data/service/control_loop.h"

#include <spdlog/spdlog.h>

#include "data/disk/directory.h"
#include "data/replica/scrubber.h"

namespace leasefs::data {
namespace {

constexpr Duration kHeartbeatInterval = 250ms;
// Bounds the rate of heartbeats that urgent reports and the startup cause.
constexpr Duration kMinHeartbeatInterval = 10ms;
constexpr Duration kCallTimeout = 10s;
// A probe goes with each regular heartbeat, so that a clock that has stopped is corrected soon.
constexpr Duration kMaxProbeAge = 200ms;
constexpr size_t kMaxReportCount = 16384;

// The stored files are listed at full speed after each registration, then a small page at a time.
constexpr size_t kFirstListingPageSize = 1024;
// Ends a page early, because one file can have thousands of replicas on a server.
constexpr int kMaxListedReplicaCount = 16384;
constexpr size_t kListingPageSize = 128;
constexpr Duration kListingInterval = 10s;

constexpr Duration kFencePruningInterval = 10s;

}  // namespace

ControlLoop::ControlLoop(ServerContext& server, Copier& copier, pb::DiskIdentity identity,
                         std::string address, std::function<void(Status)> on_startup)
    : server_(server),
      copier_(copier),
      identity_(std::move(identity)),
      identity_mutex_(server.runtime, 1),
      address_(std::move(address)),
      on_startup_(std::move(on_startup)),
      boot_id_(server.runtime.generate_random()),
      requested_scrub_id_(identity_.completed_scrub_id()),
      scrub_requested_(server.runtime) {
  scrub_progress_.set_scrub_id(requested_scrub_id_);
  scrub_progress_.set_is_done(true);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ControlLoop::handle_apply_fences);
  dispatcher_.add_handler(rpc::Role::kServer, this, &ControlLoop::handle_update_replicas);
  link_.emplace(server.runtime, server.network,
                rpc::MetadataLink::Options{
                    .addresses = server.options.metadata_addresses,
                    .dispatcher = &dispatcher_,
                    .on_connect = [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
                      return register_server(std::move(channel));
                    }});
  scope_.spawn(run_heartbeats());
  scope_.spawn(prune_fences_periodically());
  scope_.spawn(run_scrubs());
}

void ControlLoop::stop_serving() {
  is_stopping_ = true;
  server_.admission.stop_serving();
}

Task<Status> ControlLoop::register_server(rpc::ChannelPointer channel) {
  channel_ = channel;
  last_update_number_ = 0;
  listing_ = {};
  const DataServerOptions& options = server_.options;
  pb::Register::Request request;
  request.set_name(options.name);
  request.set_address(address_);
  request.set_failure_domain(options.failure_domain.empty() ? options.name
                                                            : options.failure_domain);
  request.set_boot_id(boot_id_);
  request.set_cluster_id(identity_.cluster_id());
  *request.mutable_restore() = identity_.restore();
  request.set_needs_listing(!has_listing_);
  const auto response = co_await channel->call<pb::Register>(request, kCallTimeout);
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
  incarnation_ = response->reply.incarnation();
  if (identity_.cluster_id() == 0 || identity_.restore().id() != response->reply.restore().id()) {
    pb::DiskIdentity changes;
    changes.set_cluster_id(response->reply.cluster_id());
    *changes.mutable_restore() = response->reply.restore();
    CO_RETURN_IF_ERROR(co_await update_identity(changes));
  }
  server_.replicas.get_context().report_urgent.notify_all();
  co_return Status();
}

Task<Status> ControlLoop::update_identity(pb::DiskIdentity changes) {
  const auto permit = co_await identity_mutex_.acquire();
  pb::DiskIdentity identity = identity_;
  identity.MergeFrom(changes);
  Status status = co_await save_identity(server_.storage, identity);
  if (status) {
    identity_ = std::move(identity);
  } else {
    spdlog::error("cannot save the server's identity: {}", status.error().message);
  }
  co_return status;
}

ControlLoop::Outcome<pb::ApplyFences> ControlLoop::handle_apply_fences(
    rpc::Call<pb::ApplyFences> call) {
  for (const pb::Fence& fence : call.request.fences()) server_.admission.apply_fence(fence);
  for (const pb::Fence& fence : call.request.fences()) {
    co_await server_.admission.drain_writes(fence);
  }
  co_return pb::ApplyFences::Reply();
}

ControlLoop::Outcome<pb::UpdateReplicas> ControlLoop::handle_update_replicas(
    rpc::Call<pb::UpdateReplicas> call) {
  // No log may exist before the identity that names its cluster.
  while (identity_.cluster_id() == 0 && call.channel->is_open()) {
    co_await sleep_for(server_.runtime, kMinHeartbeatInterval);
  }
  if (call.channel != channel_.lock() || identity_.cluster_id() == 0) {
    co_return make_error(ErrorCode::kNotReady, "the channel has been replaced");
  }
  if (call.request.update_number() <= last_update_number_) co_return pb::UpdateReplicas::Reply();
  last_update_number_ = call.request.update_number();
  for (const pb::FileUpdate& update : call.request.files()) {
    server_.admission.raise_epoch(update.file_id(), update.epoch());
    copier_.update_peers(update);
    const bool is_latest = update.epoch() == server_.admission.get_epoch(update.file_id());
    CO_RETURN_IF_ERROR(server_.replicas.apply_update(update, is_latest));
  }
  if (!has_listing_) server_.admission.record_startup_progress();
  has_listing_ |= call.request.is_listing_complete();
  co_return pb::UpdateReplicas::Reply();
}

Task<> ControlLoop::run_heartbeats() {
  ReplicaContext& replicas = server_.replicas.get_context();
  while (true) {
    if (rpc::ChannelPointer channel = link_->get_channel()) {
      link_->request_probe(kMaxProbeAge);
      scope_.spawn(send_heartbeat(std::move(channel)));
    }
    update_gauges();
    const LocalTime start_time = server_.runtime.get_time();
    const bool is_starting = !is_ready_ && link_->get_channel();
    if (is_starting && !server_.replicas.is_reconciled() &&
        server_.storage.get_stall_duration() < kHeartbeatInterval) {
      server_.admission.record_startup_progress();
    }
    co_await replicas.report_urgent.wait(is_starting ? 2 * kMinHeartbeatInterval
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
  unacknowledged_report_count_ += request.reports_size();
  const auto response = co_await channel->call<pb::Heartbeat>(request, kCallTimeout);
  unacknowledged_report_count_ -= request.reports_size();
  if (!response) {
    for (const pb::ReplicaReport& report : request.reports()) {
      server_.replicas.get_context().unreported.insert({report.file_id(), report.stripe()});
    }
    if (!request.stored_replicas().empty()) listing_ = {};
    co_return;
  }
  apply_heartbeat_reply(response->reply);
  if (!request.is_ready() || is_stopping_) co_return;
  server_.admission.start_serving(*link_, incarnation_);
  if (std::exchange(is_ready_, true)) co_return;
  spdlog::info("serving {} replicas at {}", server_.replicas.get_replica_count(), address_);
  on_startup_({});
}

pb::Heartbeat::Request ControlLoop::make_heartbeat() {
  pb::Heartbeat::Request request;
  add_reports(request);
  add_stored_files(request);
  request.set_is_ready(is_ready_ || (has_listing_ && server_.replicas.is_reconciled() &&
                                     server_.replicas.get_context().unreported.empty() &&
                                     unacknowledged_report_count_ == 0));
  const Storage& storage = server_.storage;
  request.set_capacity_bytes(storage.get_capacity_bytes());
  request.set_used_bytes(storage.get_used_bytes());
  request.set_free_bytes(storage.get_free_bytes());
  request.set_is_full(storage.is_full() && !server_.compaction.is_running());
  space_monitor_.encode_report(*request.mutable_space());
  request.set_disk_stall_ns(storage.get_stall_duration().count());
  *request.mutable_scrub() = scrub_progress_;
  request.set_written_bytes(server_.metrics.written_bytes.Value());
  request.set_read_bytes(server_.metrics.read_bytes.Value());
  request.set_copied_bytes(server_.metrics.copied_bytes.Value());
  request.set_backlog_bytes(server_.write_load.get_backlog_bytes());
  request.set_copy_backlog_bytes(copier_.get_backlog_bytes());
  const TransferScheduler& scheduler = server_.write_scheduler;
  pb::FlowStatus& flow = *request.mutable_flow();
  flow.set_waiting_bytes(scheduler.get_waiting_bytes());
  flow.set_receive_window_bytes(scheduler.get_window().get_size());
  flow.set_queue_delay_ns(scheduler.get_window().get_queue_delay().count());
  flow.set_irregular_segment_count(server_.network.count_irregular_segments());
  request.set_write_busy_ns(server_.write_load.get_busy_time().count());
  request.set_write_latency_ns(server_.write_load.get_latency().count());
  return request;
}

void ControlLoop::add_reports(pb::Heartbeat::Request& request) {
  auto& keys = server_.replicas.get_context().unreported;
  auto key = keys.begin();
  for (size_t count = 0; key != keys.end() && count < kMaxReportCount; ++key, ++count) {
    const ReplicaPointer replica = server_.replicas.find_replica(*key);
    if (auto report = replica ? replica->make_report() : std::nullopt) {
      report->set_report_number(++last_report_number_);
      *request.add_reports() = std::move(*report);
    }
  }
  keys.erase(keys.begin(), key);
}

void ControlLoop::add_stored_files(pb::Heartbeat::Request& request) {
  for (const FileId file_id : server_.replicas.take_update_requests()) {
    request.add_stored_file_ids(file_id);
  }
  const LocalTime now = server_.runtime.get_time();
  const bool is_first_pass = !listing_.next_page_time;
  if (!is_first_pass && now < listing_.next_page_time) return;
  const size_t page_size = is_first_pass ? kFirstListingPageSize : kListingPageSize;
  const std::vector<FileId> page = server_.replicas.list_files(listing_.last_file_id, page_size,
                                                               ReplicaTable::FileFilter::kKnown);
  for (const FileId file_id : page) {
    if (request.stored_replicas_size() >= kMaxListedReplicaCount) return;
    listing_.last_file_id = file_id;
    if (is_first_pass) {
      server_.replicas.encode_replicas(file_id, *request.mutable_stored_replicas());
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
    scrub_progress_ = {};
    scrub_progress_.set_scrub_id(requested_scrub_id_);
    co_await scrub_replicas(server_, scrub_progress_);
    pb::DiskIdentity changes;
    changes.set_completed_scrub_id(scrub_progress_.scrub_id());
    // After a failure the scrub is merely repeated at the next start.
    std::ignore = co_await update_identity(changes);
    scrub_progress_.set_is_done(true);
  }
}

void ControlLoop::update_gauges() {
  Metrics& metrics = server_.metrics;
  metrics.used_bytes.Set(server_.storage.get_used_bytes());
  metrics.free_bytes.Set(server_.storage.get_free_bytes());
  metrics.backlog_bytes.Set(server_.write_load.get_backlog_bytes());
  const TransferScheduler& scheduler = server_.write_scheduler;
  metrics.waiting_bytes.Set(scheduler.get_waiting_bytes());
  metrics.receive_window_bytes.Set(scheduler.get_window().get_size());
  metrics.queue_delay_seconds.Set(convert_to_seconds(scheduler.get_window().get_queue_delay()));
  metrics.disk_stall_seconds.Set(convert_to_seconds(server_.storage.get_stall_duration()));
  metrics.replicas.Set(server_.replicas.get_replica_count());
  metrics.loaded_replicas.Set(server_.replicas.get_context().loaded.size());
}

}  // namespace leasefs::data
