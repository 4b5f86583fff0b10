#include "client/session/qos_policy.h"

#include <algorithm>

#include "common/checksum.h"
#include "protocol/qos_rule.h"

namespace leasefs::client {
namespace {

// A charge includes the calls that the client expects next, up to this fraction of a second of the
// limit.
constexpr uint64_t kChargesPerSecond = 10;

}  // namespace

void QosPolicy::set_rules(google::protobuf::RepeatedPtrField<pb::QosRule> rules) {
  rules_ = std::move(rules);
  accounts_.clear();
  ++change_count_;
  rules_changed_.notify_all();
}

Task<Result<rpc::Response<pb::QosChanged>>> QosPolicy::apply_rules(rpc::Call<pb::QosChanged> call) {
  set_rules(std::move(*call.request.mutable_rules()));
  co_return pb::QosChanged::Reply();
}

pb::JobShare QosPolicy::get_share(const ActivityLabel& label) const {
  const uint32_t user_id = label.user_id.value_or(0);
  pb::JobShare share;
  share.set_id(uint64_t{user_id} << 32U | compute_crc32c(label.job));
  share.set_weight(1);
  for (const pb::QosRule& rule : rules_) {
    if (is_rule_for(rule, user_id, label.job)) share.set_weight(share.weight() * rule.weight());
  }
  return share;
}

uint64_t QosPolicy::get_max_rate(const ActivityLabel& label) const {
  uint64_t max_rate = 0;
  for (const pb::QosRule& rule : rules_) {
    const uint64_t rate = rule.max_bytes_per_second();
    if (rate != 0 && is_rule_for(rule, label.user_id.value_or(0), label.job)) {
      max_rate = max_rate == 0 ? rate : std::min(max_rate, rate);
    }
  }
  return max_rate;
}

std::shared_ptr<QosPolicy::Account> QosPolicy::get_account(const ActivityLabel& label) {
  if (const auto entry = accounts_.find(label); entry != accounts_.end()) return entry->second;
  if (accounts_.size() >= kMaxActivityEntryCount) {
    std::erase_if(accounts_, [](const auto& entry) { return entry.second.use_count() == 1; });
  }
  return accounts_[label] = std::make_shared<Account>(runtime_);
}

Task<> QosPolicy::charge_bytes(ActivityLabel label, uint64_t byte_count) {
  const uint64_t max_rate = get_max_rate(label);
  if (max_rate == 0) co_return;
  const uint64_t change_count = change_count_;
  const std::shared_ptr<Account> account = get_account(label);
  const auto permit = co_await account->charge_mutex.acquire();
  if (change_count_ != change_count) co_return;
  account->recent_bytes.add_value(static_cast<double>(byte_count), runtime_.get_time());
  if (account->credit_bytes < byte_count) {
    const auto expected_bytes =
        static_cast<uint64_t>(account->recent_bytes.get_sum(runtime_.get_time()));
    pb::ChargeBytes::Request request;
    request.set_user_id(label.user_id.value_or(0));
    request.set_job(label.job);
    request.set_byte_count(std::max(byte_count - account->credit_bytes,
                                    std::min(expected_bytes, max_rate / kChargesPerSecond)));
    // The call has succeeded, so it does not report a failure of the charge.
    const auto reply = co_await send_charge_(request);
    if (reply && reply->delay_ns() > 0 && change_count_ == change_count) {
      co_await rules_changed_.wait(Duration(reply->delay_ns()));
    }
    account->credit_bytes += request.byte_count();
  }
  account->credit_bytes -= byte_count;
}

}  // namespace leasefs::client
