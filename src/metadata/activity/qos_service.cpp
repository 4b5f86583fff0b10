#include "metadata/activity/qos_service.h"

#include <algorithm>

#include "protocol/activity.h"
#include "protocol/qos_rule.h"

namespace leasefs::metadata {
namespace {

// An idle limit saves up this much, which covers the time that a client spends between two charges.
constexpr Duration kBurstDuration = 200ms;
// Keeps the times representable.
constexpr Duration kMaxChargeDelay = 24h;

Status check_rule(const pb::QosRule& rule) {
  if (!rule.has_user_id() && (rule.job().empty() || rule.job().size() > kMaxJobNameLength)) {
    return make_error(ErrorCode::kInvalidArgument, "the job name has {} bytes; expected 1 to {}",
                      rule.job().size(), kMaxJobNameLength);
  }
  if (rule.has_weight() && (rule.weight() == 0 || rule.weight() > QosService::kMaxWeight)) {
    return make_error(ErrorCode::kInvalidArgument, "weight {} is outside 1 to {}", rule.weight(),
                      QosService::kMaxWeight);
  }
  if (const uint64_t rate = rule.max_bytes_per_second();
      rate != 0 && rate < QosService::kMinBytesPerSecond) {
    return make_error(ErrorCode::kInvalidArgument,
                      "a rate of {} bytes per second is below the minimum of {}; 0 is no limit",
                      rate, format_size(QosService::kMinBytesPerSecond));
  }
  return {};
}

}  // namespace

Result<pb::SetQos::Reply> QosService::set_rule(const Caller& /*caller*/,
                                               const pb::SetQos::Request& request) {
  const pb::QosRule& change = request.rule();
  RETURN_IF_ERROR(check_rule(change));
  stored::Settings settings = term_.state.settings;
  auto& rules = *settings.mutable_qos_rules();
  pb::SetQos::Reply reply;
  pb::QosRule& rule = *reply.mutable_rule();
  rule.set_weight(1);
  const auto previous = std::find_if(rules.begin(), rules.end(), [&](const pb::QosRule& other) {
    return other.subject_case() == change.subject_case() && other.user_id() == change.user_id() &&
           other.job() == change.job();
  });
  if (previous != rules.end()) {
    rule = *previous;
    rules.erase(previous);
  }
  rule.MergeFrom(change);
  if (rule.weight() != 1 || rule.max_bytes_per_second() != 0) *rules.Add() = rule;
  if (rules.size() > kMaxRuleCount) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the cluster has {} rules; remove one with --weight 1 --max-rate 0",
                      kMaxRuleCount);
  }
  term_.write_settings(settings);
  covered_times_.clear();
  std::vector<rpc::ChannelPointer> channels;
  for (const ClientId client_id : term_.state.get_sorted_client_ids()) {
    if (auto channel = sessions_.find_channel(client_id)) channels.push_back(std::move(channel));
  }
  announce_rules(std::move(channels));
  return reply;
}

Result<pb::GetQos::Reply> QosService::get_rules(const Caller& /*caller*/,
                                                const pb::GetQos::Request& /*request*/) {
  pb::GetQos::Reply reply;
  *reply.mutable_rules() = term_.state.settings.qos_rules();
  return reply;
}

Result<pb::ChargeBytes::Reply> QosService::charge_bytes(const Caller& caller,
                                                        const pb::ChargeBytes::Request& request) {
  const uint32_t user_id = caller.channel->get_peer().user_id.value_or(request.user_id());
  const LocalTime now = term_.runtime.get_time();
  const auto& rules = term_.state.settings.qos_rules();
  pb::ChargeBytes::Reply reply;
  for (int index = 0; index < rules.size(); ++index) {
    const uint64_t rate = rules[index].max_bytes_per_second();
    if (rate == 0 || !is_rule_for(rules[index], user_id, request.job())) continue;
    const std::chrono::duration<double> cost(
        std::min(static_cast<double>(request.byte_count()) / static_cast<double>(rate),
                 convert_to_seconds(kMaxChargeDelay)));
    LocalTime& covered_time = covered_times_.try_emplace(index, now).first->second;
    covered_time = std::min(
        std::max(covered_time, now - kBurstDuration) + std::chrono::duration_cast<Duration>(cost),
        now + kMaxChargeDelay);
    reply.set_delay_ns(std::max(reply.delay_ns(), (covered_time - now).count()));
  }
  return reply;
}

void QosService::announce_rules(std::vector<rpc::ChannelPointer> channels) {
  pb::QosChanged::Request request;
  *request.mutable_rules() = term_.state.settings.qos_rules();
  term_.run_when_durable([channels = std::move(channels), request = std::move(request)] {
    for (const rpc::ChannelPointer& channel : channels) {
      channel->send_notification<pb::QosChanged>(request);
    }
  });
}

}  // namespace leasefs::metadata
