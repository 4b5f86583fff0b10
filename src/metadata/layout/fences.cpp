#include "metadata/layout/fences.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

constexpr Duration kFenceExpiryCheckInterval = 100ms;
constexpr Duration kDeliveryTimeout = 1s;
constexpr Duration kFenceRetryDelay = 50ms;
constexpr SizeLimit kDeliveryBytes{"fence_delivery_bytes", 128 * kKiB};
constexpr SizeLimit kHeartbeatBytes{"heartbeat_fence_bytes", kMiB, 256};

bool is_server_fence(const stored::Fence& fence) {
  return fence.file_id() == 0 && fence.client_id() == 0;
}

}  // namespace

Fences::Fences(Term& term, const DataServers& servers)
    : term_(term),
      servers_(servers),
      deliveries_(servers.get_servers().size()),
      completed_(term.runtime) {
  if (std::ranges::any_of(term.state.fences, is_server_fence)) {
    replaced_serve_until_ = term.get_inherited_expiry();
  }
  term.add_observer([this](const Effects& effects) {
    if (!effects.has_new_fence) return;
    for (ServerId id = 1; id <= deliveries_.size(); ++id) start_delivery(id);
  });
  scope_.spawn(expire_fences());
}

void Fences::restart_delivery(ServerId server_id) {
  deliveries_.resize(servers_.get_servers().size());
  deliveries_[server_id - 1].acknowledged_id = 0;
  start_delivery(server_id);
}

void Fences::add_pending_fences(ServerId server_id, pb::Heartbeat::Reply& reply) const {
  if (encode_pending_fences(server_id, kHeartbeatBytes, *reply.mutable_fences()) < get_last_id()) {
    reply.clear_fences();
    reply.clear_serve_until();
  }
}

uint64_t Fences::encode_pending_fences(ServerId server_id, const SizeLimit& max_bytes,
                                       Messages& messages) const {
  const uint64_t max_byte_count = term_.runtime.get_size_limit(max_bytes);
  uint64_t byte_count = 0;
  const auto& fences = term_.state.fences;
  auto fence = std::ranges::upper_bound(fences, deliveries_[server_id - 1].acknowledged_id, {},
                                        &stored::Fence::fence_id);
  for (; fence != fences.end(); ++fence) {
    const Duration retention = std::max<Duration>(term_.get_time_until(fence->expiry()), 0s);
    pb::Fence& message = *messages.Add();
    message.set_file_id(fence->storage_id() != 0 ? fence->storage_id() : fence->file_id());
    message.set_epoch(fence->epoch());
    *message.mutable_stripes() = fence->stripes();
    message.set_client_id(fence->client_id());
    message.set_retention_ns((retention + get_max_drift(retention)).count());
    byte_count += message.ByteSizeLong();
    if (byte_count >= max_byte_count) return fence->fence_id();
  }
  return get_last_id();
}

uint64_t Fences::fence_file(FileId file_id) {
  const File* file = term_.state.find_file(file_id);
  pb::Fence scope;
  scope.set_file_id(file_id);
  scope.set_epoch(file != nullptr ? file->placement.epoch + 1 : kDeletedEpoch);
  stored::Record record;
  if (file != nullptr) record.add_mutations()->set_advance_epoch(file_id);
  const uint64_t fence_id = term_.add_fence(record, scope);
  term_.write_record(std::move(record));
  return fence_id;
}

void Fences::fence_server(ServerId server_id) {
  const ClusterTime serve_until = servers_.get_server(server_id).serve_until;
  if (serve_until < term_.get_time() || serve_until <= replaced_serve_until_) return;
  replaced_serve_until_ = serve_until;
  stored::Record record;
  stored::Fence& fence = *record.add_mutations()->mutable_add_fence();
  fence.set_fence_id(term_.allocate_id(record));
  fence.set_expiry(serve_until);
  term_.write_record(std::move(record));
}

Task<> Fences::wait_until_complete(uint64_t fence_id) {
  while (!is_complete(fence_id)) co_await completed_.wait();
}

Task<> Fences::wait_for_eviction(ClientId client_id) {
  const auto& fences = term_.state.fences;
  const auto fence = std::ranges::find(fences, client_id, &stored::Fence::client_id);
  if (fence != fences.end()) co_await wait_until_complete(fence->fence_id());
}

uint64_t Fences::get_last_id() const {
  return term_.state.fences.empty() ? 0 : term_.state.fences.back().fence_id();
}

void Fences::start_delivery(ServerId server_id) {
  const RegisteredServer& server = servers_.get_server(server_id);
  Delivery& delivery = deliveries_[server_id - 1];
  if (!server.is_connected() || delivery.sending_channel == server.channel.get()) return;
  delivery.sending_channel = server.channel.get();
  scope_.spawn(deliver_fences(server_id, server.channel));
}

Task<> Fences::deliver_fences(ServerId server_id, rpc::ChannelPointer channel) {
  Delivery& delivery = deliveries_[server_id - 1];
  while (channel->is_open() && delivery.acknowledged_id < get_last_id()) {
    pb::ApplyFences::Request request;
    const uint64_t last_id =
        encode_pending_fences(server_id, kDeliveryBytes, *request.mutable_fences());
    co_await term_.wait_until_durable();
    const auto response = co_await channel->call<pb::ApplyFences>(request, kDeliveryTimeout);
    if (response && channel->is_open()) {
      delivery.acknowledged_id = last_id;
      update_completion();
    } else {
      co_await sleep_for(term_.runtime, kFenceRetryDelay);
    }
  }
  if (delivery.sending_channel == channel.get()) delivery.sending_channel = nullptr;
}

void Fences::update_completion() {
  const ClusterTime now = term_.get_time();
  if (now <= replaced_serve_until_) return;
  uint64_t fence_id = get_last_id();
  for (ServerId id = 1; id <= deliveries_.size() && fence_id > complete_id_; ++id) {
    // A later serve_until reaches the server together with the fences that it lacks.
    if (now > servers_.get_server(id).serve_until) continue;
    fence_id = std::min(fence_id, deliveries_[id - 1].acknowledged_id);
  }
  if (fence_id <= complete_id_) return;
  complete_id_ = fence_id;
  completed_.notify_all();
}

Task<> Fences::expire_fences() {
  while (true) {
    co_await sleep_for(term_.runtime, kFenceExpiryCheckInterval);
    update_completion();
    uint64_t expired_id = 0;
    for (const stored::Fence& fence : term_.state.fences) {
      if (term_.get_time_until(fence.expiry()) >= 0s) break;
      expired_id = fence.fence_id();
    }
    if (expired_id == 0) continue;
    stored::Record record;
    record.add_mutations()->set_remove_fences(expired_id);
    term_.write_record(std::move(record));
    complete_id_ = std::max(complete_id_, expired_id);
    completed_.notify_all();
  }
}

}  // namespace leasefs::metadata
