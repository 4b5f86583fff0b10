// Decides which data servers are down, and follows the outages of the cluster and of its
// failure domains. docs/design/protocol.md has the state table.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "metadata/servers/outage_tracker.h"
#include "metadata/servers/registered_server.h"
#include "metadata/servers/unreachability_judge.h"
#include "metadata/term.h"

namespace leasefs::metadata {

// Marking a server as failed starts replica copies, which add to the load. So a timeout that
// affects many servers in several failure domains is treated as congestion, and is extended.
// Servers that fail together are marked in one step, and a domain rejoins in one, for one epoch per
// file.
class FailureDetector {
 public:
  // `on_change` is invoked after a server's health has changed, it has rejoined, or an outage has
  // ended.
  FailureDetector(Term& term, std::deque<RegisteredServer>& servers,
                  std::function<void()> on_change);

  // How long a server has to register with a new term.
  [[nodiscard]] Duration get_registration_timeout() const;
  // True from the absence of most servers until their return has ended; a term starts that way.
  // Absent servers are awaited meanwhile, and not replaced.
  [[nodiscard]] bool is_in_outage() const { return cluster_outage_.is_in_outage(); }
  // The same, which goes on while no server is left that could replace another.
  [[nodiscard]] bool is_general_outage() const { return is_in_outage() || are_all_absent_; }
  // True while servers return from an outage, and over a quarter of them are still absent.
  [[nodiscard]] bool are_many_servers_returning() const;

  void record_registration(RegisteredServer& server, bool is_new_incarnation);
  void record_heartbeat(RegisteredServer& server, const pb::Heartbeat::Request& request);
  void record_closed_channel(RegisteredServer& server);
  void record_removal(RegisteredServer& server);
  UnreachabilityJudge& get_unreachability_judge() { return unreachability_judge_; }

  // True if the disk has stalled for long enough to keep its server from coming up again.
  [[nodiscard]] bool is_disk_stalled(const pb::Heartbeat::Request& heartbeat) const;
  // Until kAvoidanceDuration has passed, the server gets `share` of its replicas of new files.
  void mark_slow(ServerId server_id, double share);
  // Lets files use the servers that were found to be slow.
  void forget_slow_servers();

 private:
  // The recent heartbeats of one server that were late.
  struct HeartbeatGaps {
    LocalTime longest_end_time;
    Duration longest_duration{};
    LocalTime last_end_time;
  };

  void set_health(RegisteredServer& server, Health health, std::string reason = {});
  // True if the server is not up or its heartbeat is late, unless it is new or draining.
  [[nodiscard]] bool is_absent(const RegisteredServer& server) const;
  [[nodiscard]] bool is_heartbeat_late(const RegisteredServer& server) const;
  Task<> check_periodically();
  void track_outages();
  void shorten_registration_deadlines();
  void record_heartbeat_gap(RegisteredServer& server, Duration gap);
  void remove_expired_gaps();
  [[nodiscard]] Duration get_observed_heartbeat_delay() const;
  void detect_failures();
  // True if a server besides `failures` has lost its connection, or shares a domain with one of
  // them and has missed a heartbeat. The verdict then waits for it, for up to failure_timeout.
  [[nodiscard]] bool are_more_servers_failing(
      const std::map<ServerId, const char*>& failures) const;

  Term& term_;
  std::deque<RegisteredServer>& servers_;
  std::function<void()> on_change_;
  std::map<ServerId, HeartbeatGaps> heartbeat_gaps_;
  LocalTime last_verdict_time_;  // The last check that has postponed no failure.
  OutageTracker cluster_outage_;
  bool are_all_absent_ = false;
  std::vector<OutageTracker> domain_outages_;  // By domain index.
  UnreachabilityJudge unreachability_judge_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
