#include "metadata/servers/unreachability_judge.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/servers/failure_domains.h"

namespace leasefs::metadata {
namespace {

// A server that is cut off from its clients serves neither writes nor reads.
constexpr Duration kMinIdleDuration = 1s;
// A client that cannot reach servers in more domains than this is cut off itself. Reports of more
// independent failures than this also make a missed PING insufficient.
constexpr size_t kMaxUnreachableCount = 2;
// After failures for this long, a file up to this size leaves every server that its only client
// reports. The alternative is the loss of that client's writes, and no other writer is delayed.
constexpr Duration kLastResortDelay = 30s;
constexpr Duration kLastResortDuration = 30s;  // For its moves, which may take several rounds.
constexpr uint64_t kMaxLastResortFileSize = kGiB;
// A client that still cannot reach a server repeats its report about every five seconds.
constexpr Duration kReportMemory = 8s;
// A server that most writers reach is left only if one of the others has reported it for this long.
constexpr Duration kMinorityFailureDuration = 8s;

}  // namespace

UnreachabilityJudge::Verdict UnreachabilityJudge::record_report(
    const Layout& layout, const pb::LayoutError::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  const RegisteredServer& server = servers_[request.server_id() - 1];
  if (now < server.ignores_reports_until) return Verdict::kStay;
  const bool is_last_resort = !request.is_suspicion() && is_last_resort_due(layout, request);
  if (request.is_client_isolated()) {
    if (isolation_times_.insert_or_assign(layout.client_id, now).second) {
      spdlog::warn(
          "client {} ({:?}) cannot reach most data servers; its reports move no shared file",
          layout.client_id, term_.state.clients.at(layout.client_id).identity.name());
    }
  } else if (has_enough_evidence(layout, request) && server.is_up() &&
             admit_move(layout.client_id, server.domain_index)) {
    mark_suspected(layout.client_id, request);
    return request.is_domain_unreachable() ? Verdict::kLeaveDomain : Verdict::kLeaveServer;
  }
  return is_last_resort ? Verdict::kLeaveServer : Verdict::kStay;
}

bool UnreachabilityJudge::is_last_resort_due(const Layout& layout,
                                             const pb::LayoutError::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  ReportSeries& series =
      layout_failures_.try_emplace(layout.id, ReportSeries{.first_time = now}).first->second;
  series.last_time = now;
  const File& file = term_.state.files.at(layout.file_id);
  // With a short timeout, the moves must begin as much earlier.
  const Duration timeout(request.operation_timeout_ns());
  const Duration delay =
      timeout > 0s ? std::clamp<Duration>(timeout - kLastResortDuration, 0s, kLastResortDelay)
                   : kLastResortDelay;
  return layout.may_write && now - series.first_time >= delay &&
         file.size <= kMaxLastResortFileSize &&
         std::ranges::all_of(file.writer_ids, [&](LayoutId id) {
           return term_.state.layouts.at(id).client_id == layout.client_id;
         });
}

bool UnreachabilityJudge::has_enough_evidence(const Layout& layout,
                                              const pb::LayoutError::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  const RegisteredServer& server = servers_[request.server_id() - 1];
  report_times_[server.id] = now;
  const auto is_reported = [this](const RegisteredServer& other) {
    return report_times_.contains(other.id);
  };
  const bool has_few_reports =
      count_independent_failures(servers_, is_reported) <= kMaxUnreachableCount;
  const bool is_idle = server.activity.get_idle_duration() >= kMinIdleDuration;
  const bool is_domain_known = request.is_domain_unreachable() && now < server.suspected_until;
  if (has_few_reports && (is_idle || is_domain_known)) return true;
  if (request.is_suspicion()) return false;

  auto& failures = failures_[{layout.file_id, server.id}];
  ReportSeries& series =
      failures.try_emplace(layout.id, ReportSeries{.first_time = now}).first->second;
  series.last_time = now;
  if (!has_few_reports && !is_idle && indicates_congestion(servers_, is_reported)) return false;
  if (2 * failures.size() >= term_.state.files.at(layout.file_id).writer_ids.size()) return true;
  // Lost packets do not select the servers of one domain, so that report needs no repetition.
  if (!request.is_domain_unreachable() && now - series.first_time < kMinorityFailureDuration) {
    return false;
  }
  // A client whose own link is congested reports many servers, and leaving all would add to it.
  if (minority_domain_index_ == server.domain_index) return true;
  if (minority_domain_index_ && now - minority_time_ < kMinorityFailureDuration) return false;
  minority_domain_index_ = server.domain_index;
  minority_time_ = now;
  return true;
}

bool UnreachabilityJudge::admit_move(ClientId client_id, uint32_t domain_index) {
  auto& times = move_times_[client_id];
  if (times.size() < kMaxUnreachableCount) {
    times.try_emplace(domain_index, term_.runtime.get_time());
  }
  return times.contains(domain_index);
}

void UnreachabilityJudge::mark_suspected(ClientId client_id,
                                         const pb::LayoutError::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  const RegisteredServer& server = servers_[request.server_id() - 1];
  const auto is_newly_suspected = [&](const RegisteredServer& other) {
    return now >= other.suspected_until &&
           (request.is_domain_unreachable() ? other.domain_index == server.domain_index
                                            : &other == &server);
  };
  if (std::ranges::none_of(servers_, is_newly_suspected)) return;
  const stored::Server& stored = term_.state.get_server(server.id);
  if (request.is_domain_unreachable()) {
    spdlog::warn("client {} cannot reach failure domain {}", client_id, stored.failure_domain());
  } else {
    spdlog::warn("client {} cannot reach data server {}", client_id, stored.name());
  }
  if (indicates_congestion(servers_, [&](const RegisteredServer& other) {
        return now < other.suspected_until || is_newly_suspected(other);
      })) {
    return;
  }
  for (RegisteredServer& other : servers_) {
    if (is_newly_suspected(other)) other.suspected_until = now + kAvoidanceDuration;
  }
}

void UnreachabilityJudge::remove_expired_reports() {
  const LocalTime now = term_.runtime.get_time();
  const auto has_expired = [&](const auto& entry) { return now - entry.second > kReportMemory; };
  const auto has_ended = [&](const auto& entry) {
    return now - entry.second.last_time > kReportMemory;
  };
  const auto is_empty = [](const auto& entry) { return entry.second.empty(); };
  std::erase_if(report_times_, has_expired);
  std::erase_if(isolation_times_, has_expired);
  for (auto& [key, failures] : failures_) std::erase_if(failures, has_ended);
  std::erase_if(failures_, is_empty);
  std::erase_if(layout_failures_, has_ended);
  for (auto& [client_id, times] : move_times_) {
    std::erase_if(times,
                  [&](const auto& entry) { return now - entry.second >= kAvoidanceDuration; });
  }
  std::erase_if(move_times_, is_empty);
}

}  // namespace leasefs::metadata
