#include "client/links/link_monitor.h"

#include <absl/cleanup/cleanup.h>

#include <ranges>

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
// After an interruption, TCP's retransmission backoff keeps a connection silent for up to as long
// again. A silence of this duration is not left to it.
constexpr Duration kLongSilence = 3s;
constexpr int kMissedPingCountForMassProbe = 2;
constexpr Duration kMinMassProbeInterval = 2s;
constexpr size_t kClusterSampleSize = 16;
constexpr size_t kDomainSampleSize = 5;
constexpr Duration kSampleLifetime = 1s;
// TCP's retransmission backoff can stop every connection of a congested client for seconds.
constexpr Duration kCongestionMemory = 10s;
// A throttled client uses one link at a time, with long pauses.
constexpr Duration kComparisonMemory = 5min;
// As many as the metadata server lets one client's files leave.
constexpr size_t kMaxSlowDomainCount = 2;

}  // namespace

void LinkMonitor::start_monitoring() {
  if (monitor_scope_.get_task_count() == 0) monitor_scope_.spawn(monitor_links());
}

void LinkMonitor::handle_reset() {
  if (runtime_.get_time() < next_mass_ping_time_) return;
  next_mass_ping_time_ = runtime_.get_time() + kMinMassProbeInterval;
  for (auto& [server_id, link] : links_) {
    if (link.get_silence_start()) link.ping_write_channel();
  }
}

std::set<ServerId> LinkMonitor::claim_suspicions(FileId file_id) {
  return reported_file_ids_.insert(file_id).second ? suspected_server_ids_ : std::set<ServerId>();
}

bool LinkMonitor::is_congested() const {
  const LocalTime min_time = runtime_.get_time() - kCongestionMemory;
  return std::ranges::any_of(
      links_, [&](const auto& entry) { return entry.second.get_congestion_time() > min_time; });
}

bool LinkMonitor::is_slow_at_server(const DataServerLink& link) const {
  if (link.get_congestion_time() <= runtime_.get_time() - kCongestionMemory) return false;
  const LocalTime min_time = runtime_.get_time() - kComparisonMemory;
  std::set<uint32_t> slow_indexes;
  std::set<uint32_t> used_indexes;
  for (const auto& [server_id, link] : links_) {
    const bool is_slow = link.get_congestion_time() > min_time;
    if (is_slow) slow_indexes.insert(link.get_domain_index());
    if (is_slow || link.get_acknowledgement_time() > min_time) {
      used_indexes.insert(link.get_domain_index());
    }
  }
  const size_t count = slow_indexes.size();
  // A single slow domain needs only one other for comparison.
  const bool is_exception = count == 1 ? used_indexes.size() > 1 : 2 * count < used_indexes.size();
  return count <= kMaxSlowDomainCount && is_exception;
}

// The interval is random, so that among many clients some notice a silent server at once.
Duration LinkMonitor::draw_check_interval() {
  const Duration excess = cluster_client_count_ * kCheckIntervalPerClient - kMinCheckInterval;
  if (excess <= 0s) return kMinCheckInterval;
  return kMinCheckInterval + Duration(runtime_.generate_random() % (2 * excess.count()));
}

Task<> LinkMonitor::monitor_links() {
  for (bool is_busy = true; is_busy;) {
    for (Duration delay = draw_check_interval(); delay > 0s; delay -= kLongSilence) {
      co_await sleep_for(runtime_, std::min(delay, kLongSilence));
      if (are_all_links_silent()) break;
    }
    is_busy = false;
    for (auto& [server_id, link] : links_) {
      link.abandon_expired_writes();
      is_busy |= link.get_silence_start().has_value();
    }
    if (const std::vector<ServerId> ids = list_silent_links(); !ids.empty()) {
      probe_scope_.spawn(probe_silent_link(ids.front(), links_.at(ids.front())));
    }
  }
}

std::vector<ServerId> LinkMonitor::list_silent_links() const {
  std::vector<std::pair<LocalTime, ServerId>> entries;
  for (const auto& [server_id, link] : links_) {
    const std::optional<LocalTime> silence_start = link.get_silence_start();
    if (silence_start && runtime_.get_time() - *silence_start >= kMinSilence &&
        !probed_server_ids_.contains(server_id)) {
      entries.emplace_back(*silence_start, server_id);
    }
  }
  std::ranges::sort(entries);
  const auto server_ids = std::views::values(entries);
  return {server_ids.begin(), server_ids.end()};
}

bool LinkMonitor::are_all_links_silent() const {
  const LocalTime max_time = runtime_.get_time() - kLongSilence / 2;
  return std::ranges::all_of(links_, [&](const auto& entry) {
    return entry.second.get_silence_start().value_or(max_time) <= max_time;
  });
}

void LinkMonitor::probe_silent_links() {
  if (runtime_.get_time() < next_mass_probe_time_) return;
  next_mass_probe_time_ = runtime_.get_time() + kMinMassProbeInterval;
  for (const ServerId server_id : list_silent_links()) {
    probe_scope_.spawn(probe_silent_link(server_id, links_.at(server_id)));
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
  const LocalTime stuck_time = std::max(silence_start.value_or(ping_time) + kLongSilence,
                                        ping_time + DataServerLink::kPingTimeout);
  for (int missed_count = 0; missed_count < kMissedPingCountForFailure;) {
    co_await sleep_for(runtime_, std::max<Duration>(ping_time - runtime_.get_time(), 0s));
    if (link.get_silence_start() != silence_start) co_return;
    ping_time = runtime_.get_time() + DataServerLink::kPingTimeout;
    const bool is_alive = co_await link.ping_server();
    if (link.get_silence_start() != silence_start) co_return;
    if (is_alive && !is_congested() && runtime_.get_time() >= stuck_time) {
      link.replace_stuck_write_channel();
      co_return probe_silent_links();
    }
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
      if (missed_count == kMissedPingCountForMassProbe && link.is_up()) probe_silent_links();
    }
  }
  link.mark_unreachable("neither WRITE nor PING");
}

Task<bool> LinkMonitor::detect_isolation() {
  const Sample& sample = refresh_sample(std::nullopt, kClusterSampleSize);
  while (2 * sample.reply_count < sample.size) {
    if (sample.pending_count == 0) co_return true;
    co_await sample_changed_.wait();
  }
  co_return false;
}

Task<LinkMonitor::FailureScope> LinkMonitor::find_failure_scope(ServerId server_id) {
  const Sample& domain = refresh_sample(links_.at(server_id).get_domain_index(), kDomainSampleSize);
  if (co_await detect_isolation()) co_return FailureScope::kCluster;
  while (domain.reply_count == 0 && domain.pending_count > 0) co_await sample_changed_.wait();
  co_return domain.reply_count == 0 && domain.size > 0 ? FailureScope::kDomain
                                                       : FailureScope::kServer;
}

// The sample is deterministic. An isolated machine has many clients, and with random samples one of
// them would find a reachable majority by chance.
const LinkMonitor::Sample& LinkMonitor::refresh_sample(std::optional<uint32_t> domain_index,
                                                       size_t max_size) {
  Sample& sample = samples_[domain_index];
  if (sample.pending_count > 0 || runtime_.get_time() < sample.expiry) return sample;
  std::vector<DataServerLink*> links;
  for (auto& [server_id, link] : links_) {
    if (link.is_up() && (!domain_index || link.get_domain_index() == *domain_index)) {
      links.push_back(&link);
    }
  }
  if (domain_index && links.size() == 1) links.clear();  // One server is no evidence of more.
  // Each domain gets its share, however the servers are numbered.
  std::ranges::sort(links, {}, [](const DataServerLink* link) {
    return std::pair(link->get_domain_index(), std::string_view(link->get_name()));
  });
  const size_t size = std::min(links.size(), max_size);
  sample = {.size = size, .pending_count = size};
  for (size_t index = 0; index < size; ++index) {
    sample_scope_.spawn(sample_server(*links[index * links.size() / size], sample));
  }
  return sample;
}

Task<> LinkMonitor::sample_server(DataServerLink& link, Sample& sample) {
  if (co_await link.ping_server()) ++sample.reply_count;
  --sample.pending_count;
  sample.expiry = runtime_.get_time() + kSampleLifetime;
  sample_changed_.notify_all();
}

}  // namespace leasefs::client
