// Decides which of the clients' reports of unreachable data servers move replicas.
// docs/design/protocol.md has the table of the evidence.
#pragma once

#include <deque>
#include <map>

#include "metadata/servers/registered_server.h"
#include "metadata/term.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// The limits apply to failure domains, because one broken path makes all servers behind it
// unreachable.
class UnreachabilityJudge {
 public:
  enum class Verdict : uint8_t {
    kStay,
    kLeaveServer,  // The layout's file leaves the reported server.
    kLeaveDomain,  // All files that the client writes leave the domain of that server.
  };

  UnreachabilityJudge(const Term& term, std::deque<RegisteredServer>& servers)
      : term_(term), servers_(servers) {}

  // For a LAYOUTERROR without is_full.
  Verdict record_report(const Layout& layout, const pb::LayoutError::Request& request);
  void remove_expired_reports();

 private:
  struct ReportSeries {
    LocalTime first_time;
    LocalTime last_time;
  };

  // Counts a failure report. Returns true if the file should move whatever the reports' number.
  bool is_last_resort_due(const Layout& layout, const pb::LayoutError::Request& request);
  bool has_enough_evidence(const Layout& layout, const pb::LayoutError::Request& request);
  // Returns false if the client has reached its limit of recently left domains.
  bool admit_move(ClientId client_id, uint32_t domain_index);
  // Makes new replicas avoid the reported server or its domain.
  void mark_suspected(ClientId client_id, const pb::LayoutError::Request& request);

  const Term& term_;
  std::deque<RegisteredServer>& servers_;
  std::map<ServerId, LocalTime> report_times_;     // The latest about each server.
  std::map<ClientId, LocalTime> isolation_times_;  // The latest of each client.
  std::map<std::pair<FileId, ServerId>, std::map<LayoutId, ReportSeries>> failures_;
  std::map<LayoutId, ReportSeries> layout_failures_;              // About any server.
  std::map<ClientId, std::map<uint32_t, LocalTime>> move_times_;  // By domain index.
  // The last domain in which a file left a server that a minority of its writers had reported.
  std::optional<uint32_t> minority_domain_index_;
  LocalTime minority_time_;
};

}  // namespace leasefs::metadata
