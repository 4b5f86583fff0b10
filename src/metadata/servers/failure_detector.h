// Decides which data servers are down, slow or unreachable. docs/protocol.md has the state table.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "metadata/servers/registered_server.h"
#include "metadata/term.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// Every verdict starts copies, which add to the load. So a symptom that many servers show together
// counts as congestion, and needs stronger evidence.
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

  void set_health(RegisteredServer& server, Health health, std::string reason = {});
  // True if `count` servers with one symptom show congestion.
  [[nodiscard]] bool is_widespread(size_t count) const;
  Task<> check_periodically();
  void shorten_registration_deadlines();
  void detect_failures();
  void detect_slow_disk(RegisteredServer& server);
  bool confirm_failure(const RegisteredServer& server, const Layout& layout, bool is_idle);
  // Returns false if the client has already made its files leave too many other servers.
  bool charge_client(ClientId client_id, RegisteredServer& server);
  void remove_expired_reports();

  Term& term_;
  std::deque<RegisteredServer>& servers_;
  std::function<void()> on_change_;
  std::map<ServerId, LocalTime> report_times_;     // The latest about each server.
  std::map<ClientId, LocalTime> isolation_times_;  // The latest of each client.
  std::map<std::pair<FileId, ServerId>, std::map<LayoutId, ReportSeries>> failures_;
  std::map<ClientId, std::map<ServerId, LocalTime>> charges_;
  ServerId minority_server_id_ = 0;  // The last one that was left for a minority of its writers.
  LocalTime minority_time_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
