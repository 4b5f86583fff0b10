#include "benchmarks/data_server_stub.h"

#include "protocol/stripe_record.h"

namespace leasefs::benchmarks {
namespace {

constexpr size_t kRackCount = 10;
constexpr uint64_t kCapacityBytes = 16384 * kGiB;
constexpr Duration kHeartbeatInterval = 250ms;

}  // namespace

DataServerStub::DataServerStub(Runtime& runtime, rpc::Network& network,
                               const std::string& metadata_address, size_t index)
    : runtime_(runtime),
      index_(index),
      link_(runtime, network,
            {{metadata_address},
             &dispatcher_,
             [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
               return register_server(std::move(channel));
             }}) {
  dispatcher_.add_handler(rpc::Role::kServer, this, &DataServerStub::update_replicas);
  scope_.spawn(send_heartbeats());
}

Task<Status> DataServerStub::register_server(rpc::ChannelPointer channel) {
  pb::Register::Request request;
  request.set_name(fmt::format("ds{}", index_));
  request.set_address(fmt::format("ds{}.invalid:7500", index_));
  request.set_failure_domain(fmt::format("rack{}", index_ % kRackCount));
  request.set_boot_id(index_ + 1);
  request.set_cluster_id(registration_.cluster_id());
  request.set_needs_listing(!has_listing_);
  CO_ASSIGN_OR_RETURN(const auto response, co_await channel->call<pb::Register>(request, 10s));
  registration_ = response.reply;
  co_return {};
}

Task<> DataServerStub::send_heartbeats() {
  co_await sleep_for(runtime_, Duration(runtime_.generate_random() % kHeartbeatInterval.count()));
  while (true) {
    pb::Heartbeat::Request request;
    request.set_is_ready(has_listing_);
    request.set_capacity_bytes(kCapacityBytes);
    request.set_free_bytes(kCapacityBytes);
    for (auto& [key, report] : std::exchange(reports_, {})) {
      report.set_report_number(++report_number_);
      *request.add_reports() = report;
    }
    const auto reply = co_await link_.call<pb::Heartbeat>(request, 10s);
    is_ready_ |= reply && request.is_ready();
    co_await sleep_for(runtime_, kHeartbeatInterval);
  }
}

Task<Result<rpc::Response<pb::UpdateReplicas>>> DataServerStub::update_replicas(
    rpc::Call<pb::UpdateReplicas> call) {
  update_bytes_ += call.request.ByteSizeLong();
  for (pb::FileUpdate& file : *call.request.mutable_files()) {
    CO_RETURN_IF_ERROR(expand_shared_records(file));
    for (const pb::ReplicaUpdate& update : file.replicas()) {
      for (const uint32_t count : update.records().batch_counts()) committed_batch_count_ += count;
      if (update.version() == 0) continue;
      pb::ReplicaReport& report = reports_[{file.file_id(), update.stripe()}];
      report.set_file_id(file.file_id());
      report.set_stripe(update.stripe());
      report.set_epoch(file.epoch());
      report.set_durable_version(update.version());
    }
  }
  has_listing_ |= call.request.is_listing_complete();
  co_return pb::UpdateReplicas::Reply();
}

}  // namespace leasefs::benchmarks
