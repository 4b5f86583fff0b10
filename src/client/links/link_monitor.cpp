#include "client/links/link_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <vector>

#include "client/links/data_server_link.h"

namespace leasefs::client {
namespace {

constexpr Duration kMinCheckInterval = 250ms;
constexpr Duration kCheckIntervalPerClient = 2ms;
constexpr Duration kMinSilence = 500ms;
constexpr Duration kWriteChannelPingTimeout = 400ms;
constexpr int kMissedPingCountForFailure = 4;
constexpr size_t kMaxReportedSuspicionCount = 2;
// A timer that fires later than this shows that the process was not running, so a reply may have
// arrived and be unread.
constexpr Duration kMaxTimerLateness = 250ms;
constexpr size_t kMaxSampleSize = 16;
constexpr Duration kSampleLifetime = 1s;
// TCP's retransmission backoff can stop every connection of a congested client for seconds.
constexpr Duration kCongestionMemory = 10s;
// A throttled client uses one link at a time, with long pauses.
constexpr Duration kComparisonMemory = 5min;

}  // namespace

void LinkMonitor::start_monitoring() {
  if (monitor_scope_.get_task_count() == 0) monitor_scope_.spawn(monitor_links());
}

std::set<ServerId> LinkMonitor::claim_suspicions(FileId file_id) {
  return reported_file_ids_.insert(file_id).second ? suspected_server_ids_ : std::set<ServerId>();
}

bool LinkMonitor::is_congested() const {
  const LocalTime min_time = runtime_.get_time() - kCongestionMemory;
  return std::ranges::any_of(
      links_, [&](const auto& entry) { return entry.second.get_congestion_time() > min_time; });
}

bool LinkMonitor::is_only_congested_link(const DataServerLink& link) const {
  const LocalTime now = runtime_.get_time();
  if (link.get_congestion_time() <= now - kCongestionMemory) return false;
  bool has_fast_link = false;
  for (const auto& [server_id, other] : links_) {
    if (&other == &link) continue;
    if (other.get_congestion_time() > now - kComparisonMemory) return false;
    has_fast_link |= other.get_acknowledgement_time() > now - kComparisonMemory;
  }
  return has_fast_link;
}

// The interval is random, so that among many clients some notice a silent server at once.
Duration LinkMonitor::draw_check_interval() {
  const Duration excess = cluster_client_count_ * kCheckIntervalPerClient - kMinCheckInterval;
  if (excess <= 0s) return kMinCheckInterval;
  return kMinCheckInterval + Duration(runtime_.generate_random() % (2 * excess.count()));
}

Task<> LinkMonitor::monitor_links() {
  for (bool is_busy = true; is_busy;) {
    co_await sleep_for(runtime_, draw_check_interval());
    is_busy = false;
    LocalTime earliest_start = runtime_.get_time() - kMinSilence;
    std::optional<ServerId> silent_server_id;
    for (auto& [server_id, link] : links_) {
      link.abandon_expired_writes();
      const std::optional<LocalTime> silence_start = link.get_silence_start();
      is_busy |= silence_start.has_value();
      if (silence_start && *silence_start <= earliest_start &&
          !probed_server_ids_.contains(server_id)) {
        earliest_start = *silence_start;
        silent_server_id = server_id;
      }
    }
    if (silent_server_id) {
      probe_scope_.spawn(probe_silent_link(*silent_server_id, links_.at(*silent_server_id)));
    }
  }
}

Task<> LinkMonitor::probe_silent_link(ServerId server_id, DataServerLink& link) {
  probed_server_ids_.insert(server_id);
  const absl::Cleanup on_exit = [&] {
    probed_server_ids_.erase(server_id);
    suspected_server_ids_.erase(server_id);
  };
  const std::optional<LocalTime> silence_start = link.get_silence_start();
  // A server that has rebooted answers on a new channel, and resets this one only if it is used.
  link.ping_write_channel();
  LocalTime ping_time = runtime_.get_time() + kWriteChannelPingTimeout;
  for (int missed_count = 0; missed_count < kMissedPingCountForFailure;) {
    co_await sleep_for(runtime_, std::max<Duration>(ping_time - runtime_.get_time(), 0s));
    if (link.get_silence_start() != silence_start) co_return;
    ping_time = runtime_.get_time() + DataServerLink::kPingTimeout;
    const bool is_alive = co_await link.ping_server();
    if (link.get_silence_start() != silence_start) co_return;
    if (is_alive || is_congested()) {
      missed_count = 0;
      suspected_server_ids_.erase(server_id);
    } else if (runtime_.get_time() < ping_time + kMaxTimerLateness) {
      suspected_server_ids_.insert(server_id);
      if (++missed_count < kMissedPingCountForFailure &&
          suspected_server_ids_.size() <= kMaxReportedSuspicionCount) {
        reported_file_ids_.clear();
        suspicion_raised_.notify_all();
      }
    }
  }
  link.mark_unreachable();
}

Task<bool> LinkMonitor::detect_isolation() {
  if (sample_scope_.get_task_count() == 0 && runtime_.get_time() >= next_sample_time_) {
    start_sample();
  }
  while (2 * sample_reply_count_ < sample_size_) {
    if (sample_scope_.get_task_count() == 0) co_return true;
    co_await sample_changed_.wait();
  }
  co_return false;
}

// The sample is deterministic. An isolated machine has many clients, and with random samples one of
// them would find a reachable majority by chance.
void LinkMonitor::start_sample() {
  std::vector<DataServerLink*> up_links;
  for (auto& [server_id, link] : links_) {
    if (link.is_up()) up_links.push_back(&link);
  }
  sample_size_ = std::min(up_links.size(), kMaxSampleSize);
  sample_reply_count_ = 0;
  for (size_t index = 0; index < sample_size_; ++index) {
    sample_scope_.spawn(sample_server(*up_links[index * up_links.size() / sample_size_]));
  }
}

Task<> LinkMonitor::sample_server(DataServerLink& link) {
  if (co_await link.ping_server()) ++sample_reply_count_;
  next_sample_time_ = runtime_.get_time() + kSampleLifetime;
  sample_changed_.notify_all();
}

}  // namespace leasefs::client
