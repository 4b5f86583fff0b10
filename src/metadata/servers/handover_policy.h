// Decides when a standby replaces an active server that most data servers cannot reach. The active
// server cannot tell that from stopped data servers, so it only makes an offer. A standby accepts
// the offer if more data servers wait for it than the active server has. Likewise, a server whose
// clients are mostly silent makes an offer, which a standby accepts if more clients wait for it.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class HandoverPolicy {
 public:
  explicit HandoverPolicy(Runtime& runtime) : runtime_(runtime) {}

  // Returns the count_waiting_peers() that a successor needs, or 0 for no offer.
  uint32_t prepare_offer(const Term& term, const DataServers& servers);
  // True if most data servers and a client with a lease reached this server at the last offer.
  [[nodiscard]] bool is_offer_speculative() const { return is_offer_speculative_; }
  void record_term_start();
  void record_term_end();

  // A LOCATE on `channel` has timed out. Its sender closes the channel once it has found a leader.
  void record_failed_locate(const rpc::ChannelPointer& channel);
  // Returns the number of waiting data servers, or a higher number if clients wait. Returns 0
  // during the backoff after a term that ended without half of the data servers.
  size_t count_waiting_peers();

 private:
  struct WaitingPeer {
    bool is_data_server = false;
    std::optional<uint32_t> user_id;  // Of a per-user key.
    LocalTime first_locate_time;
    LocalTime last_locate_time;
  };

  void remove_expired_locates();

  Runtime& runtime_;
  std::map<std::weak_ptr<rpc::Channel>, WaitingPeer, std::owner_less<>> waiting_peers_;
  LocalTime next_expiry_time_;
  bool is_offering_ = false;
  bool is_offer_speculative_ = false;
  Duration backoff_delay_{};
  LocalTime backoff_end_time_;
  bool is_accepting_for_client_ = false;
  Duration client_backoff_delay_{};
  LocalTime client_backoff_end_time_;
};

}  // namespace leasefs::metadata
