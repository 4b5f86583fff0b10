#include "metadata/layout/lease_service.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/layout/soft_layout_service.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kOutcomeRetention = 10min;
// Bounds the layouts that one check removes, so that the expiry of a whole job does not delay the
// journal past the leader lease. A client costs about as much as kRemovalsPerClient layouts.
constexpr size_t kMaxRemovalsPerInterval = 20'000;
constexpr size_t kRemovalsPerClient = 16;
constexpr size_t kMaxClientNameLength = 255;
// The rest of a message is for the framing of the layouts.
constexpr SizeLimit kListedLayoutBytesLimit{"listed_layout_bytes", rpc::kMaxBodySize / 4 * 3, kMiB};
constexpr int kRetainedTermClockCount = 32;

}  // namespace

LeaseService::LeaseService(Term& term, Sessions& sessions, Grace& grace, Recalls& recalls,
                           LayoutEncoder& encoder, DataServers& servers, RequestQueue& requests)
    : term_(term),
      sessions_(sessions),
      grace_(grace),
      recalls_(recalls),
      encoder_(encoder),
      servers_(servers),
      requests_(requests) {
  for (const auto& [client_id, client] : term.state.clients) {
    sessions.get_sessions().try_emplace(client_id);
    if (client.identity.is_expired()) timers_.record_lease_end(client_id, kOutcomeRetention);
  }
  scope_.spawn(expire_leases());
}

Result<pb::Connect::Reply> LeaseService::connect_client(const Caller& caller,
                                                        const pb::Connect::Request& request) {
  ASSIGN_OR_RETURN(const ClientId client_id, find_or_add_client(request));
  pb::Connect::Reply reply;
  reply.mutable_lease()->set_client_id(client_id);
  reply.mutable_lease()->set_term(term_.number);
  const Client* client = term_.state.find_client(client_id);
  if (client == nullptr) {
    caller.channel->set_owner_id(client_id);
    reply.set_is_expired(true);
    reply.set_has_lost_outcomes(true);
    return reply;
  }
  if (client->identity.verifier() != request.verifier()) {
    return make_error(ErrorCode::kNotPermitted, "wrong verifier for client {}", client_id);
  }
  const bool is_first_connect = !sessions_.get_session(client_id).channel;
  RETURN_IF_ERROR(bind_channel(client_id, caller.channel, request.connection_number()));
  reply.set_is_expired(client->identity.is_expired());
  if (!reply.is_expired()) {
    if (is_first_connect) reclaim_soft_layouts(term_, *client, request);
    grace_.release_client(*client);
    extend_lease(*client, *reply.mutable_lease());
    recalls_.resend_callbacks(*client);
  }
  return reply;
}

Result<ClientId> LeaseService::find_or_add_client(const pb::Connect::Request& request) {
  if (request.client_id() != 0) return request.client_id();
  // The reply to an earlier attempt may have been lost.
  if (const ClientId* client_id = find_value(term_.state.clients_by_verifier, request.verifier())) {
    return *client_id;
  }
  if (term_.state.clients.size() >= kMaxClientCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cluster has {} clients", kMaxClientCount);
  }
  stored::Record record;
  const ClientId client_id = term_.allocate_id(record);
  stored::Client& identity = *record.add_mutations()->mutable_add_client();
  identity.set_client_id(client_id);
  identity.set_verifier(request.verifier());
  identity.set_name(request.name().substr(0, kMaxClientNameLength));
  term_.write_record(std::move(record));
  sessions_.get_sessions().try_emplace(client_id);
  timers_.record_renewal(client_id);
  return client_id;
}

Status LeaseService::bind_channel(ClientId client_id, const rpc::ChannelPointer& channel,
                                  uint64_t connection_number) {
  ClientSession& session = sessions_.get_sessions().at(client_id);
  if (session.channel && session.channel != channel) {
    if (connection_number <= session.connection_number) {
      return make_error(ErrorCode::kDisconnected,
                        "connection_number {} of client {} is not above {}", connection_number,
                        client_id, session.connection_number);
    }
    session.channel->close();
    session.attempts.clear();
  }
  session.channel = channel;
  session.connection_number = std::max(session.connection_number, connection_number);
  channel->set_owner_id(client_id);
  return {};
}

Result<pb::Renew::Reply> LeaseService::renew_lease(const Caller& caller,
                                                   const pb::Renew::Request& request) {
  const auto& abandoned_ids = request.abandoned_request_ids();
  sessions_.get_sessions().at(caller.client_id).abandoned_request_ids = {
      abandoned_ids.begin(),
      abandoned_ids.begin() + std::min<size_t>(abandoned_ids.size(), Sessions::kMaxOutcomeCount)};
  pb::Renew::Reply reply;
  extend_lease(term_.state.clients.at(caller.client_id), *reply.mutable_lease());
  return reply;
}

void LeaseService::extend_lease(const Client& client, pb::Lease& lease) {
  ClientSession& session = sessions_.get_sessions().at(client.identity.client_id());
  session.ticket_expiry = term_.issue_expiry();
  timers_.record_renewal(client.identity.client_id());
  session.disconnect_next_id = 0;
  if (client.is_silent()) {
    spdlog::info("{} has resumed", describe_client(client));
    write_silence(client, 0);
  }
  lease.set_client_id(client.identity.client_id());
  lease.set_term(term_.number);
  lease.set_expiry(session.ticket_expiry);
  lease.set_duration_ns(term_.options.lease.count());
  lease.set_server_map_version(servers_.get_map_version());
  // The client fetches each layout that is not listed.
  const uint64_t max_bytes = term_.runtime.get_size_limit(kListedLayoutBytesLimit);
  uint64_t byte_count = 0;
  const auto append_layouts = [&](const auto& layouts) {
    for (const Layout* layout : layouts) {
      if (byte_count >= max_bytes) return;
      byte_count += encoder_.append_state(*layout, lease);
    }
  };
  append_layouts(term_.state.prefetch_layouts(client.layout_ids));
  append_layouts(term_.soft_layouts.list_client_layouts(lease.client_id()));
}

Result<pb::Disconnect::Reply> LeaseService::disconnect_client(
    const Caller& caller, const pb::Disconnect::Request& /*request*/) {
  end_lease(term_.state.clients.at(caller.client_id), "the client disconnected",
            /*have_tickets_expired=*/false);
  remove_client(caller.client_id);
  return pb::Disconnect::Reply();
}

uint64_t LeaseService::evict_client(const Client& client) {
  pb::Fence scope;
  scope.set_client_id(client.identity.client_id());
  stored::Record record;
  const uint64_t fence_id = term_.add_fence(record, scope);
  end_lease(client, "the client was evicted", /*have_tickets_expired=*/false, std::move(record));
  return fence_id;
}

size_t LeaseService::count_clients() const {
  return std::ranges::count_if(
      term_.state.clients, [](const auto& entry) { return !entry.second.identity.is_expired(); });
}

void LeaseService::write_silence(const Client& client, ClusterTime silence_time) {
  stored::Record record;
  stored::ClientSilence& change = *record.add_mutations()->mutable_set_client_silence();
  change.set_client_id(client.identity.client_id());
  change.set_silence_time(silence_time);
  change.set_next_id(sessions_.get_session(client.identity.client_id()).disconnect_next_id);
  if (silence_time != 0 && change.next_id() == 0) sessions_.record_disconnect(client);
  term_.write_record(std::move(record));
}

void LeaseService::end_lease(const Client& client, std::string_view cause,
                             bool have_tickets_expired, stored::Record record) {
  report_lost_transactions(term_, client.layout_ids, cause);
  stored::EndLease& change = *record.add_mutations()->mutable_end_lease();
  change.set_client_id(client.identity.client_id());
  change.set_have_tickets_expired(have_tickets_expired);
  change.set_abort_time(get_abort_time(term_, client));
  change.set_includes_writers_without_segments(true);
  term_.write_record(std::move(record));
  grace_.release_client(client);
  timers_.record_lease_end(client.identity.client_id(), kOutcomeRetention);
}

void LeaseService::remove_client(ClientId client_id) {
  stored::Record record;
  record.add_mutations()->set_remove_client(client_id);
  term_.write_record(std::move(record));
  sessions_.get_sessions().erase(client_id);
  timers_.remove_client(client_id);
}

Task<> LeaseService::expire_leases() {
  while (true) {
    co_await sleep_for(term_.runtime, LeaseTimers::kCheckInterval);
    co_await term_.wait_until_durable();
    // What keeps most data servers from this server probably keeps clients from it too.
    timers_.advance_clocks(servers_.get_failure_detector().is_general_outage(),
                           requests_.take_max_delay());
    check_silent_clients();
    trim_term_clocks();
  }
}

// A client verifies its stamps of an earlier term once it has connected to this one.
void LeaseService::trim_term_clocks() {
  const int excess_count = term_.state.settings.term_clocks_size() - kRetainedTermClockCount;
  if (excess_count <= 0) return;
  const auto is_absent = [this](const auto& entry) {
    return !entry.second.channel && !term_.state.clients.at(entry.first).identity.is_expired();
  };
  const int64_t now = timers_.get_counted_time();
  if (std::ranges::any_of(sessions_.get_sessions(), is_absent)) last_absence_time_ = now;
  if (now - last_absence_time_ < term_.options.eviction_timeout.count()) return;
  stored::Settings settings = term_.state.settings;
  settings.mutable_term_clocks()->DeleteSubrange(0, excess_count);
  term_.write_settings(settings);
}

void LeaseService::check_silent_clients() {
  for (auto& [client_id, session] : sessions_.get_sessions()) {
    if (session.disconnect_next_id == 0 && session.channel && !session.channel->is_open()) {
      session.disconnect_next_id = term_.state.next_id;
      sessions_.record_disconnect(term_.state.clients.at(client_id));
    }
  }
  size_t removed_count = 0;
  for (const ClientId client_id : timers_.list_silent_clients()) {
    if (removed_count >= kMaxRemovalsPerInterval) return;
    const Client& client = term_.state.clients.at(client_id);
    const bool is_overdue = timers_.is_overdue(client_id);
    if (!is_overdue && (client.is_silent() || client.identity.is_expired())) continue;
    removed_count += kRemovalsPerClient + count_layouts(term_, client);
    if (client.identity.is_expired()) {
      remove_client(client_id);
    } else if (is_overdue) {
      const std::string_view request = timers_.get_conflicting_request(client_id);
      spdlog::info("the lease of {} has expired: {}", describe_client(client),
                   request.empty() ? "eviction_timeout has passed"
                                   : fmt::format("{} has waited one lease for it", request));
      term_.metrics.expired_leases.Increment();
      end_lease(client, "the lease expired", /*have_tickets_expired=*/true);
    } else {
      spdlog::info("{} is silent, and its tickets have expired", describe_client(client));
      write_silence(client, term_.get_time());
      grace_.release_client(client);
    }
  }
}

}  // namespace leasefs::metadata
