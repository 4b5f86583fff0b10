// A channel to whichever metadata server is active, and the cluster clock that it provides.
#pragma once

#include <absl/cleanup/cleanup.h>

#include <list>
#include <set>

#include "common/backoff.h"
#include "common/cluster_clock.h"
#include "common/precondition.h"
#include "rpc/channel.h"

namespace leasefs::rpc {

// Readings of one machine's clock on different cores may disagree slightly. Such an error fails no
// transaction; it is smaller than the ones that a probe's own round trip hides.
inline constexpr Duration kClockErrorTolerance = 10us;

// Finds the active server with LOCATE and replaces the channel when it closes, or when the server
// falls silent and another one holds a later term.
class MetadataLink {
 public:
  struct Options {
    std::vector<std::string> addresses;
    // Serves the metadata server's callbacks; may be null.
    Dispatcher* dispatcher = nullptr;
    // Runs on each new channel before any other call, once the clock knows `term`; may be empty.
    // On an error the link closes the channel and tries again.
    std::function<Task<Status>(ChannelPointer channel, uint64_t term)> on_connect;
    // Runs periodically while a call is pending, with its duration and the reason; may be empty.
    std::function<void(Duration duration, const std::string& cause)> on_wait;
  };
  struct TermProbes {
    uint64_t answered_probe_number = 0;
    bool has_fallen_behind = false;  // A probe has found the term's clock below the interval.
    bool is_server_clock_trusted = false;
  };

  MetadataLink(Runtime& runtime, Network& network, Options options);
  // Closes the channel, which a running callback may keep alive.
  ~MetadataLink();

  // Sends `request` until it gets an outcome: again after kRetryLater, and again on each new
  // channel. After `timeout`, fails with kTimeout and the last cause in the message. Checks
  // `precondition` before each transmission. A request with a send_time gets a lower bound of the
  // cluster time of its first transmission, and a new one only after kRetryLater. By that the
  // server recognizes a copy that is outdated or that it has executed. With `renew_request_id`,
  // kNotReady counts as kRetryLater once that has changed the request.
  template <typename M>
  Task<Result<typename M::Reply>> call(
      typename M::Request request, Duration timeout, Precondition* precondition = nullptr,
      std::function<void(typename M::Request&)> renew_request_id = {}) {
    Attempts attempts = start_attempts(timeout);
    attempts.method_name = M::descriptor()->name();
    const auto position = pending_calls_.insert(pending_calls_.end(), &attempts);
    const absl::Cleanup on_exit = [&] { pending_calls_.erase(position); };
    for (bool is_resend = false;; is_resend = true) {
      CO_ASSIGN_OR_RETURN(ChannelPointer channel, co_await wait_for_channel(attempts));
      CO_RETURN_IF_ERROR(check_precondition(precondition, is_resend));
      if constexpr (requires { request.set_send_time(0); }) {
        request.set_send_time(get_send_time(attempts, is_resend));
      }
      auto response = co_await channel->call<M>(request, get_remaining_time(attempts));
      if (response) co_return std::move(response->reply);
      if (renew_request_id && has_error(response, ErrorCode::kNotReady)) {
        renew_request_id(request);
        response.error().code = ErrorCode::kRetryLater;
      }
      CO_RETURN_IF_ERROR(co_await prepare_retry(attempts, channel, std::move(response.error())));
    }
  }

  // Fails like call().
  Task<Status> wait_until_established(Duration timeout);
  // Null until on_connect has succeeded, and while the link is searching.
  [[nodiscard]] ChannelPointer get_channel() const;
  // The latest term heard of; 0 before the first connection.
  [[nodiscard]] uint64_t get_term() const { return term_; }
  [[nodiscard]] const ClusterClock& get_clock() const { return clock_; }
  [[nodiscard]] LocalTime get_last_sample_time() const { return last_sample_time_; }
  // Of the cluster, at the last probe; 0 if unknown.
  [[nodiscard]] uint32_t get_client_count() const { return client_count_; }
  // Starts a clock probe unless one is running or the last one started less than `max_age` ago.
  void request_probe(Duration max_age);
  // The same for a probe that can only narrow the interval. In a large cluster these become rare
  // when their round trip is long: drift then adds little, and the server may be overloaded.
  void request_optional_probe(Duration max_age);
  // Of a probe that has not started yet.
  [[nodiscard]] uint64_t get_next_probe_number() const { return started_probe_number_ + 1; }
  // Unless probe `probe_number` has started, starts it as soon as none is running.
  void request_sample(uint64_t probe_number);
  // Returns once that probe or a later one is answered. Fails after `timeout`.
  Task<Status> wait_for_sample(uint64_t probe_number, Duration timeout);
  // The number of samples that have contradicted the clock's interval, and the error of the last.
  [[nodiscard]] uint64_t get_clock_violation_count() const { return clock_violation_count_; }
  [[nodiscard]] Duration get_last_clock_error() const { return last_clock_error_; }
  // For a contradiction that a probe or the caller has found.
  void record_clock_violation(Duration error);
  // For each term that get_clock() knows.
  [[nodiscard]] const std::map<uint64_t, TermProbes>& get_probes_by_term() const {
    return probes_by_term_;
  }
  // True if neither this machine's clock nor that of `term` can stop.
  [[nodiscard]] bool are_clocks_trusted(uint64_t term) const;
  // Gives `channels` one for each metadata server, including the standbys. Keeps the open ones.
  void connect_to_all_servers(std::vector<ChannelPointer>& channels);
  // Closes the channel, so that on_connect runs again on a new one.
  void reconnect();

 private:
  struct Attempts {
    Duration timeout;
    LocalTime start_time;
    LocalTime deadline;
    Backoff backoff;
    std::string_view method_name;
    std::string last_cause;
    std::optional<ClusterTime> send_time;  // Of a transmission that may have taken effect.
  };
  struct Candidate {
    ChannelPointer channel;
    uint64_t term = 0;
  };

  [[nodiscard]] Attempts start_attempts(Duration timeout) const;
  [[nodiscard]] Duration get_remaining_time(const Attempts& attempts) const;
  ClusterTime get_send_time(Attempts& attempts, bool is_resend);
  Task<Result<ChannelPointer>> wait_for_channel(Attempts& attempts);
  Task<Status> prepare_retry(Attempts& attempts, ChannelPointer channel, Error error);

  Task<> maintain_channel();
  [[nodiscard]] std::string describe_connect_errors() const;
  void report_longest_wait() const;
  void adopt_candidate();
  void watch_channel();
  void start_search(bool include_current_server);
  Task<> establish_channel(Candidate candidate);
  Task<> locate_server(std::string address);
  Task<Status> probe_clock(ChannelPointer channel);
  Task<> run_probe();
  void add_sample(uint64_t probe_number, uint64_t term, ClusterTime time, LocalTime sent,
                  LocalTime received);

  Runtime& runtime_;
  Network& network_;
  Options options_;
  ClusterClock clock_;
  uint64_t term_ = 0;
  uint32_t client_count_ = 0;
  ChannelPointer channel_;
  bool is_established_ = false;
  std::list<const Attempts*> pending_calls_;  // The oldest first.
  std::optional<Candidate> candidate_;
  std::map<std::string, Error> connect_errors_;
  LocalTime last_probe_time_;
  LocalTime last_sample_time_;
  Duration last_transit_time_{};
  ChannelPointer probed_channel_;  // Set while a probe is running.
  // Probes are numbered from 1, in the order of their starts.
  uint64_t started_probe_number_ = 0;
  uint64_t answered_probe_number_ = 0;
  uint64_t required_probe_number_ = 0;
  std::map<uint64_t, TermProbes> probes_by_term_;
  uint64_t clock_violation_count_ = 0;
  Duration last_clock_error_{};
  std::set<std::string> searched_addresses_;
  LocalTime search_end_time_;
  Condition established_;
  Condition link_changed_;
  Condition probe_answered_;
  TaskScope search_scope_;
  TaskScope scope_;
};

}  // namespace leasefs::rpc
