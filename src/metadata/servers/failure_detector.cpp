#include "metadata/servers/failure_detector.h"

#include <absl/container/flat_hash_set.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/servers/failure_domains.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCheckInterval = 50ms;
constexpr int kChecksPerExpiryPass = 10;
// A server whose connection has closed is down unless it registers again within this time.
constexpr Duration kReconnectTimeout = 300ms;
// Heartbeats are 250 ms apart.
constexpr Duration kMissedHeartbeatSilence = 290ms;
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
constexpr Duration kHeartbeatGapMemory = 8s;
// Fewer absent servers may have failed independently, even in a small cluster.
constexpr size_t kMinOutageServerCount = 3;
// After this many repair delays without a return, the remaining servers replace an absent majority.
constexpr int kRepairDelaysPerOutage = 10;
// A client's report follows this long after the first call that failed.
constexpr Duration kReportEvidenceDuration = 5s;

OutageTracker make_outage_tracker(const MetadataServerOptions& options, Duration majority_timeout) {
  return OutageTracker({.min_return_interval = options.failure_timeout,
                        .max_return_interval = options.repair_delay,
                        .majority = majority_timeout});
}

bool is_majority(size_t absent_count, size_t present_count) {
  return absent_count >= kMinOutageServerCount && absent_count > present_count;
}

}  // namespace

FailureDetector::FailureDetector(Term& term, std::deque<RegisteredServer>& servers,
                                 std::function<void()> on_change)
    : term_(term),
      servers_(servers),
      on_change_(std::move(on_change)),
      cluster_outage_(
          make_outage_tracker(term.options, kRepairDelaysPerOutage * term.options.repair_delay)),
      unreachability_judge_(term, servers) {
  scope_.spawn(check_periodically());
}

Duration FailureDetector::get_registration_timeout() const {
  return std::max(kMinRegistrationTimeout, 2 * term_.options.failure_timeout);
}

bool FailureDetector::are_many_servers_returning() const {
  return cluster_outage_.is_returning() &&
         indicates_congestion(servers_, std::bind_front(&FailureDetector::is_absent, this));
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
      record_heartbeat_gap(server, gap);
    }
    server.last_progress_time = std::max(server.last_progress_time, now - stall);
    if (server.health == Health::kConnecting || !is_disk_stalled(request)) {
      set_health(server, Health::kUp);
    }
  }
}

void FailureDetector::record_closed_channel(RegisteredServer& server) {
  const LocalTime deadline = term_.runtime.get_time() + kReconnectTimeout;
  server.connect_deadline = server.is_up() ? deadline : std::min(server.connect_deadline, deadline);
  if (server.is_up()) set_health(server, Health::kConnecting);
}

void FailureDetector::record_removal(RegisteredServer& server) {
  set_health(server, Health::kDown, "it was removed");
}

void FailureDetector::mark_slow(ServerId server_id, double share) {
  RegisteredServer& server = servers_[server_id - 1];
  server.slow_until = term_.runtime.get_time() + kAvoidanceDuration;
  server.slow_share = share;
}

void FailureDetector::forget_slow_servers() {
  for (RegisteredServer& server : servers_) server.slow_until = {};
}

void FailureDetector::set_health(RegisteredServer& server, Health health, std::string reason) {
  if (server.health == health) return;
  const std::string& name = term_.state.get_server(server.id).name();
  if (health == Health::kDown) spdlog::warn("data server {} is down: {}", name, reason);
  if (server.health == Health::kDown) spdlog::info("data server {} is up again", name);
  if (server.is_up()) server.has_empty_disk = false;
  server.is_rejoining = health == Health::kUp && server.domain_index < domain_outages_.size() &&
                        domain_outages_[server.domain_index].is_in_outage();
  server.health = health;
  server.health_change_time = server.repair_delay_start_time = term_.runtime.get_time();
  server.down_reason = std::move(reason);
  on_change_();
}

bool FailureDetector::is_absent(const RegisteredServer& server) const {
  const bool is_joining = server.health == Health::kConnecting && server.has_empty_disk;
  return (!server.is_up() || is_heartbeat_late(server)) && !is_joining &&
         !term_.state.get_server(server.id).is_draining();
}

bool FailureDetector::is_heartbeat_late(const RegisteredServer& server) const {
  return server.is_up() &&
         term_.runtime.get_time() - server.last_heartbeat_time > term_.options.failure_timeout / 2;
}

Task<> FailureDetector::check_periodically() {
  co_await sleep_for(term_.runtime, 0s);  // The owner fills servers_ after this constructor.
  track_outages();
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
    track_outages();
    shorten_registration_deadlines();
    detect_failures();
    if (check_count % kChecksPerExpiryPass == 0) {
      remove_expired_gaps();
      unreachability_judge_.remove_expired_reports();
    }
  }
}

void FailureDetector::track_outages() {
  struct Counts {
    size_t absent = 0;
    size_t present = 0;
  };
  const LocalTime now = term_.runtime.get_time();
  Counts total;
  std::vector<Counts> domains(domain_outages_.size());
  for (const RegisteredServer& server : servers_) {
    if (server.domain_index >= domains.size()) domains.resize(server.domain_index + 1);
    if (term_.state.get_server(server.id).is_draining()) continue;
    const auto count = is_absent(server) ? &Counts::absent : &Counts::present;
    ++(total.*count);
    ++(domains[server.domain_index].*count);
  }
  domain_outages_.resize(domains.size(), make_outage_tracker(term_.options, Duration::max()));
  for (size_t index = 0; index < domains.size(); ++index) {
    const auto [absent_count, present_count] = domains[index];
    domain_outages_[index].update_counts(now, absent_count,
                                         is_majority(absent_count, present_count));
  }
  const bool was_in_outage = is_in_outage();
  const size_t failure_count =
      count_independent_failures(servers_, std::bind_front(&FailureDetector::is_absent, this));
  cluster_outage_.update_counts(now, total.absent, is_majority(failure_count, total.present));
  are_all_absent_ = total.absent > 0 && total.present == 0;

  bool has_changed = was_in_outage && !is_in_outage();
  for (RegisteredServer& server : servers_) {
    if (!domain_outages_[server.domain_index].is_returning()) {
      has_changed |= std::exchange(server.is_rejoining, false);
    }
    if (!is_absent(server)) continue;
    server.ignores_reports_until = now + kReportEvidenceDuration;
    if (is_in_outage()) server.repair_delay_start_time = now;
  }
  if (has_changed) on_change_();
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

void FailureDetector::record_heartbeat_gap(RegisteredServer& server, Duration gap) {
  const LocalTime now = term_.runtime.get_time();
  HeartbeatGaps& gaps = heartbeat_gaps_[server.id];
  if (gap > gaps.longest_duration || now - gaps.longest_end_time > kHeartbeatGapMemory) {
    gaps.longest_end_time = now;
    gaps.longest_duration = gap;
  }
  gaps.last_end_time = now;
}

void FailureDetector::remove_expired_gaps() {
  const LocalTime min_time = term_.runtime.get_time() - kHeartbeatGapMemory;
  std::erase_if(heartbeat_gaps_,
                [&](const auto& entry) { return entry.second.last_end_time < min_time; });
}

Duration FailureDetector::get_observed_heartbeat_delay() const {
  if (heartbeat_gaps_.size() < kLateServerCount) return 0s;
  std::vector<Duration> durations;
  durations.reserve(heartbeat_gaps_.size());
  for (const auto& [server_id, gaps] : heartbeat_gaps_) durations.push_back(gaps.longest_duration);
  std::ranges::sort(durations, std::greater());
  return durations[kLateServerCount - 1];
}

void FailureDetector::detect_failures() {
  const LocalTime now = term_.runtime.get_time();
  // Stalled disks do not explain a silent server, so each symptom is counted by itself.
  const auto get_timeout = [&](LocalTime RegisteredServer::* last_time) {
    const Duration timeout = term_.options.failure_timeout;
    const auto is_late = [&](const RegisteredServer& server) {
      return server.is_up() && now - server.*last_time > timeout / 2;
    };
    const Duration max_timeout = timeout * kCongestionTimeoutFactor;
    if (indicates_congestion(servers_, is_late)) return max_timeout;
    return std::clamp(kTimeoutPerObservedDelay * get_observed_heartbeat_delay(), timeout,
                      max_timeout);
  };
  const Duration heartbeat_timeout = get_timeout(&RegisteredServer::last_heartbeat_time);
  const Duration progress_timeout = get_timeout(&RegisteredServer::last_progress_time);

  std::map<ServerId, const char*> reasons;
  for (const RegisteredServer& server : servers_) {
    const Duration silence = now - server.last_heartbeat_time;
    if (server.health == Health::kConnecting && now >= server.connect_deadline) {
      reasons[server.id] = server.is_connected() ? "it is starting" : "it is not connected";
    } else if (server.is_up() && (silence > heartbeat_timeout ||
                                  now - server.last_progress_time > progress_timeout)) {
      const bool is_silent = silence > heartbeat_timeout / 2;
      reasons[server.id] =
          is_silent ? "it sends no heartbeats" : "its disk operations do not complete";
    }
  }
  if (!reasons.empty() && are_more_servers_failing(reasons) &&
      now < last_verdict_time_ + term_.options.failure_timeout) {
    return;
  }
  last_verdict_time_ = now;
  for (const auto& [id, reason] : reasons) set_health(servers_[id - 1], Health::kDown, reason);
}

bool FailureDetector::are_more_servers_failing(
    const std::map<ServerId, const char*>& failures) const {
  const LocalTime now = term_.runtime.get_time();
  absl::flat_hash_set<uint32_t> domain_indexes;
  for (const auto& [id, reason] : failures) domain_indexes.insert(servers_[id - 1].domain_index);
  return std::ranges::any_of(servers_, [&](const RegisteredServer& server) {
    if (failures.contains(server.id)) return false;
    if (server.health == Health::kConnecting) return !server.is_connected();
    return server.is_up() && domain_indexes.contains(server.domain_index) &&
           now - server.last_heartbeat_time > kMissedHeartbeatSilence;
  });
}

}  // namespace leasefs::metadata
