#include "client/session/caller_deadline.h"

namespace leasefs::client {
namespace {

// Covers the uncertainty of the clock, so that the caller's own last commit causes no refusal.
constexpr Duration kFirstHoldDuration = 10ms;
// Slurm drains a node whose job outlives SIGKILL by 60 s.
constexpr Duration kMaxHoldDuration = 30s;

}  // namespace

CallerDeadline::CallerDeadline(Runtime& runtime, rpc::MetadataLink& link,
                               Precondition* precondition, const SessionOptions& options)
    : runtime_(runtime),
      link_(link),
      precondition_(precondition),
      options_(options),
      end_time_(runtime.get_time() + options.operation_timeout),
      hold_duration_(kFirstHoldDuration) {}

ClusterTime CallerDeadline::start_attempt() {
  attempt_time_ = runtime_.get_time();
  const auto interval = link_.get_clock().get_interval(link_.get_term(), attempt_time_);
  if (!interval) return 0;
  const bool is_held = precondition_ != nullptr &&
                       precondition_->hold_caller(hold_duration_ + get_max_drift(hold_duration_));
  if (!is_held && !is_retry_) hold_duration_ = 0s;
  return interval->earliest + hold_duration_.count();
}

Status CallerDeadline::prepare_retry(const Error& refusal) {
  const LocalTime now = runtime_.get_time();
  if (options_.waits_through_outages) end_time_ = now + options_.operation_timeout;
  if (now >= end_time_) return make_error(ErrorCode::kTimeout, "timeout: {}", refusal.message);
  is_retry_ = true;
  hold_duration_ = std::min(
      {2 * std::max(hold_duration_, now - attempt_time_), kMaxHoldDuration, end_time_ - now});
  // The lower bound of the cluster time may be far behind, for example after a stop of the clock.
  link_.request_optional_probe(hold_duration_);
  return {};
}

}  // namespace leasefs::client
