#include "metadata/key_service.h"

#include <spdlog/spdlog.h>

#include "rpc/key_name.h"

namespace leasefs::metadata {
namespace {

// For this long after a revocation, the key's mounts may report their lost writes.
constexpr Duration kLossReportPeriod = 10min;
constexpr size_t kEvictionsPerStep = 256;
constexpr Duration kReconnectPollInterval = 100ms;

void encode_policy(const pb::KeyPolicy& policy, pb::KeyStatus& status) {
  status.set_name(policy.name());
  status.set_is_revoked(policy.is_revoked());
  status.set_squashes_root(policy.squashes_root());
}

}  // namespace

KeyService::KeyService(Term& term, Sessions& sessions, LeaseService& leases, Fences& fences,
                       const DataServers& servers, DirectoryLeases& directory_leases)
    : term_(term),
      sessions_(sessions),
      leases_(leases),
      fences_(fences),
      directory_leases_(directory_leases),
      copies_(term, servers, std::bind_front(&KeyService::adopt_policy, this)) {}

Status KeyService::check_policies_known(const rpc::Channel& channel) const {
  if (!term_.state.settings.awaits_key_policies() ||
      channel.get_peer().role == rpc::Role::kServer) {
    return {};
  }
  return make_error(ErrorCode::kRetryLater,
                    "the metadata has been restored, and the data servers have yet to report which "
                    "keys are revoked; start them");
}

const pb::KeyPolicy* KeyService::find_policy(const rpc::Channel& channel) const {
  const auto& policies = term_.state.key_policies;
  return policies.empty() ? nullptr
                          : find_value(policies, rpc::format_key_name(channel.get_peer()));
}

void KeyService::squash_root(const pb::KeyPolicy& policy, Caller& caller) {
  // A client from before the squash can have handles that it has opened as root.
  const ClientId client_id = caller.channel->get_owner_id();
  if (client_id != 0 &&
      client_id < std::max(policy.squash_change_id(), policy.squash_adoption_id())) {
    directory_leases_.restrict_to_public_files(client_id);
  }
  caller.is_root_squashed = true;
  pb::Credentials& credentials = caller.credentials;
  if (credentials.user_id() == 0) credentials.set_user_id(kAnonymousId);
  std::ranges::replace(*credentials.mutable_group_ids(), 0, kAnonymousId);
  credentials.clear_may_read_all();
}

Status KeyService::make_revocation_error(const pb::KeyPolicy& policy) {
  return make_error(ErrorCode::kAccessDenied, "the key {} is revoked", policy.name());
}

bool KeyService::admit_revoked_key(const pb::KeyPolicy& /*policy*/,
                                   const pb::Connect::Request& request) {
  if (request.client_id() == 0) return false;
  const Client* client = term_.state.find_client(request.client_id());
  if (client != nullptr && client->identity.verifier() == request.verifier()) {
    evict_if_leased(request.client_id());
  }
  return true;
}

bool KeyService::admit_revoked_key(const pb::KeyPolicy& policy,
                                   const pb::MarkIncomplete::Request& /*request*/) const {
  return term_.runtime.get_wall_time_ns() - policy.revoke_time_ns() < kLossReportPeriod.count();
}

bool KeyService::evict_if_leased(ClientId client_id) {
  const Client* client = term_.state.find_client(client_id);
  if (client == nullptr || client->identity.is_expired()) return false;
  leases_.evict_client(*client);
  return true;
}

Task<uint32_t> KeyService::evict_clients(std::string name) {
  const State& state = term_.state;
  uint32_t evicted_count = 0;
  bool has_unidentified_client = true;
  while (has_unidentified_client) {
    has_unidentified_client = false;
    for (const ClientId client_id : state.get_sorted_client_ids()) {
      const Client* client = state.find_client(client_id);
      if (client == nullptr || client->identity.is_expired()) continue;
      const rpc::ChannelPointer& channel = sessions_.get_session(client_id).channel;
      if (!channel) {
        // It has not shown its key in this term, and its tickets are those of an earlier one.
        has_unidentified_client |= term_.get_time() <= term_.get_inherited_expiry();
      } else if (rpc::format_key_name(channel->get_peer()) == name && evict_if_leased(client_id) &&
                 ++evicted_count % kEvictionsPerStep == 0) {
        co_await term_.wait_until_durable();
      }
    }
    if (has_unidentified_client) co_await sleep_for(term_.runtime, kReconnectPollInterval);
  }
  // This includes the fences of an earlier attempt.
  if (!state.fences.empty()) co_await fences_.wait_until_complete(state.fences.back().fence_id());
  co_return evicted_count;
}

void KeyService::write_policy(stored::Record record, const pb::KeyPolicy& policy) {
  spdlog::info("key {}: is_revoked={}, squashes_root={}", policy.name(), policy.is_revoked(),
               policy.squashes_root());
  *record.add_mutations()->mutable_set_key_policy() = policy;
  term_.write_record(std::move(record));
  copies_.record_change();
}

void KeyService::adopt_policy(const pb::KeyPolicy& policy) {
  stored::Record record;
  if (term_.state.settings.awaits_key_policies()) return write_policy(std::move(record), policy);
  // The data server is late, so clients of the key may have connected since the restore. The change
  // ids must stay as they are: another late server may know a later change.
  pb::KeyPolicy adopted = policy;
  if (policy.squashes_root()) adopted.set_squash_adoption_id(term_.allocate_id(record));
  write_policy(std::move(record), adopted);
  scope_.spawn(enforce_adopted_policy(adopted));
}

Task<> KeyService::enforce_adopted_policy(pb::KeyPolicy policy) {
  if (policy.is_revoked()) co_await evict_clients(policy.name());
  if (policy.squashes_root()) co_await directory_leases_.get_cache_leases().end_all_leases();
}

Task<Result<pb::SetKeyPolicy::Reply>> KeyService::set_policy(
    const Caller& caller, const pb::SetKeyPolicy::Request& request) {
  const std::string& name = request.name();
  CO_RETURN_IF_ERROR(rpc::check_key_name(name));
  if (request.is_revoked() && name == rpc::format_key_name(caller.channel->get_peer())) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the key {} cannot revoke itself; create another operator key with "
                         "`leasefs keygen --serial N` and use that",
                         name);
  }
  const pb::KeyPolicy* previous = find_value(term_.state.key_policies, name);
  pb::KeyPolicy policy = previous != nullptr ? *previous : pb::KeyPolicy();
  policy.set_name(name);
  if (!caller.outcome) {
    if (request.is_revoked() && !policy.is_revoked()) {
      policy.set_revoke_time_ns(term_.runtime.get_wall_time_ns());
    }
    stored::Record record;
    if (request.has_is_revoked()) {
      policy.set_is_revoked(request.is_revoked());
      policy.set_revocation_change_id(term_.allocate_id(record));
    }
    if (request.has_squashes_root()) {
      policy.set_squashes_root(request.squashes_root());
      policy.set_squash_change_id(term_.allocate_id(record));
    }
    write_policy(std::move(record), policy);
  }

  pb::SetKeyPolicy::Reply reply;
  encode_policy(policy, *reply.mutable_key());
  // A later command may have undone the change of an earlier copy of `request`.
  if (request.is_revoked() && policy.is_revoked()) {
    reply.set_evicted_count(co_await evict_clients(name));
  }
  // The evicted clients rely on their caches until their view and cache leases end.
  if (reply.evicted_count() > 0) co_await sleep_for(term_.runtime, CacheLeases::kDuration);
  if (request.squashes_root()) co_await directory_leases_.get_cache_leases().end_all_leases();
  co_await copies_.wait_until_saved();
  co_return reply;
}

Result<pb::ListKeys::Reply> KeyService::list_keys(const Caller& /*caller*/,
                                                  const pb::ListKeys::Request& /*request*/) {
  std::map<std::string, pb::KeyStatus> keys;
  for (const auto& [name, policy] : term_.state.key_policies) {
    if (policy.is_revoked() || policy.squashes_root()) encode_policy(policy, keys[name]);
  }
  for (const auto& [client_id, session] : sessions_.get_sessions()) {
    if (!session.channel || term_.state.clients.at(client_id).identity.is_expired()) continue;
    pb::KeyStatus& key = keys[rpc::format_key_name(session.channel->get_peer())];
    key.set_client_count(key.client_count() + 1);
  }
  pb::ListKeys::Reply reply;
  for (auto& [name, key] : keys) {
    key.set_name(name);
    *reply.add_keys() = std::move(key);
  }
  return reply;
}

}  // namespace leasefs::metadata
