#include "client/write/ended_term_verifier.h"

#include <spdlog/spdlog.h>

#include <ranges>

namespace leasefs::client {
namespace {

// Several servers are queried at once, because one on the client's machine shares its clock stop.
constexpr size_t kServerCountPerQuery = 4;
constexpr Duration kMaxQueryTimeout = 16s;
constexpr Duration kRetryDelay = 200ms;
// For servers that do not answer, from the first answer of one that lacks the term's clock.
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
  Evidence evidence;
  std::optional<LocalTime> deadline;
  for (Duration timeout = DataServerLink::kPingTimeout;;) {
    const LocalTime start_time = runtime_.get_time();
    evidence = co_await collect_evidence(term, timeout);
    if (evidence.is_conclusive) break;
    const LocalTime now = runtime_.get_time();
    if (evidence.has_answer) {
      if (!deadline) deadline = now + kPendingServerTimeout;
      if (!evidence.is_server_pending || now >= *deadline) break;
    }
    if (now - start_time >= timeout) timeout = std::min(2 * timeout, kMaxQueryTimeout);
    co_await sleep_for(runtime_, kRetryDelay);
  }
  // A lower bound can contradict the interval, but cannot confirm it.
  if (!evidence.is_conclusive) {
    evidence.clock_error = (co_await query_metadata_server(term)).clock_error;
  }
  if (evidence.clock_error != 0s) {
    link_.record_clock_violation(evidence.clock_error);
  } else if (!evidence.is_conclusive) {
    spdlog::warn("the stamps of term {} stay unverified: no data server has its clock", term);
  }
  --running_count_;
  finished_.notify_all();
}

Task<EndedTermVerifier::Evidence> EndedTermVerifier::collect_evidence(uint64_t term,
                                                                      Duration timeout) {
  Evidence evidence;
  const std::vector<DataServerLink*> servers = pool_.list_links_by_availability();
  for (size_t index = 0; index < servers.size() && !evidence.is_conclusive;) {
    std::vector<Task<Status>> tasks;
    for (; index < servers.size() && tasks.size() < kServerCountPerQuery; ++index) {
      tasks.push_back(query_server(*servers[index], term, timeout, evidence));
    }
    std::ignore = co_await wait_for_all(runtime_, std::move(tasks));
  }
  co_return evidence;
}

Task<Status> EndedTermVerifier::query_server(DataServerLink& server, uint64_t term,
                                             Duration timeout, Evidence& evidence) {
  const LocalTime send_time = runtime_.get_time();
  const auto reply = co_await server.read_clocks(timeout);
  if (!reply) {
    // An earlier version lacks the method, so a retry would only delay commits.
    evidence.is_conclusive |= has_error(reply, ErrorCode::kNotSupported);
    evidence.is_server_pending |= server.is_up();
    co_return Status();
  }
  compare_readings(*reply, term, send_time, evidence);
  co_return Status();
}

Task<EndedTermVerifier::Evidence> EndedTermVerifier::query_metadata_server(uint64_t term) {
  Evidence evidence;
  const LocalTime send_time = runtime_.get_time();
  // An earlier version lacks the method.
  if (const auto reply = co_await link_.call<pb::ReadClocks>({}, kNoTimeout)) {
    compare_readings(*reply, term, send_time, evidence);
  }
  co_return evidence;
}

void EndedTermVerifier::compare_readings(const pb::ReadClocks::Reply& reply, uint64_t term,
                                         LocalTime send_time, Evidence& evidence) const {
  evidence.has_answer = true;
  // If the server has missed `term`, the interval of an earlier one shows the same clock stop.
  for (const pb::ReadClocks::Reading& reading : std::views::reverse(reply.readings())) {
    const auto at_send = link_.get_clock().get_interval(reading.term(), send_time);
    const auto at_receipt = link_.get_clock().get_interval(reading.term(), runtime_.get_time());
    if (reading.term() > term || !at_send || !at_receipt) continue;
    evidence.is_conclusive = true;
    const Duration lag(reading.earliest() - at_receipt->latest);
    const Duration lead(at_send->earliest - reading.latest());
    if (lag > rpc::kClockErrorTolerance) evidence.clock_error = lag;
    // Without has_fallen_behind, it is the data server's own clock that has stopped.
    if (lead > rpc::kClockErrorTolerance && reading.has_fallen_behind()) {
      evidence.clock_error = -lead;
    }
    break;
  }
}

}  // namespace leasefs::client
