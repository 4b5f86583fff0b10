#include "metadata/placement/slow_server_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

#include "metadata/servers/failure_domains.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kSlownessCheckInterval = 250ms;
// The cost of a move besides its copy: its notices, repeated WRITEs and CONFIRMs, and a margin for
// the errors of the estimates.
constexpr double kEpochCostSeconds = 1.5;
// A lag can also be garbage that only the other replicas have, but then no queue lasts this long.
constexpr double kMinTailSeconds = 1;
// A server with less than this share of the reference rate, and no queue, counts as idle.
constexpr double kMaxIdleShare = 0.25;
// The servers that take over receive at least this much more, so a smaller deficit gains nothing.
constexpr double kMinTargetLoadIncrease = 0.1;
// Twice the interval of the heartbeats, whose phases differ between the replicas of a stripe.
constexpr double kMinLagSeconds = 0.5;
// The lost time that a server regains in each second in which it keeps up.
constexpr double kRecoveryRate = 0.5;
// A server with less than this share of the reference rate keeps no replica.
constexpr double kMinRelativeRate = 0.25;
// It keeps this share of the replicas that its rate supports, so that it regains the lost time.
constexpr double kKeptShare = 0.8;
// A move must gain kNoiseFactor times what the server at this rank has lost, since a congested
// network delays a few random servers by seconds.
constexpr size_t kMinNoiseRank = 3;
constexpr size_t kServersPerNoiseRank = 16;
constexpr double kNoiseFactor = 2;
// A server that has finished no transfer for this long may be unreachable, and its failure domain
// with it. The clients' reports, which tell the two apart, get kReportDelaySeconds to arrive.
constexpr double kMinSilenceSeconds = 1;
constexpr double kReportDelaySeconds = 5;
// A longer interval between two heartbeats is a failure, or a stall of this process.
constexpr double kMaxSampleSeconds = 3;
// After an outage, connections recover at different times, for up to its length and this limit.
constexpr Duration kMaxOutageRecoveryDuration = 10s;
// Bounds the time of one check. The slowest servers are measured first.
constexpr size_t kMaxLagStepCount = 200'000;

double compute_share(double relative_rate) {
  return relative_rate < kMinRelativeRate ? 0 : std::min(relative_rate, 1.0);
}

}  // namespace

SlowServerDetector::SlowServerDetector(Term& term, DataServers& servers, Callback on_move)
    : term_(term), servers_(servers), on_move_(std::move(on_move)) {
  scope_.spawn(check_periodically());
}

Task<> SlowServerDetector::check_periodically() {
  Duration recovery_duration{};
  while (true) {
    co_await sleep_for(term_.runtime, kSlownessCheckInterval);
    if (servers_.is_in_outage()) {
      recovery_duration =
          std::min(recovery_duration + kSlownessCheckInterval, kMaxOutageRecoveryDuration);
      accounts_.clear();
    } else if (recovery_duration > 0s) {
      recovery_duration -= kSlownessCheckInterval;
    } else if (const double rate = compute_reference_rate(); rate > 0) {
      relieve_servers(update_accounts(rate), rate);
    }
  }
}

double SlowServerDetector::compute_reference_rate() const {
  std::vector<double> rates;
  for (const RegisteredServer& server : servers_.get_servers()) {
    const double rate = server.activity.get_capacity();
    if (server.is_up() && rate > 0) rates.push_back(rate);
  }
  if (rates.empty()) return 0;
  const auto median = rates.begin() + std::ssize(rates) / 2;
  std::ranges::nth_element(rates, median);
  return *median;
}

bool SlowServerDetector::are_most_servers_idle(double reference_rate) const {
  const size_t idle_count =
      std::ranges::count_if(servers_.get_servers(), [&](const RegisteredServer& server) {
        return server.is_up() && !server.activity.has_queue() &&
               server.activity.get_rate() < kMaxIdleShare * reference_rate;
      });
  return 2 * idle_count > servers_.count_servers(Health::kUp);
}

std::vector<SlowServerDetector::Suspect> SlowServerDetector::update_accounts(
    double reference_rate) {
  std::vector<const RegisteredServer*> servers;
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (server.is_up()) {
      servers.push_back(&server);
    } else {
      accounts_.erase(server.id);
    }
  }
  std::ranges::sort(servers, {}, [](const RegisteredServer* server) {
    return std::pair(server->activity.get_rate(), server->id);
  });
  std::vector<Suspect> suspects;
  size_t step_count = 0;
  const bool is_cluster_idle = are_most_servers_idle(reference_rate);
  for (const RegisteredServer* server : servers) {
    const WriteActivity& activity = server->activity;
    const WriteActivity::Progress progress = activity.get_progress();
    auto& [previous, episode, tail_seconds] =
        accounts_.try_emplace(server->id, progress).first->second;
    const double seconds = progress.seconds - previous.seconds;
    const double byte_count = progress.byte_count - previous.byte_count;
    previous = progress;
    if (seconds == 0 || seconds > kMaxSampleSeconds) continue;

    ServerLag lag;
    if (activity.has_queue() && step_count < kMaxLagStepCount &&
        activity.get_rate() * (1 + kMinTargetLoadIncrease) < reference_rate) {
      lag = measure_server_lag(term_, server->id, servers.size());
      step_count += lag.step_count;
    }
    if (lag.lag_bytes > 0) {
      // A server with fewer replicas than the others needs a lower rate to keep up with them.
      const double share = std::min(1.0, lag.replica_count / lag.mean_replica_count);
      const double target_load = 1 + std::max(kMinTargetLoadIncrease, 1 / lag.mean_replica_count);
      episode.required_share = share / target_load;
    }
    // The sizes of the replicas include bytes that still wait for the disk.
    const bool is_lagging =
        episode.required_share > 0 &&
        lag.lag_bytes + server->report.backlog_bytes() > kMinLagSeconds * activity.get_rate();
    if (is_lagging) {
      episode.lost_seconds += seconds - byte_count / (episode.required_share * reference_rate);
      episode.byte_count += byte_count;
      episode.gap_seconds = byte_count > 0 ? 0 : episode.gap_seconds + seconds;
      const double in_flight_bytes =
          server->report.flow().granted_bytes() + server->report.copy_backlog_bytes();
      episode.error_seconds = std::max(
          episode.error_seconds, std::min(episode.gap_seconds, in_flight_bytes / reference_rate));
      episode.reference_byte_count += seconds * reference_rate;
    } else {
      episode.lost_seconds -= seconds * kRecoveryRate;
    }
    const bool is_awaited = is_lagging && lag.lag_bytes > 0;
    // A silent server is left to the account and to the reports.
    const bool is_tail = is_awaited && is_cluster_idle && episode.gap_seconds < kMinSilenceSeconds;
    tail_seconds = is_tail ? tail_seconds + seconds : 0;
    if (episode.lost_seconds <= 0) episode = {};
    if (is_awaited && (episode.lost_seconds > 0 || tail_seconds >= kMinTailSeconds)) {
      suspects.push_back({server, std::move(lag), episode, tail_seconds >= kMinTailSeconds});
    }
  }
  return suspects;
}

void SlowServerDetector::relieve_servers(std::vector<Suspect> suspects, double reference_rate) {
  std::map<uint32_t, std::vector<Suspect>> suspects_by_domain;
  for (Suspect& suspect : suspects) {
    suspects_by_domain[suspect.server->domain_index].push_back(std::move(suspect));
  }
  StripeSet moved_stripes;
  for (auto& entry : suspects_by_domain) {
    const std::span<Suspect> members = entry.second;
    const size_t up_count =
        std::ranges::count_if(servers_.get_servers(), [&](const RegisteredServer& server) {
          return server.is_up() && server.domain_index == entry.first;
        });
    const size_t group_size = 2 * members.size() > up_count ? members.size() : 1;
    for (size_t index = 0; index < members.size(); index += group_size) {
      if (group_size == 1 && relieve_tail(members[index], reference_rate, moved_stripes)) continue;
      Episode& episode = members[index].episode;
      if (group_size < up_count && group_size == 1 && episode.gap_seconds >= kMinSilenceSeconds) {
        episode.error_seconds += kReportDelaySeconds;
      }
      judge_group(members.subspan(index, group_size), reference_rate, moved_stripes);
    }
  }
}

double SlowServerDetector::estimate_noise_seconds(uint32_t domain_index) const {
  std::vector<double> lost_seconds;
  for (const auto& [server_id, account] : accounts_) {
    if (servers_.get_server(server_id).domain_index == domain_index) continue;
    lost_seconds.push_back(account.episode.lost_seconds);
  }
  const size_t rank = std::max(kMinNoiseRank, lost_seconds.size() / kServersPerNoiseRank);
  if (rank >= lost_seconds.size()) return 0;
  std::ranges::nth_element(lost_seconds, lost_seconds.begin() + static_cast<ptrdiff_t>(rank),
                           std::greater());
  return kNoiseFactor * lost_seconds[rank];
}

bool SlowServerDetector::suggests_congestion(std::span<const Suspect> group) const {
  const LocalTime now = term_.runtime.get_time();
  return indicates_congestion(servers_.get_servers(), [&](const RegisteredServer& server) {
    return now < server.slow_until || std::ranges::count(group, &server, &Suspect::server) > 0;
  });
}

bool SlowServerDetector::relieve_tail(const Suspect& suspect, double reference_rate,
                                      StripeSet& moved_stripes) {
  if (!suspect.is_tail) return false;
  std::vector<std::pair<FileId, ReplicaLag>> replicas;
  double lag_bytes = 0;
  for (const FileLag& file : suspect.lag.files) {
    for (const ReplicaLag& replica : file.replicas) {
      if (replica.is_required || moved_stripes.contains({file.file_id, replica.stripe})) continue;
      replicas.emplace_back(file.file_id, replica);
      lag_bytes += replica.lag_bytes;
    }
  }
  // The server needs this long even if it recovers now.
  const double lag_seconds = lag_bytes / reference_rate;
  if (lag_seconds <= kEpochCostSeconds + suspect.lag.move_bytes / reference_rate ||
      suggests_congestion({&suspect, 1})) {
    return false;
  }
  std::ranges::sort(replicas, std::greater(),
                    [](const auto& entry) { return entry.second.lag_bytes; });
  const double relative_rate = suspect.server->activity.get_rate() / reference_rate;
  size_t moved_count = 0;
  for (const auto& [file_id, replica] : replicas) {
    if (lag_bytes <= relative_rate * suspect.lag.move_bytes) break;
    lag_bytes -= replica.lag_bytes;
    moved_stripes.emplace(file_id, replica.stripe);
    on_move_(file_id, replica.stripe, suspect.server->id);
    ++moved_count;
  }
  record_verdict(suspect, relative_rate, lag_seconds, moved_count);
  return moved_count > 0;
}

void SlowServerDetector::judge_group(std::span<Suspect> group, double reference_rate,
                                     StripeSet& moved_stripes) {
  double gain_seconds = 0;
  double byte_count = 0;
  double reference_byte_count = 0;
  for (const auto& [server, lag, episode, is_tail] : group) {
    // The errors of the members are independent, so their mean shrinks with the root of the count.
    gain_seconds += episode.lost_seconds - episode.error_seconds / std::sqrt(group.size()) -
                    kEpochCostSeconds - lag.move_bytes / reference_rate;
    byte_count += episode.byte_count;
    reference_byte_count += episode.reference_byte_count;
  }
  const RegisteredServer* first = group.front().server;
  if (gain_seconds <= 0 ||
      gain_seconds <= estimate_noise_seconds(first->domain_index) * group.size() ||
      suggests_congestion(group)) {
    return;
  }
  const double relative_rate = byte_count / reference_byte_count;
  for (Suspect& suspect : group)
    relieve_server(suspect, relative_rate, reference_rate, moved_stripes);
  if (group.size() == 1) return;
  // Behind a slow link, a server may not know of the WRITEs that are on their way to it.
  for (const RegisteredServer& server : servers_.get_servers()) {
    if (server.domain_index != first->domain_index || !server.is_up() ||
        term_.runtime.get_time() < server.slow_until ||
        std::ranges::count(group, &server, &Suspect::server) > 0 ||
        2 * server.activity.get_rate() > (1 + relative_rate) * reference_rate) {
      continue;
    }
    Suspect suspect{
        .server = &server,
        .lag = measure_server_lag(term_, server.id, servers_.count_servers(Health::kUp))};
    if (suspect.lag.lag_bytes > 0 || relative_rate < kMinRelativeRate)
      relieve_server(suspect, relative_rate, reference_rate, moved_stripes);
  }
}

void SlowServerDetector::relieve_server(Suspect& suspect, double relative_rate,
                                        double reference_rate, StripeSet& moved_stripes) {
  const ServerId server_id = suspect.server->id;
  if (Account* account = find_value(accounts_, server_id)) account->episode = {};
  const double share = compute_share(relative_rate);
  const double max_small_bytes = kEpochCostSeconds * reference_rate;
  size_t moved_count = 0;
  // Each file gives up its part, since files may be written one after the other. The remainder
  // carries over to the next file. The initial value rounds in favour of staying.
  double allowed_count = share / 2;
  for (FileLag& file : suspect.lag.files) {
    // A large file without a lag is probably finished. If files are large, the next one starts
    // late, when the server may have recovered, and a verdict of its own costs it little.
    if (file.lag_bytes == 0 &&
        std::max<double>(file.max_copy_bytes, suspect.lag.move_bytes) > max_small_bytes)
      continue;
    allowed_count += kKeptShare * share * file.mean_replica_count;
    const auto kept_count = std::min(file.replicas.size(), static_cast<size_t>(allowed_count));
    allowed_count -= std::floor(allowed_count);
    const size_t excess_count = file.replicas.size() - kept_count;
    // A replica that has to wait for the copy of another one would cost an epoch of its own.
    std::erase_if(file.replicas, [&](const ReplicaLag& replica) {
      return replica.is_required || moved_stripes.contains({file.file_id, replica.stripe});
    });
    std::ranges::sort(file.replicas, {}, [](const ReplicaLag& replica) {
      return std::tuple(replica.lag_bytes == 0, replica.copy_bytes, replica.stripe);
    });
    for (size_t index = 0; const ReplicaLag& replica : file.replicas) {
      if (index++ >= excess_count && (replica.lag_bytes == 0 || replica.copy_bytes > 0)) continue;
      ++moved_count;
      moved_stripes.emplace(file.file_id, replica.stripe);
      on_move_(file.file_id, replica.stripe, server_id);
    }
  }
  record_verdict(suspect, relative_rate, suspect.episode.lost_seconds, moved_count);
}

void SlowServerDetector::record_verdict(const Suspect& suspect, double relative_rate,
                                        double lost_seconds, size_t moved_count) {
  if (moved_count == 0) return;
  const ServerId server_id = suspect.server->id;
  if (Account* account = find_value(accounts_, server_id)) {
    account->episode = {};
    account->tail_seconds = 0;
  }
  spdlog::warn(
      "data server {} is slower than the others: it has written at {:.0f}% of their rate and lost "
      "{:.1f} s, so {} of its {} written replicas move",
      term_.state.get_server(server_id).name(), 100 * relative_rate, lost_seconds, moved_count,
      suspect.lag.total_replica_count);
  servers_.get_failure_detector().mark_slow(server_id, compute_share(relative_rate));
}

}  // namespace leasefs::metadata
