#include "data/service/expiry_verifier.h"

#include <algorithm>

#include "common/yield.h"
#include "rpc/address.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxPeerCount = 4;
// A query adds the next clock source after twice the last latency, within these limits.
constexpr Duration kMinHedgeDelay = 20ms;
constexpr Duration kMaxHedgeDelay = 250ms;
// A request waits at most this long for a running query before its own starts. Behind a saturated
// link a query takes much longer.
constexpr Duration kOverlapDelay = 5ms;
// The reply to a large WRITE is delayed by no more, because its client holds the payload meanwhile.
constexpr Duration kMaxQueryInterval = 20ms;
constexpr Duration kQueryTimeout = 5s;
constexpr Duration kRecheckTimeout = 500ms;
// All data servers together fetch at most 20 server maps per second.
constexpr Duration kRefreshIntervalPerServer = 50ms;

std::string get_host(const std::string& address) {
  const auto parts = rpc::split_address(address);
  return parts ? parts->first : address;
}

}  // namespace

std::vector<std::string> select_clock_peers(const pb::GetServers::Reply& server_map,
                                            const std::string& own_name) {
  std::vector<pb::ServerAddress> servers(server_map.servers().begin(), server_map.servers().end());
  const auto own_server = std::ranges::find(servers, own_name, &pb::ServerAddress::name);
  if (own_server == servers.end()) return {};
  const std::string own_address = own_server->address();
  // Each server starts at its opposite in the map: adjacent ones often share a hypervisor.
  const size_t start_index = (own_server - servers.begin() + servers.size() / 2) % servers.size();
  std::ranges::rotate(servers, servers.begin() + static_cast<ptrdiff_t>(start_index));
  std::erase_if(servers, [&](const pb::ServerAddress& server) {
    return server.address().empty() || server.address() == own_address;
  });
  // The servers of one machine share a clock stop.
  const auto is_on_own_host = [own_host = get_host(own_address)](const pb::ServerAddress& server) {
    return get_host(server.address()) == own_host;
  };
  if (!std::ranges::all_of(servers, is_on_own_host)) std::erase_if(servers, is_on_own_host);
  std::vector<std::string> addresses;
  for (const bool is_up : {true, false}) {
    for (const pb::ServerAddress& server : servers) {
      if (server.is_up() == is_up && addresses.size() < kMaxPeerCount) {
        addresses.push_back(server.address());
      }
    }
  }
  return addresses;
}

void ExpiryVerifier::refresh_peers(const rpc::ChannelPointer& metadata_channel) {
  if (refresh_scope_.get_task_count() == 0 && server_.runtime.get_time() >= next_refresh_time_) {
    refresh_scope_.spawn(fetch_peers(metadata_channel));
  }
}

Task<> ExpiryVerifier::fetch_peers(rpc::ChannelPointer metadata_channel) {
  const auto response = co_await metadata_channel->call<pb::GetServers>({}, kQueryTimeout);
  if (!response) co_return;
  std::vector<Peer> peers;
  for (const std::string& address : select_clock_peers(response->reply, server_.options.name)) {
    const auto known_peer = std::ranges::find(peers_, address, &Peer::address);
    peers.push_back(known_peer == peers_.end() ? Peer{.address = address} : *known_peer);
  }
  peers_ = std::move(peers);
  has_server_map_ = true;
  first_source_index_ = 0;
  next_refresh_time_ =
      server_.runtime.get_time() + response->reply.servers_size() * kRefreshIntervalPerServer;
}

Future<ExpiryVerifier::TimeBound> ExpiryVerifier::request_time(const pb::Ticket& ticket,
                                                               Duration max_delay) {
  const rpc::MetadataLink* link = server_.admission.get_link();
  if (link != nullptr && link->are_clocks_trusted(ticket.term())) {
    Promise<TimeBound> promise(server_.runtime);
    promise.set_value(0);  // The admission has compared the expiry with the local clock.
    return promise.get_future();
  }
  RequestQueue& queue = queues_by_term_[ticket.term()];
  Future<TimeBound> future = queue.promises.emplace_back(server_.runtime).get_future();
  max_delay = std::min(max_delay, kMaxQueryInterval);
  if (queue.promises.size() == 1 || max_delay < queue.max_delay / 2) {
    queue.max_delay = max_delay;
    schedule_query(ticket.term());
  }
  return future;
}

void ExpiryVerifier::schedule_query(uint64_t term) {
  RequestQueue& queue = queues_by_term_.at(term);
  if (queue.is_starting) return;
  const Duration interval =
      std::max(queue.max_delay, queue.running_query_count > 0 ? kOverlapDelay : 0s);
  const Duration delay = queue.last_start_time + interval - server_.runtime.get_time();
  if (interval == 0s || delay <= 0s) {
    queue.start_timer = {};
    query_scope_.spawn(run_query(term));
  } else {
    queue.start_timer =
        Timer(server_.runtime, delay, [this, term] { query_scope_.spawn(run_query(term)); });
  }
}

Task<> ExpiryVerifier::run_query(uint64_t term) {
  RequestQueue& queue = queues_by_term_.at(term);
  // WRITEs that arrive or are released together share the query.
  queue.is_starting = true;
  co_await yield_to_ready_tasks(server_.runtime);
  queue.is_starting = false;
  const std::vector<Promise<TimeBound>> promises = std::exchange(queue.promises, {});
  queue.last_start_time = server_.runtime.get_time();
  ++queue.running_query_count;
  const TimeBound time = co_await query_time(term);
  --queue.running_query_count;
  for (const Promise<TimeBound>& promise : promises) promise.set_value(time);
  if (!queue.promises.empty()) schedule_query(term);
}

Task<Status> ExpiryVerifier::verify_expiry(const pb::Ticket& ticket, TimeBound time_bound) {
  CO_ASSIGN_OR_RETURN(const ClusterTime time, std::move(time_bound));
  if (time < ticket.expiry()) co_return Status();
  // A peer that is cut off from the metadata server can be ahead of it. A deposed metadata server's
  // clock may have stopped, so the second probe confirms the term. The first one fails sooner.
  for (auto* query : {&metadata_query_, &confirmed_metadata_query_}) {
    Future<std::optional<pb::Probe::Reply>> probe = query->request_result();
    std::optional<pb::Probe::Reply> reply;
    if (co_await probe.wait_until_ready(server_.runtime, kRecheckTimeout)) reply = co_await probe;
    if (!reply || reply->term() != ticket.term() || reply->time() >= ticket.expiry()) {
      co_return make_error(ErrorCode::kFenced,
                           "the ticket of layout {} has expired on another server's clock",
                           ticket.layout_id());
    }
  }
  co_return Status();
}

rpc::ChannelPointer ExpiryVerifier::get_metadata_channel() const {
  const rpc::MetadataLink* link = server_.admission.get_link();
  return link == nullptr ? nullptr : link->get_channel();
}

rpc::ChannelPointer ExpiryVerifier::get_peer_channel(Peer& peer) {
  const LocalTime now = server_.runtime.get_time();
  const bool is_open = peer.channel && peer.channel->is_open();
  if (is_open && peer.channel->get_last_receive_time() > peer.request_time) peer.request_time = now;
  // After a partition, TCP's retransmission backoff can keep a connection silent for minutes.
  if (!is_open || now - peer.request_time >= kQueryTimeout) {
    peer.channel =
        rpc::Channel::create(server_.runtime, server_.network.connect(peer.address), nullptr);
    peer.request_time = now;
  }
  return peer.channel;
}

Task<ExpiryVerifier::TimeBound> ExpiryVerifier::query_time(uint64_t term) {
  const LocalTime deadline = server_.runtime.get_time() + kQueryTimeout;
  const size_t peer_count = peers_.size();
  const size_t first_index = first_source_index_;
  const rpc::ChannelPointer metadata_channel = get_metadata_channel();
  const Duration hedge_delay = std::clamp(2 * last_latency_, kMinHedgeDelay, kMaxHedgeDelay);
  Query query{.term = term, .call_finished = Condition(server_.runtime)};
  for (size_t count = 0; count <= peer_count && !query.time; ++count) {
    const size_t running_count = query.calls.get_task_count();
    query.calls.spawn(query_source((first_index + count) % (peer_count + 1), query));
    if (query.calls.get_task_count() > running_count) {
      co_await query.call_finished.wait(hedge_delay);
    }
  }
  // With a single data server, I/O must continue during a failover too.
  while (!query.time && query.calls.get_task_count() > 0 && !query.has_term_ended &&
         !is_only_data_server() && get_metadata_channel() == metadata_channel &&
         server_.runtime.get_time() < deadline) {
    co_await query.call_finished.wait(kMinHedgeDelay);
  }
  if (query.time) co_return *query.time;
  if (is_only_data_server()) co_return 0;
  co_return make_error(query.has_term_ended ? ErrorCode::kFenced : ErrorCode::kNotReady,
                       "the data server reaches no other server with the clock of term {}", term);
}

Task<> ExpiryVerifier::query_source(size_t source_index, Query& query) {
  const LocalTime start_time = server_.runtime.get_time();
  std::optional<ClusterTime> time;
  if (source_index < peers_.size()) {
    const rpc::ChannelPointer channel = get_peer_channel(peers_[source_index]);
    const auto response = co_await channel->call<pb::ReadClocks>({}, kQueryTimeout);
    if (response) {
      for (const pb::ReadClocks::Reading& reading : response->reply.readings()) {
        if (reading.term() == query.term) time = reading.latest();
      }
    }
  } else {
    // A deposed server's clock may have stopped. An only data server does not wait for the proof.
    auto& probes = is_only_data_server() ? metadata_query_ : confirmed_metadata_query_;
    if (const auto reply = co_await probes.request_result()) {
      if (reply->term() == query.term) time = reply->time();
      query.has_term_ended = reply->term() > query.term;
    }
  }
  if (time && !query.time) {
    query.time = time;
    first_source_index_ = source_index;
    last_latency_ = server_.runtime.get_time() - start_time;
  }
  query.call_finished.notify_all();
}

Task<std::optional<pb::Probe::Reply>> ExpiryVerifier::probe_metadata_server(
    bool should_confirm_term) {
  const rpc::ChannelPointer channel = get_metadata_channel();
  if (!channel) co_return std::nullopt;
  pb::Probe::Request request;
  request.set_should_confirm_term(should_confirm_term);
  const auto response = co_await channel->call<pb::Probe>(request, kQueryTimeout);
  co_return response ? std::optional(response->reply) : std::nullopt;
}

}  // namespace leasefs::data
