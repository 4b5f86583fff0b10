// The registry of data servers, and the failure detector.
#pragma once

#include <deque>

#include "metadata/placement/placement_selection.h"
#include "metadata/servers/write_activity.h"
#include "metadata/term.h"
#include "protocol/control.pb.h"
#include "protocol/layout.pb.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

enum class Health : uint8_t {
  kConnecting,  // Neither relied on nor replaced: it has a moment to register and become ready.
  kUp,
  kDown,
};

// What this term knows about one data server.
struct RegisteredServer {
  ServerId id = 0;
  uint32_t domain_index = 0;  // Equal for the servers of one failure domain.
  rpc::ChannelPointer channel;
  Health health = Health::kConnecting;
  LocalTime health_change_time;
  LocalTime connect_deadline;     // While kConnecting.
  LocalTime last_heartbeat_time;  // Of a server that is ready.
  LocalTime last_progress_time;   // The last heartbeat, less its disk stall.
  LocalTime suspected_until;      // A client could not reach it.
  LocalTime slow_until;           // Its disk was far slower than the others.
  LocalTime last_copy_time;       // The last heartbeat that showed progress of its copies.
  bool has_empty_disk = false;    // It started without data, and has not been absent since.
  WriteActivity activity;
  std::string down_reason;
  ClusterTime serve_until = 0;    // The latest that any term has granted.
  pb::Heartbeat::Request report;  // The last heartbeat, without its lists.

  [[nodiscard]] bool is_up() const { return health == Health::kUp; }
  [[nodiscard]] bool is_connected() const { return channel && channel->is_open(); }
};

class DataServers {
 public:
  static constexpr size_t kMaxServerCount = 16'384;

  explicit DataServers(Term& term);

  // `observer` is called when a server's health or ability to take writes has changed.
  void add_observer(std::function<void()> observer) { observers_.push_back(std::move(observer)); }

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
  void handle_closed_channel(const rpc::Channel& channel);
  // Keeps new replicas away from the server for `duration`, if other servers can take them.
  void suspect_server(ServerId id, Duration duration);
  // Lets written files use the servers that were found to be slow.
  void forget_slow_disks();

  [[nodiscard]] const RegisteredServer& get_server(ServerId id) const { return servers_[id - 1]; }
  [[nodiscard]] const std::deque<RegisteredServer>& get_servers() const { return servers_; }
  [[nodiscard]] std::optional<ServerId> find_server_id(std::string_view name) const;
  [[nodiscard]] size_t count_servers(Health health) const;
  // Returns how many replicas of `stripe` are in sync and up.
  [[nodiscard]] uint32_t count_available_replicas(const StripePlacement& stripe) const;
  // True if the stripe may have moved since the backup that `file` was restored from, so that a
  // replica outside its placement must be kept as a source.
  [[nodiscard]] bool accepts_unplaced_replicas(const File& file, uint32_t stripe) const;
  // The servers that can take new replicas: up, not full and not draining.
  [[nodiscard]] std::vector<Candidate> get_candidates() const;
  // True if a server is connecting, or has been down for less than repair_delay.
  [[nodiscard]] bool is_any_server_expected_back() const;
  // True early in a term, while a new placement would omit servers that are about to register.
  [[nodiscard]] bool is_awaiting_registrations() const;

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
  void set_health(RegisteredServer& server, Health health, std::string reason = {});
  void notify_observers();
  Task<> run_failure_detector();
  void shorten_registration_deadlines();
  void detect_failures();
  void detect_slow_disk(RegisteredServer& server);

  Term& term_;
  std::deque<RegisteredServer> servers_;
  absl::flat_hash_map<std::string, ServerId> ids_by_name_;
  absl::flat_hash_map<std::string, uint32_t> domain_indexes_;
  mutable std::optional<ServerMap> map_;  // Built on demand after each change.
  std::vector<std::function<void()>> observers_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
