// Decides which data servers are down, slow or unreachable. docs/protocol.md has the state table.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "metadata/servers/registered_server.h"
#include "metadata/term.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// Marking a server as failed starts replica copies, which add to the load. So a timeout or report
// that affects many servers at once is treated as congestion, and stricter thresholds apply.
class FailureDetector {
 public:
  // A slow or unreachable server is tried again after this time.
  static constexpr Duration kAvoidanceDuration = 60s;

  // `on_change` is invoked after a server's health has changed, or it has become slow.
  FailureDetector(Term& term, std::deque<RegisteredServer>& servers,
                  std::function<void()> on_change);

  // How long a server has to register with a new term.
  [[nodiscard]] Duration get_registration_timeout() const;

  void record_registration(RegisteredServer& server, bool is_new_incarnation);
  void record_heartbeat(RegisteredServer& server, const pb::Heartbeat::Request& request);
  void record_closed_channel(RegisteredServer& server);
  void record_removal(RegisteredServer& server);
  // For a LAYOUTERROR without is_full. Returns true if the layout's file should leave the server.
  bool record_report(const Layout& layout, const pb::LayoutError::Request& request);

  // True if the disk has stalled for long enough to keep its server from coming up again.
  [[nodiscard]] bool is_disk_stalled(const pb::Heartbeat::Request& heartbeat) const;
  // Lets written files use the servers that were found to be slow.
  void forget_slow_disks();

 private:
  struct ReportSeries {
    LocalTime first_time;
    LocalTime last_time;
  };

  struct HeartbeatGap {
    LocalTime end_time;
    Duration duration;
  };

  void set_health(RegisteredServer& server, Health health, std::string reason = {});
  // True if `count` servers that fail in the same way are too many for independent failures.
  [[nodiscard]] bool indicates_congestion(size_t count) const;
  Task<> check_periodically();
  void shorten_registration_deadlines();
  [[nodiscard]] Duration get_observed_heartbeat_delay() const;
  void detect_failures();
  void detect_slowness(RegisteredServer& server);
  bool judge_report(const Layout& layout, const pb::LayoutError::Request& request);
  // Counts a failure report. Returns true if the file should move whatever the reports' number.
  bool is_last_resort_due(const Layout& layout);
  bool confirm_failure(const RegisteredServer& server, const Layout& layout, bool is_idle);
  // Counts a report by `client_id` that `server` is unreachable, and marks the server as suspected.
  // Returns false if the client has reached its limit of recently reported servers.
  bool accept_report(ClientId client_id, RegisteredServer& server);
  void remove_expired_reports();

  Term& term_;
  std::deque<RegisteredServer>& servers_;
  std::function<void()> on_change_;
  std::map<ServerId, HeartbeatGap> heartbeat_gaps_;  // The longest recent one of each server.
  std::map<ServerId, LocalTime> report_times_;       // The latest about each server.
  std::map<ClientId, LocalTime> isolation_times_;    // The latest of each client.
  std::map<std::pair<FileId, ServerId>, std::map<LayoutId, ReportSeries>> failures_;
  std::map<LayoutId, ReportSeries> layout_failures_;  // About any server.
  std::map<ClientId, std::map<ServerId, LocalTime>> accepted_reports_;
  // The last server that a file left although only a minority of its writers had reported it.
  ServerId minority_server_id_ = 0;
  LocalTime minority_time_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
