#include "benchmarks/mount_stub.h"

#include "protocol/packed_counts.h"
#include "protocol/write_pattern.h"

namespace leasefs::benchmarks {
namespace {

// A strided checkpoint of 2 TB from 4,000 mounts into four files.
constexpr uint64_t kRecordBytes = 47'008;
constexpr uint64_t kRecordsPerMountAndFile = 2660;
constexpr uint32_t kMaxBatchesPerStripe = 4;
constexpr Duration kRenewalInterval = 2500ms;

Task<Result<rpc::Response<pb::SetStampMargin>>> accept_margin(
    rpc::Call<pb::SetStampMargin> /*call*/) {
  co_return pb::SetStampMargin::Reply();
}

}  // namespace

MountStub::MountStub(Runtime& runtime, rpc::Network& network, const std::string& metadata_address,
                     const CheckpointShape& shape, size_t index)
    : runtime_(runtime),
      shape_(shape),
      index_(index),
      link_(runtime, network,
            {{metadata_address},
             &dispatcher_,
             [this](rpc::ChannelPointer channel, uint64_t /*term*/) {
               return bind_channel(std::move(channel));
             }}) {
  dispatcher_.add_handler<pb::SetStampMargin>(rpc::Role::kServer, accept_margin);
  scope_.spawn(renew_lease());
}

Task<Status> MountStub::bind_channel(rpc::ChannelPointer channel) {
  pb::Connect::Request request;
  request.set_client_id(client_id_);
  request.set_verifier(index_ + 1);
  request.set_connection_number(++connection_number_);
  CO_ASSIGN_OR_RETURN(const auto response,
                      co_await channel->call<pb::Connect>(request, kCallTimeout));
  client_id_ = response.reply.lease().client_id();
  co_return {};
}

Task<> MountStub::renew_lease() {
  co_await sleep_for(runtime_, Duration(runtime_.generate_random() % kRenewalInterval.count()));
  while (true) {
    std::ignore = co_await link_.call<pb::Renew>({}, kCallTimeout);
    co_await sleep_for(runtime_, kRenewalInterval);
  }
}

Task<Status> MountStub::open_files() {
  for (size_t file_index = 0; file_index < shape_.file_count; ++file_index) {
    pb::Open::Request request;
    request.mutable_location()->set_path(fmt::format("/checkpoint{}", file_index));
    request.set_write(true);
    request.set_create(true);
    request.set_mode(0644);
    request.set_iomode(pb::IOMODE_WRITE);
    request.mutable_striping()->set_stripe_count(shape_.stripe_count);
    CO_ASSIGN_OR_RETURN(auto reply, co_await call_with_id<pb::Open>(std::move(request)));
    layouts_.push_back(std::move(*reply.mutable_layout()));
    if (!layouts_.back().is_only_writer()) continue;
    pb::LayoutReturn::Request release;
    release.set_layout_id(layouts_.back().layout_id());
    release.set_return_only_writer(true);
    CO_RETURN_IF_ERROR(co_await call_with_id<pb::LayoutReturn>(std::move(release)));
  }
  co_return {};
}

Task<Status> MountStub::lease_stamps() {
  const uint64_t period = shape_.mount_count * kRecordBytes;
  const uint64_t origin = index_ * kRecordBytes;
  for (const pb::Layout& layout : layouts_) {
    pb::LeaseStamps::Request request;
    request.set_layout_id(layout.layout_id());
    request.set_sequence(1);
    *request.add_patterns() =
        encode_pattern({.origin = origin,
                        .row_length = kRecordBytes,
                        .row_stride = period,
                        .period = period,
                        .window = {origin, period * kRecordsPerMountAndFile}});
    request.add_held_ends(0);
    request.set_margin_ns(Duration(1ms).count());
    CO_RETURN_IF_ERROR(co_await link_.call<pb::LeaseStamps>(std::move(request), kCallTimeout));
  }
  co_return {};
}

void MountStub::prepare_commits(std::span<const uint64_t> incarnations) {
  const uint32_t listed_count =
      shape_.listed_stripe_count > 0 ? shape_.listed_stripe_count : shape_.stripe_count;
  for (const pb::Layout& layout : layouts_) {
    const Placement placement = decode_placement(layout.placement()).value();
    pb::LayoutCommit::Request& request = commits_.emplace_back();
    request.set_layout_id(layout.layout_id());
    request.set_transaction(1);
    request.set_known_epoch(layout.epoch());
    request.set_end_offset((shape_.mount_count * (kRecordsPerMountAndFile - 1) + index_ + 1) *
                           kRecordBytes);
    request.set_written_bytes(kRecordsPerMountAndFile * kRecordBytes);
    request.set_compressed_bytes(request.written_bytes());
    std::vector<IndexedCount> batch_counts;
    std::set<ServerId> server_ids;
    for (uint32_t stripe = 0; stripe < shape_.stripe_count; ++stripe) {
      if ((stripe + index_ * listed_count) % shape_.stripe_count >= listed_count) continue;
      const uint32_t batch_count = 1 + runtime_.generate_random() % kMaxBatchesPerStripe;
      batch_counts.push_back({stripe, batch_count});
      for (const ReplicaPlacement& replica : placement.stripes[stripe].replicas) {
        server_ids.insert(replica.server_id);
        committed_batch_count_ += batch_count;
      }
    }
    *request.mutable_batch_counts() = pack_counts(batch_counts);
    for (const ServerId server_id : server_ids) {
      request.add_server_ids(server_id);
      request.add_incarnations(incarnations[server_id]);
    }
  }
}

Task<Status> MountStub::commit_files() {
  const auto spread_ns = static_cast<uint64_t>(shape_.spread_seconds * 1e9);
  co_await sleep_for(runtime_, Duration(runtime_.generate_random() % (spread_ns + 1)));
  for (pb::LayoutCommit::Request& request : commits_) {
    CO_ASSIGN_OR_RETURN(const auto reply,
                        co_await call_with_id<pb::LayoutCommit>(std::move(request)));
    if (!reply.is_applied()) co_return make_error(ErrorCode::kIo, "the placement has changed");
  }
  co_return {};
}

Task<Status> MountStub::close_files() {
  for (const pb::Layout& layout : layouts_) {
    pb::LayoutCommit::Request request;
    request.set_layout_id(layout.layout_id());
    request.set_known_epoch(layout.epoch());
    request.set_close(true);
    request.set_max_stored_bytes(kMaxBatchesPerStripe * kRecordBytes);
    CO_RETURN_IF_ERROR(co_await call_with_id<pb::LayoutCommit>(std::move(request)));
  }
  co_return {};
}

}  // namespace leasefs::benchmarks
