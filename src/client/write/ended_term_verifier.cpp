#include "client/write/ended_term_verifier.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace leasefs::client {
namespace {

// Several servers are queried at once, because one on the client's machine shares its clock stop.
constexpr size_t kServerCountPerQuery = 4;
constexpr Duration kMaxQueryTimeout = 16s;
constexpr Duration kFirstQueryDelay = 200ms;
constexpr Duration kMaxQueryDelay = 2s;
// For servers that do not answer, and for wall clocks that NTP has yet to set after a boot. It
// starts once a data server and a metadata server have answered without the term's clock.
constexpr Duration kPendingServerTimeout = 10s;

}  // namespace

void EndedTermVerifier::start_verification() {
  while (!required_probe_numbers_.empty()) {
    const auto [term, probe_number] = *required_probe_numbers_.begin();
    const auto& probes = link_.get_probes_by_term();
    if (probes.upper_bound(term) == probes.end()) return;
    required_probe_numbers_.erase(term);
    if (probes.contains(term) && probes.at(term).answered_probe_number >= probe_number) continue;
    ++running_count_;
    scope_.spawn(verify_term(term));
  }
}

Task<Status> EndedTermVerifier::finish_verification(Duration timeout) {
  start_verification();
  const LocalTime deadline = runtime_.get_time() + timeout;
  while (running_count_ > 0) {
    if (!co_await finished_.wait(std::max(deadline - runtime_.get_time(), 0ns))) {
      co_return make_error(ErrorCode::kTimeout,
                           "timeout: no data server provides the clock of the previous term");
    }
  }
  co_return Status();
}

Task<> EndedTermVerifier::verify_term(uint64_t term) {
  runtime_.reach_fault_point("ended_term_unverified");
  Evidence evidence;
  bool is_plausible = link_.are_clocks_trusted(term);
  std::optional<LocalTime> deadline;
  Backoff backoff(runtime_, kFirstQueryDelay, kMaxQueryDelay);
  MetadataChannels channels;
  for (Duration timeout = DataServerLink::kPingTimeout;;) {
    const LocalTime start_time = runtime_.get_time();
    evidence = co_await collect_evidence(term, timeout, channels);
    if (evidence.is_conclusive) break;
    is_plausible |= evidence.has_agreeing_estimate;
    const LocalTime now = runtime_.get_time();
    if (evidence.has_data_server_answer && evidence.has_metadata_server_answer) {
      if (!deadline) deadline = now + kPendingServerTimeout;
      if ((is_plausible && !evidence.is_server_pending) || now >= *deadline) break;
    }
    if (now - start_time >= timeout) timeout = std::min(2 * timeout, kMaxQueryTimeout);
    co_await sleep_for(runtime_, backoff.get_next_delay());
  }
  if (evidence.clock_error != 0s) {
    link_.record_clock_violation(evidence.clock_error);
  } else if (!evidence.is_conclusive && !is_plausible) {
    spdlog::warn("the stamps of term {} cannot be verified: no server confirms its clock", term);
    ++failure_count_;
    violation_count_at_failure_ = link_.get_clock_violation_count();
  }
  --running_count_;
  finished_.notify_all();
}

Task<EndedTermVerifier::Evidence> EndedTermVerifier::collect_evidence(uint64_t term,
                                                                      Duration timeout,
                                                                      MetadataChannels& channels) {
  Evidence evidence;
  const std::vector<DataServerLink*> servers = pool_.list_links_by_availability();
  for (size_t index = 0; index < servers.size() && !evidence.is_conclusive;) {
    std::vector<Task<Status>> tasks;
    for (; index < servers.size() && tasks.size() < kServerCountPerQuery; ++index) {
      tasks.push_back(query_server(*servers[index], term, timeout, evidence));
    }
    std::ignore = co_await wait_for_all(runtime_, std::move(tasks));
    if (evidence.is_conclusive || index > kServerCountPerQuery) continue;
    // After a restart of all servers, no further data server has the clock either.
    std::vector<Task<Status>> metadata_tasks;
    link_.connect_to_all_servers(channels);
    for (const rpc::ChannelPointer& channel : channels) {
      metadata_tasks.push_back(query_metadata_server(channel, term, timeout, evidence));
    }
    std::ignore = co_await wait_for_all(runtime_, std::move(metadata_tasks));
  }
  co_return evidence;
}

Task<Status> EndedTermVerifier::query_server(DataServerLink& server, uint64_t term,
                                             Duration timeout, Evidence& evidence) {
  const LocalTime send_time = runtime_.get_time();
  const auto reply = co_await server.read_clocks(timeout);
  if (reply) compare_readings(*reply, term, send_time, evidence);
  evidence.has_data_server_answer |= reply.has_value();
  evidence.is_server_pending |= !reply && server.is_up();
  co_return Status();
}

Task<Status> EndedTermVerifier::query_metadata_server(rpc::ChannelPointer channel, uint64_t term,
                                                      Duration timeout, Evidence& evidence) {
  const LocalTime send_time = runtime_.get_time();
  const auto response = co_await channel->call<pb::ReadClocks>({}, timeout);
  if (response) compare_readings(response->reply, term, send_time, evidence);
  if (!response) channel->close();
  evidence.has_metadata_server_answer |= response.has_value();
  evidence.is_server_pending |= !response;
  co_return Status();
}

void EndedTermVerifier::compare_readings(const pb::ReadClocks::Reply& reply, uint64_t term,
                                         LocalTime send_time, Evidence& evidence) const {
  for (const pb::ReadClocks::Reading& reading : std::views::reverse(reply.readings())) {
    const pb::ClockSource source = reading.source();
    // If a data server has missed `term`, the interval of an earlier one shows the same clock stop.
    const bool is_comparable =
        source == pb::CLOCK_SOURCE_PROBES ? reading.term() <= term : reading.term() == term;
    const auto at_send = link_.get_clock().get_interval(reading.term(), send_time);
    const auto at_receipt = link_.get_clock().get_interval(reading.term(), runtime_.get_time());
    if (!is_comparable || !at_send || !at_receipt) continue;
    const Duration lag(reading.earliest() - at_receipt->latest);
    const Duration lead(at_send->earliest - reading.latest());
    const bool is_lagging = lag > rpc::kClockErrorTolerance;
    const bool is_leading = lead > rpc::kClockErrorTolerance;
    if (is_lagging && source != pb::CLOCK_SOURCE_WALL_CLOCK) {
      evidence.clock_error = lag;
    } else if (source == pb::CLOCK_SOURCE_JOURNAL_ENTRY || source == pb::CLOCK_SOURCE_WALL_CLOCK) {
      evidence.has_agreeing_estimate |= !is_lagging && !is_leading;
      continue;
    } else if (is_leading &&
               (source == pb::CLOCK_SOURCE_SAME_MACHINE || reading.has_fallen_behind())) {
      // Without has_fallen_behind, it is a data server's own clock that has stopped.
      evidence.clock_error = -lead;
    }
    evidence.is_conclusive = true;
    return;
  }
}

}  // namespace leasefs::client
