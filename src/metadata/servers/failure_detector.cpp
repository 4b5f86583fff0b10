#include "metadata/servers/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace leasefs::metadata {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr int kChecksPerExpiryPass = 10;
// A server whose connection has closed is down unless it registers again within this time.
constexpr Duration kReconnectTimeout = 300ms;
// A data server needs up to two seconds to notice that the previous term's server is silent.
constexpr Duration kMinRegistrationTimeout = 4s;
// Once this many are up for each server that has not registered, those get only failure_timeout.
constexpr size_t kUpServersPerMissingServer = 3;
// Multiplies failure_timeout during congestion.
constexpr int kCongestionTimeoutFactor = 10;
// If this many servers have recently been late and were alive, the cause is probably the network of
// the metadata server, where lost packets delay a few random connections by seconds.
constexpr size_t kLateServerCount = 3;
constexpr int kTimeoutPerObservedDelay = 2;
// Leaving a server costs copies, which slow others down. See journal/send-window.md.
constexpr size_t kServersPerSlowServer = 64;
// A server that is cut off from its clients serves neither writes nor reads.
constexpr Duration kMinIdleDuration = 1s;
// A client that cannot reach more servers than this is cut off itself. Reports of more servers
// than this also make a missed PING insufficient.
constexpr size_t kMaxUnreachableCount = 2;
// After failures for this long, a file up to this size leaves every server that its only client
// reports. The alternative is the loss of that client's writes, and no other writer is delayed.
constexpr Duration kLastResortDelay = 30s;
constexpr uint64_t kMaxLastResortFileSize = kGiB;
// A client that still cannot reach a server repeats its report about every five seconds.
constexpr Duration kReportMemory = 8s;
// A server that most writers reach is left only if one of the others has reported it for this long.
constexpr Duration kMinorityFailureDuration = 8s;

}  // namespace

FailureDetector::FailureDetector(Term& term, std::deque<RegisteredServer>& servers,
                                 std::function<void()> on_change)
    : term_(term), servers_(servers), on_change_(std::move(on_change)) {
  scope_.spawn(check_periodically());
}

Duration FailureDetector::get_registration_timeout() const {
  return std::max(kMinRegistrationTimeout, 2 * term_.options.failure_timeout);
}

void FailureDetector::record_registration(RegisteredServer& server, bool is_new_incarnation) {
  if (server.is_up()) set_health(server, Health::kConnecting);
  server.connect_deadline =
      std::max(server.connect_deadline, server.health_change_time + term_.options.failure_timeout);
  if (is_new_incarnation) server.suspected_until = server.slow_until = {};
}

bool FailureDetector::is_disk_stalled(const pb::Heartbeat::Request& heartbeat) const {
  return Duration(heartbeat.disk_stall_ns()) >= term_.options.failure_timeout / 2;
}

void FailureDetector::record_heartbeat(RegisteredServer& server,
                                       const pb::Heartbeat::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  if (request.is_ready()) {
    const Duration stall = std::clamp<Duration>(Duration(request.disk_stall_ns()), 0s, 24h);
    const Duration gap = now - std::exchange(server.last_heartbeat_time, now);
    if (server.is_up() && kTimeoutPerObservedDelay * gap > term_.options.failure_timeout) {
      HeartbeatGap& longest = heartbeat_gaps_[server.id];
      if (gap > longest.duration) longest = {now, gap};
    }
    server.last_progress_time = std::max(server.last_progress_time, now - stall);
    if (server.health == Health::kConnecting || !is_disk_stalled(request)) {
      set_health(server, Health::kUp);
    }
  }
  if (server.activity.is_saturated() || server.activity.is_link_saturated())
    detect_slowness(server);
}

void FailureDetector::record_closed_channel(RegisteredServer& server) {
  const LocalTime deadline = term_.runtime.get_time() + kReconnectTimeout;
  server.connect_deadline = server.is_up() ? deadline : std::min(server.connect_deadline, deadline);
  if (server.is_up()) set_health(server, Health::kConnecting);
}

void FailureDetector::record_removal(RegisteredServer& server) {
  set_health(server, Health::kDown, "it was removed");
}

void FailureDetector::forget_slow_disks() {
  for (RegisteredServer& server : servers_) server.slow_until = {};
}

void FailureDetector::set_health(RegisteredServer& server, Health health, std::string reason) {
  if (server.health == health) return;
  const std::string& name = term_.state.get_server(server.id).name();
  if (health == Health::kDown) spdlog::warn("data server {} is down: {}", name, reason);
  if (server.health == Health::kDown) spdlog::info("data server {} is up again", name);
  if (server.is_up()) server.has_empty_disk = false;
  server.health = health;
  server.health_change_time = term_.runtime.get_time();
  server.down_reason = std::move(reason);
  on_change_();
}

bool FailureDetector::indicates_congestion(size_t count) const {
  return count > std::max<size_t>(1, std::ranges::count_if(servers_, &RegisteredServer::is_up) / 4);
}

Task<> FailureDetector::check_periodically() {
  for (uint64_t check_count = 1;; ++check_count) {
    const LocalTime due_time = term_.runtime.get_time() + kCheckInterval;
    co_await sleep_for(term_.runtime, kCheckInterval);
    // Heartbeats that arrived while this process was paused or busy may still be unread.
    const LocalTime now = term_.runtime.get_time();
    const Duration lateness = std::max<Duration>(now - due_time, 0s);
    for (RegisteredServer& server : servers_) {
      server.connect_deadline += lateness;
      server.last_heartbeat_time = std::min(now, server.last_heartbeat_time + lateness);
      server.last_progress_time = std::min(now, server.last_progress_time + lateness);
    }
    shorten_registration_deadlines();
    detect_failures();
    if (check_count % kChecksPerExpiryPass == 0) remove_expired_reports();
  }
}

// Running servers notice a takeover within about a second of each other.
void FailureDetector::shorten_registration_deadlines() {
  const auto is_missing = [](const RegisteredServer& server) {
    return server.health == Health::kConnecting && !server.channel;
  };
  const size_t missing_count = std::ranges::count_if(servers_, is_missing);
  const size_t up_count = std::ranges::count_if(servers_, &RegisteredServer::is_up);
  if (missing_count * kUpServersPerMissingServer > up_count) return;
  const LocalTime deadline = term_.runtime.get_time() + term_.options.failure_timeout;
  for (RegisteredServer& server : servers_) {
    if (is_missing(server)) server.connect_deadline = std::min(server.connect_deadline, deadline);
  }
}

Duration FailureDetector::get_observed_heartbeat_delay() const {
  if (heartbeat_gaps_.size() < kLateServerCount) return 0s;
  std::vector<Duration> durations;
  durations.reserve(heartbeat_gaps_.size());
  for (const auto& [server_id, gap] : heartbeat_gaps_) durations.push_back(gap.duration);
  std::ranges::sort(durations, std::greater());
  return durations[kLateServerCount - 1];
}

void FailureDetector::detect_failures() {
  const LocalTime now = term_.runtime.get_time();
  // Stalled disks do not explain a silent server, so each symptom is counted by itself.
  const auto get_timeout = [&](LocalTime RegisteredServer::* last_time) {
    const Duration timeout = term_.options.failure_timeout;
    const size_t late_count = std::ranges::count_if(servers_, [&](const RegisteredServer& server) {
      return server.is_up() && now - server.*last_time > timeout / 2;
    });
    const Duration max_timeout = timeout * kCongestionTimeoutFactor;
    if (indicates_congestion(late_count)) return max_timeout;
    return std::clamp(kTimeoutPerObservedDelay * get_observed_heartbeat_delay(), timeout,
                      max_timeout);
  };
  const Duration heartbeat_timeout = get_timeout(&RegisteredServer::last_heartbeat_time);
  const Duration progress_timeout = get_timeout(&RegisteredServer::last_progress_time);

  for (RegisteredServer& server : servers_) {
    const Duration silence = now - server.last_heartbeat_time;
    if (server.health == Health::kConnecting && now >= server.connect_deadline) {
      set_health(server, Health::kDown,
                 server.is_connected() ? "it is starting" : "it is not connected");
    } else if (server.is_up() && (silence > heartbeat_timeout ||
                                  now - server.last_progress_time > progress_timeout)) {
      const bool is_silent = silence > heartbeat_timeout / 2;
      set_health(server, Health::kDown,
                 is_silent ? "it sends no heartbeats" : "its disk operations do not complete");
    }
  }
}

void FailureDetector::detect_slowness(RegisteredServer& server) {
  const LocalTime now = term_.runtime.get_time();
  if (now < server.slow_until) return;
  std::vector<const WriteActivity*> others;
  size_t slow_count = 0;
  for (const RegisteredServer& other : servers_) {
    if (now < other.slow_until) ++slow_count;
    if (other.is_up() && &other != &server) others.push_back(&other.activity);
  }
  if (slow_count >= std::max<size_t>(1, servers_.size() / kServersPerSlowServer)) return;
  const WriteActivity& activity = server.activity;
  const bool has_slow_disk = activity.is_saturated() && activity.is_far_slower_than(others);
  if (!has_slow_disk &&
      !(activity.is_link_saturated() && activity.is_link_far_slower_than(others))) {
    return;
  }
  spdlog::warn(
      "data server {} is far slower than the others, in its {}; written files move away from it",
      term_.state.get_server(server.id).name(), has_slow_disk ? "disk" : "network link");
  server.slow_until = now + kAvoidanceDuration;
  on_change_();
}

bool FailureDetector::record_report(const Layout& layout, const pb::LayoutError::Request& request) {
  const bool is_last_resort = !request.is_suspicion() && is_last_resort_due(layout);
  return judge_report(layout, request) || is_last_resort;
}

bool FailureDetector::is_last_resort_due(const Layout& layout) {
  const LocalTime now = term_.runtime.get_time();
  ReportSeries& series =
      layout_failures_.try_emplace(layout.id, ReportSeries{.first_time = now}).first->second;
  series.last_time = now;
  const File& file = term_.state.files.at(layout.file_id);
  return layout.may_write && now - series.first_time >= kLastResortDelay &&
         file.size <= kMaxLastResortFileSize &&
         std::ranges::all_of(file.writer_ids, [&](LayoutId id) {
           return term_.state.layouts.at(id).client_id == layout.client_id;
         });
}

bool FailureDetector::judge_report(const Layout& layout, const pb::LayoutError::Request& request) {
  const LocalTime now = term_.runtime.get_time();
  if (request.is_client_isolated()) {
    if (isolation_times_.insert_or_assign(layout.client_id, now).second) {
      spdlog::warn(
          "client {} ({:?}) cannot reach most data servers; its reports move no shared file",
          layout.client_id, term_.state.clients.at(layout.client_id).identity.name());
    }
    return false;
  }
  RegisteredServer& server = servers_[request.server_id() - 1];
  report_times_[server.id] = now;
  const bool is_idle = server.activity.get_idle_duration() >= kMinIdleDuration;
  const bool is_cut_off = is_idle && report_times_.size() <= kMaxUnreachableCount;
  const bool has_failed = !request.is_suspicion() && confirm_failure(server, layout, is_idle);
  return (is_cut_off || has_failed) && server.is_up() && accept_report(layout.client_id, server);
}

bool FailureDetector::confirm_failure(const RegisteredServer& server, const Layout& layout,
                                      bool is_idle) {
  const LocalTime now = term_.runtime.get_time();
  auto& failures = failures_[{layout.file_id, server.id}];
  ReportSeries& series =
      failures.try_emplace(layout.id, ReportSeries{.first_time = now}).first->second;
  series.last_time = now;
  const bool is_congested =
      report_times_.size() > kMaxUnreachableCount && indicates_congestion(report_times_.size());
  if (is_congested && !is_idle) return false;
  if (2 * failures.size() >= term_.state.files.at(layout.file_id).writer_ids.size()) return true;
  if (now - series.first_time < kMinorityFailureDuration) return false;
  // A client whose own link is congested reports many servers, and leaving all would add to it.
  if (server.id == minority_server_id_) return true;
  if (minority_server_id_ != 0 && now - minority_time_ < kMinorityFailureDuration) return false;
  minority_server_id_ = server.id;
  minority_time_ = now;
  return true;
}

bool FailureDetector::accept_report(ClientId client_id, RegisteredServer& server) {
  auto& accepted_times = accepted_reports_[client_id];
  if (accepted_times.contains(server.id)) return true;
  if (accepted_times.size() >= kMaxUnreachableCount) return false;
  const LocalTime now = term_.runtime.get_time();
  accepted_times[server.id] = now;
  if (now < server.suspected_until) return true;
  spdlog::warn("client {} cannot reach data server {}", client_id,
               term_.state.get_server(server.id).name());
  const size_t suspected_count = std::ranges::count_if(
      servers_, [&](const RegisteredServer& other) { return now < other.suspected_until; });
  if (!indicates_congestion(suspected_count + 1)) server.suspected_until = now + kAvoidanceDuration;
  return true;
}

void FailureDetector::remove_expired_reports() {
  const LocalTime now = term_.runtime.get_time();
  const auto has_expired = [&](const auto& entry) { return now - entry.second > kReportMemory; };
  const auto is_empty = [](const auto& entry) { return entry.second.empty(); };
  std::erase_if(heartbeat_gaps_,
                [&](const auto& entry) { return now - entry.second.end_time > kReportMemory; });
  std::erase_if(report_times_, has_expired);
  std::erase_if(isolation_times_, has_expired);
  for (auto& [key, failures] : failures_) {
    std::erase_if(failures,
                  [&](const auto& entry) { return now - entry.second.last_time > kReportMemory; });
  }
  std::erase_if(failures_, is_empty);
  std::erase_if(layout_failures_,
                [&](const auto& entry) { return now - entry.second.last_time > kReportMemory; });
  for (auto& [client_id, accepted_times] : accepted_reports_) {
    std::erase_if(accepted_times,
                  [&](const auto& entry) { return now - entry.second >= kAvoidanceDuration; });
  }
  std::erase_if(accepted_reports_, is_empty);
}

}  // namespace leasefs::metadata
