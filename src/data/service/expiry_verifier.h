// Compares the expiry of tickets with another machine's clock, because the local one may have
// stopped. See journal/bugs/stopped-clocks.md.
#pragma once

#include "common/shared_query.h"
#include "data/server_context.h"
#include "protocol/layout.pb.h"
#include "protocol/link.pb.h"

namespace leasefs::data {

// The clock sources are a few other data servers, and then the metadata server. So I/O continues
// during a failover, and adds no load to the metadata server. Concurrent requests share a query.
// There is none if this machine's clock and that of the ticket's term are both trusted.
class ExpiryVerifier {
 public:
  // An upper bound of a term's time at an instant after request_time().
  using TimeBound = Result<ClusterTime>;

  explicit ExpiryVerifier(SharedContext& server) : server_(server) {}

  // Fetches the server map in the background, unless it is recent.
  void refresh_peers(const rpc::ChannelPointer& metadata_channel);

  // Call it after a request's `ticket` has been admitted, and pass the result to verify_expiry().
  // The query may wait for further requests until `max_delay` after the start of the previous one.
  Future<TimeBound> request_time(const pb::Ticket& ticket, Duration max_delay = 0s);
  // Fails with kFenced or kNotReady unless `ticket` was unexpired at the time of request_time().
  Task<Status> verify_expiry(const pb::Ticket& ticket, TimeBound time_bound);

 private:
  struct Peer {
    std::string address;
    rpc::ChannelPointer channel;
    LocalTime request_time;  // Of the first request since the last reply.
  };
  // The requests of one term that no query has started for.
  struct RequestQueue {
    std::vector<Promise<TimeBound>> promises;
    Duration max_delay{};  // About the lowest of those requests.
    bool is_starting = false;
    size_t running_query_count = 0;
    Timer start_timer;
    LocalTime last_start_time;
  };
  struct Query {
    uint64_t term = 0;
    Condition call_finished;
    std::optional<ClusterTime> time;
    bool has_term_ended = false;
    TaskScope calls;
  };

  Task<> fetch_peers(rpc::ChannelPointer metadata_channel);
  [[nodiscard]] rpc::ChannelPointer get_metadata_channel() const;
  [[nodiscard]] bool is_only_data_server() const { return has_server_map_ && peers_.empty(); }
  rpc::ChannelPointer get_peer_channel(Peer& peer);
  Task<> run_query(uint64_t term);
  void schedule_query(uint64_t term);
  Task<TimeBound> query_time(uint64_t term);
  // `source_index` is an index of peers_, or beyond them for the metadata server.
  Task<> query_source(size_t source_index, Query& query);
  Task<std::optional<pb::Probe::Reply>> probe_metadata_server(bool should_confirm_term);

  SharedContext& server_;
  std::vector<Peer> peers_;
  bool has_server_map_ = false;
  LocalTime next_refresh_time_ = LocalTime::min();
  Duration last_latency_{};        // Of a call that has answered a query.
  size_t first_source_index_ = 0;  // The last one that has answered since the last refresh.
  SharedQuery<std::optional<pb::Probe::Reply>> metadata_query_{
      server_.runtime, [this] { return probe_metadata_server(false); }};
  SharedQuery<std::optional<pb::Probe::Reply>> confirmed_metadata_query_{
      server_.runtime, [this] { return probe_metadata_server(true); }};
  std::map<uint64_t, RequestQueue> queues_by_term_;
  TaskScope query_scope_;
  TaskScope refresh_scope_;
};

// Returns the addresses of the data servers whose clocks `own_name` reads, in order of preference.
std::vector<std::string> select_clock_peers(const pb::GetServers::Reply& server_map,
                                            const std::string& own_name);

}  // namespace leasefs::data
