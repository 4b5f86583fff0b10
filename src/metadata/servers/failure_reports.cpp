#include "metadata/servers/failure_reports.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {
namespace {

// A server that is cut off from its clients receives no writes.
constexpr Duration kMinIdleDuration = 1s;
// Suspicions of more servers than this show overload, not a partition.
constexpr size_t kMaxSuspectedServerCount = 2;
// A client that still cannot reach a server repeats its report about every five seconds.
constexpr Duration kReportMemory = 8s;
// A server that most writers reach is left only if one of the others has reported it for this long.
constexpr Duration kMinorityFailureDuration = 8s;

}  // namespace

bool FailureReports::is_cut_off(const RegisteredServer& server) const {
  return suspicion_times_.size() <= kMaxSuspectedServerCount &&
         server.activity.get_idle_duration() >= kMinIdleDuration;
}

bool FailureReports::confirm_suspicion(const RegisteredServer& server, LocalTime now) {
  suspicion_times_[server.id] = now;
  return is_cut_off(server);
}

bool FailureReports::confirm_failure(const RegisteredServer& server, const File& file,
                                     LayoutId layout_id, LocalTime now) {
  auto& failures = failures_[{file.id, server.id}];
  Failure& failure = failures.try_emplace(layout_id, Failure{.first_time = now}).first->second;
  failure.last_time = now;
  if (is_cut_off(server) || 2 * failures.size() >= file.writer_ids.size()) return true;
  if (now - failure.first_time < kMinorityFailureDuration) return false;
  // A client whose own link is congested reports many servers, and leaving all would add to it.
  if (server.id == minority_server_id_) return true;
  if (minority_server_id_ != 0 && now - minority_time_ < kMinorityFailureDuration) return false;
  minority_server_id_ = server.id;
  minority_time_ = now;
  return true;
}

void FailureReports::log_isolated_client(const stored::Client& client, LocalTime now) {
  if (!isolation_times_.insert_or_assign(client.client_id(), now).second) return;
  spdlog::warn("client {} ({:?}) cannot reach most data servers; its reports are ignored",
               client.client_id(), client.name());
}

void FailureReports::remove_expired_reports(LocalTime now) {
  const auto has_expired = [&](const auto& entry) { return now - entry.second > kReportMemory; };
  std::erase_if(suspicion_times_, has_expired);
  std::erase_if(isolation_times_, has_expired);
  for (auto& [key, failures] : failures_) {
    std::erase_if(failures,
                  [&](const auto& entry) { return now - entry.second.last_time > kReportMemory; });
  }
  std::erase_if(failures_, [](const auto& entry) { return entry.second.empty(); });
}

}  // namespace leasefs::metadata
