#include "metadata/namespace/cache_leases.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCacheCallbackRetryDelay = 10ms;
// A running client repeats DEFEROPENS within this time.
constexpr Duration kDeferralTimeout = 3s;
constexpr SizeLimit kRevocationCountLimit{"cache_revocations", CacheLeases::kMaxRevocationCount, 2};

}  // namespace

Result<pb::RenewCache::Reply> CacheLeases::renew_lease(const Caller& caller,
                                                       const pb::RenewCache::Request& request) {
  if (request.term() == term_.number) {
    acknowledge_revocations(caller.client_id, request.generation(), request.revocation_count());
  }
  pb::RenewCache::Reply reply;
  if (can_grant()) grant_lease(caller, *reply.mutable_lease());
  return reply;
}

Result<pb::DeferOpens::Reply> CacheLeases::defer_opens(const Caller& caller,
                                                       const pb::DeferOpens::Request& request) {
  Holder& holder = get_holder(caller);
  if (request.number() > holder.deferral_number) {
    holder.deferral_number = request.number();
    holder.deferral_time = term_.runtime.get_time();
    holder.defers_opens = request.is_enabled() && !holder.is_restricted;
    extend_deferral(holder);
  }
  const pb::RenewCache::Request& revocations = request.revocations();
  if (revocations.term() == term_.number) {
    confirm_revocations(caller.client_id, revocations.generation(), revocations.revocation_count());
  }
  pb::DeferOpens::Reply reply;
  encode_holder(caller.client_id, holder, *reply.mutable_lease());
  return reply;
}

CacheLeases::Holder& CacheLeases::get_holder(const Caller& caller) {
  Holder& holder = holders_[caller.client_id];
  const bool is_restricted = caller.is_confined() || caller.is_root_squashed;
  if (std::exchange(holder.is_restricted, is_restricted) != is_restricted ||
      holder.generation == 0) {
    start_generation(holder);
  }
  return holder;
}

void CacheLeases::grant_lease(const Caller& caller, pb::CacheLease& lease) {
  Holder& holder = get_holder(caller);
  const ClusterTime start_time = term_.get_time();
  const Duration duration = get_duration();
  holder.expiry = std::max(holder.expiry, term_.runtime.get_time() + duration);
  extend_deferral(holder);
  encode_holder(caller.client_id, holder, lease);
  lease.set_duration_ns(duration.count());
  lease.set_expiry(start_time + duration.count());
}

void CacheLeases::add_revocation(ClientId client_id, const pb::CacheLease::Revocation& revocation) {
  Holder* holder = find_value(holders_, client_id);
  if (holder == nullptr) return;
  const Client* client = term_.state.find_client(client_id);
  if (holder->defers_opens && !revocation.is_only_listing() && client != nullptr &&
      !client->identity.is_expired()) {
    grace_.add_deferring_reader(client_id);
  }
  if (holder->revocations.size() >= term_.runtime.get_size_limit(kRevocationCountLimit)) {
    return start_generation(*holder);
  }
  holder->revocations.push_back(revocation);
  ++holder->revocation_count;
}

// A client without a record has disconnected. The retention covers all removed files, so only the
// deferred opens of an unreachable client may depend on it.
LocalTime CacheLeases::get_callback_deadline(ClientId client_id,
                                             const pb::CacheLease::Revocation& revocation) const {
  const Holder* holder = find_value(holders_, client_id);
  if (holder == nullptr || term_.state.find_client(client_id) == nullptr) return LocalTime::min();
  const LocalTime now = term_.runtime.get_time();
  const bool may_have_opens = holder->defers_opens && !revocation.is_only_listing() &&
                              now < holder->deferral_time + kDeferralTimeout;
  return may_have_opens ? now + kDuration : holder->expiry;
}

Task<Status> CacheLeases::deliver_revocations(ClientId client_id, LocalTime deadline) {
  if (!holders_.contains(client_id)) co_return Status();
  pb::RevokeCache::Request request;
  encode_holder(client_id, holders_.at(client_id), *request.mutable_lease());
  while (term_.state.find_client(client_id) != nullptr) {
    const Duration remaining = deadline - term_.runtime.get_time();
    if (remaining <= 0s) break;
    const rpc::ChannelPointer channel = sessions_.find_channel(client_id);
    if (channel && co_await channel->call<pb::RevokeCache>(request, remaining)) {
      confirm_revocations(client_id, request.lease().generation(),
                          request.lease().revocation_count());
      break;
    }
    co_await sleep_for(term_.runtime, kCacheCallbackRetryDelay);
  }
  co_return Status();
}

Task<> CacheLeases::end_all_leases() {
  for (auto& [client_id, holder] : holders_) start_generation(holder);
  co_await sleep_for(term_.runtime, kDuration + get_max_drift(kDuration));
}

void CacheLeases::remove_ended_clients() {
  absl::erase_if(
      holders_, [&](const auto& entry) { return term_.state.find_client(entry.first) == nullptr; });
}

Duration CacheLeases::get_duration() const {
  return std::min(kDuration, term_.get_leader_lease_end() - term_.runtime.get_time());
}

// A deferred open reads only under a cache lease.
void CacheLeases::extend_deferral(const Holder& holder) {
  if (!holder.defers_opens) return;
  deferral_end_ =
      std::max({deferral_end_.value_or(holder.expiry), holder.expiry, term_.runtime.get_time()});
}

void CacheLeases::start_generation(Holder& holder) {
  holder.generation = ++last_generation_;
  holder.revocation_count = 0;
  holder.revocations.clear();
}

void CacheLeases::encode_holder(ClientId client_id, const Holder& holder,
                                pb::CacheLease& lease) const {
  lease.set_client_id(client_id);
  lease.set_term(term_.number);
  lease.set_generation(holder.generation);
  lease.set_is_restricted(holder.is_restricted);
  lease.set_revocation_count(holder.revocation_count);
  lease.mutable_revocations()->Assign(holder.revocations.begin(), holder.revocations.end());
}

void CacheLeases::confirm_revocations(ClientId client_id, uint64_t generation, uint64_t count) {
  acknowledge_revocations(client_id, generation, count);
  const Holder* holder = find_value(holders_, client_id);
  if (holder != nullptr && holder->generation == generation && holder->revocation_count == count) {
    grace_.remove_deferring_reader(client_id);
  }
}

void CacheLeases::acknowledge_revocations(ClientId client_id, uint64_t generation, uint64_t count) {
  Holder* holder = find_value(holders_, client_id);
  if (holder == nullptr || holder->generation != generation || count > holder->revocation_count) {
    return;
  }
  auto& revocations = holder->revocations;
  const uint64_t kept_count = std::min(holder->revocation_count - count, revocations.size());
  revocations.erase(revocations.begin(), revocations.end() - static_cast<ptrdiff_t>(kept_count));
}

}  // namespace leasefs::metadata
