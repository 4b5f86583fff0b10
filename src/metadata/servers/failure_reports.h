// Decides which of the clients' reports of an unreachable data server justify moving replicas.
// Overload and packet loss make clients report servers that are healthy.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class FailureReports {
 public:
  // Each records a report and returns true if it is confirmed.

  // For a server that has missed one PING.
  bool confirm_suspicion(const RegisteredServer& server, LocalTime now);
  // For a server that a layout of `file` has given up on.
  bool confirm_failure(const RegisteredServer& server, const File& file, LayoutId layout_id,
                       LocalTime now);

  // Warns once per series of reports from a client that cannot reach most servers.
  void log_isolated_client(const stored::Client& client, LocalTime now);
  void remove_expired_reports(LocalTime now);

 private:
  struct Failure {
    LocalTime first_time;
    LocalTime last_time;
  };

  [[nodiscard]] bool is_cut_off(const RegisteredServer& server) const;

  std::map<ServerId, LocalTime> suspicion_times_;  // The latest of each server.
  std::map<ClientId, LocalTime> isolation_times_;  // The latest of each client.
  std::map<std::pair<FileId, ServerId>, std::map<LayoutId, Failure>> failures_;
  ServerId minority_server_id_ = 0;  // The last one that was left for a minority of its writers.
  LocalTime minority_time_;
};

}  // namespace leasefs::metadata
