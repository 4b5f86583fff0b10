// The registry of data servers.
#pragma once

#include <deque>

#include "metadata/placement/placement_selection.h"
#include "metadata/servers/failure_detector.h"
#include "metadata/term.h"
#include "protocol/control.pb.h"
#include "protocol/inventory.pb.h"
#include "protocol/layout.pb.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

class DataServers {
 public:
  static constexpr size_t kMaxServerCount = 16'384;

  explicit DataServers(Term& term);

  // `observer` is called when a server's health or ability to take writes has changed.
  void add_observer(std::function<void()> observer) { observers_.push_back(std::move(observer)); }
  // `observer` is called when the result of encode_members() may have changed.
  void set_member_observer(std::function<void()> observer) {
    member_observer_ = std::move(observer);
  }

  Result<ServerId> register_server(const rpc::ChannelPointer& channel,
                                   const pb::Register::Request& request);
  // Journals a maintenance period that starts now; a `duration` of 0 ends one.
  void set_maintenance(ServerId id, Duration duration);
  // Journals the removal of a drained server, and closes its channel.
  void remove_server(ServerId id);
  // Journals which removed servers admit no ticket any more, so that later terms do not await them.
  void finish_removals();
  // Fails unless `channel` is the one on which a server registered last.
  Result<ServerId> identify_server(const rpc::Channel& channel) const;
  // Updates the server's health and returns its new serve_until. Clears the lists of `request`.
  ClusterTime record_heartbeat(ServerId id, pb::Heartbeat::Request& request);
  // For a refused REGISTER with the name and the address of a server that runs.
  void record_address_conflict(ServerId id);
  void mark_unusable_source(ServerId id);
  void handle_closed_channel(const rpc::Channel& channel);
  FailureDetector& get_failure_detector() { return failure_detector_; }
  [[nodiscard]] bool is_in_outage() const { return failure_detector_.is_in_outage(); }

  [[nodiscard]] const RegisteredServer& get_server(ServerId id) const { return servers_[id - 1]; }
  [[nodiscard]] const std::deque<RegisteredServer>& get_servers() const { return servers_; }
  [[nodiscard]] std::optional<ServerId> find_server_id(std::string_view name) const;
  [[nodiscard]] size_t count_servers(Health health) const;
  // Returns how many failure domains have a replica of `stripe` that is in sync and up.
  [[nodiscard]] uint32_t count_available_replicas(const File& file,
                                                  const StripePlacement& stripe) const;
  // True if the failure domains and the drains let `target_id` take the replica on `source_id`.
  [[nodiscard]] bool can_replace(RedundancyScheme scheme, const StripePlacement& stripe,
                                 ServerId source_id, ServerId target_id) const;
  // Fails with kNoSpace if the servers that are not draining cannot hold a full set of `scheme`,
  // and with kNotSupported if erasure coding is not enabled.
  [[nodiscard]] Status check_scheme(RedundancyScheme scheme) const;
  // The servers that can take new replicas: up, not full and not draining.
  [[nodiscard]] std::vector<Candidate> get_candidates() const;
  // True if a server is connecting, or has been down for less than repair_delay.
  [[nodiscard]] bool is_any_server_expected_back() const;
  // True early in a term or after an outage, while a new placement would omit servers that are
  // about to register.
  [[nodiscard]] bool is_awaiting_registrations() const;

  [[nodiscard]] pb::ServerList encode_members() const;
  [[nodiscard]] pb::ServerAddress encode_address(ServerId id) const;
  // A checksum of the map, so that a failover does not make every client fetch it again.
  [[nodiscard]] uint64_t get_map_version() const { return get_map().version; }
  // Holds the servers in serialized form.
  [[nodiscard]] pb::GetServers::Reply encode_map() const;

 private:
  struct ServerMap {
    uint64_t version = 0;
    std::vector<std::string> addresses;  // Serialized pb::ServerAddress messages.
  };

  [[nodiscard]] const ServerMap& get_map() const;
  void track_server(ServerId id);
  void write_server(const stored::Server& server);
  void notify_observers();

  Term& term_;
  std::deque<RegisteredServer> servers_;
  absl::flat_hash_map<std::string, ServerId> ids_by_name_;
  absl::flat_hash_map<std::string, uint32_t> domain_indexes_;
  mutable std::optional<ServerMap> map_;  // Built on demand after each change.
  std::vector<std::function<void()>> observers_;
  std::function<void()> member_observer_ = [] {};
  FailureDetector failure_detector_;
};

}  // namespace leasefs::metadata
