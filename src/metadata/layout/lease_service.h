// CONNECT, RENEW and DISCONNECT, and the silence, expiry and eviction of clients.
#pragma once

#include "metadata/layout/layout_encoder.h"
#include "metadata/request_queue.h"
#include "metadata/servers/data_servers.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class LeaseService {
 public:
  static constexpr size_t kMaxClientCount = 262'144;

  LeaseService(Term& term, Sessions& sessions, Grace& grace, Recalls& recalls,
               LayoutEncoder& encoder, DataServers& servers, RequestQueue& requests);

  Result<pb::Connect::Reply> connect_client(const Caller& caller,
                                            const pb::Connect::Request& request);
  Result<pb::Renew::Reply> renew_lease(const Caller& caller, const pb::Renew::Request& request);
  Result<pb::Disconnect::Reply> disconnect_client(const Caller& caller,
                                                  const pb::Disconnect::Request& request);

  // Ends the lease and returns the id of the fence for the client's tickets.
  uint64_t evict_client(const Client& client);
  // Of clients whose lease has not ended.
  [[nodiscard]] size_t count_clients() const;

 private:
  Result<ClientId> find_or_add_client(const pb::Connect::Request& request);
  Status bind_channel(ClientId client_id, const rpc::ChannelPointer& channel,
                      uint64_t connection_number);
  void extend_lease(const Client& client, pb::Lease& lease);
  // A `silence_time` of 0 ends the silence.
  void write_silence(const Client& client, ClusterTime silence_time);
  // Writes `record` together with the end of the lease.
  void end_lease(const Client& client, std::string_view cause, bool have_tickets_expired,
                 stored::Record record = {});
  void remove_client(ClientId client_id);
  Task<> expire_leases();
  void check_silent_clients();
  void trim_term_clocks();

  Term& term_;
  Sessions& sessions_;
  LeaseTimers& timers_ = sessions_.get_lease_timers();
  Grace& grace_;
  Recalls& recalls_;
  LayoutEncoder& encoder_;
  DataServers& servers_;
  RequestQueue& requests_;
  int64_t last_absence_time_ = 0;  // When a client last had not connected to this term; counted.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
