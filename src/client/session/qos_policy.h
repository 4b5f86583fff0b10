// Applies the weights and rate limits of `leasefs qos` to the calls of one Session.
// See journal/job-shares.md.
#pragma once

#include "client/session/activity_recorder.h"
#include "common/decaying_sum.h"
#include "protocol/data.pb.h"
#include "protocol/qos.pb.h"
#include "rpc/channel.h"

namespace leasefs::client {

class QosPolicy {
 public:
  using ChargeFunction =
      std::function<Task<Result<pb::ChargeBytes::Reply>>(const pb::ChargeBytes::Request&)>;

  QosPolicy(Runtime& runtime, ChargeFunction send_charge)
      : runtime_(runtime), send_charge_(std::move(send_charge)) {}

  void set_rules(google::protobuf::RepeatedPtrField<pb::QosRule> rules);
  Task<Result<rpc::Response<pb::QosChanged>>> apply_rules(rpc::Call<pb::QosChanged> call);

  [[nodiscard]] pb::JobShare get_share(const ActivityLabel& label) const;
  [[nodiscard]] bool is_limited(const ActivityLabel& label) const {
    return get_max_rate(label) != 0;
  }
  // Call it after a call has taken effect, so that it waits without holding anything that another
  // call or a recall needs. Returns once the limits cover `byte_count`, or the rules have changed.
  Task<> charge_bytes(ActivityLabel label, uint64_t byte_count);

 private:
  struct Account {
    explicit Account(Runtime& runtime) : charge_mutex(runtime, 1) {}

    Semaphore charge_mutex;
    DecayingSum recent_bytes{1s};
    uint64_t credit_bytes = 0;  // Covered, and not yet transferred.
  };

  // The lowest limit, in bytes per second; 0 for none.
  [[nodiscard]] uint64_t get_max_rate(const ActivityLabel& label) const;
  std::shared_ptr<Account> get_account(const ActivityLabel& label);

  Runtime& runtime_;
  ChargeFunction send_charge_;
  google::protobuf::RepeatedPtrField<pb::QosRule> rules_;
  uint64_t change_count_ = 0;
  Condition rules_changed_{runtime_};
  std::map<ActivityLabel, std::shared_ptr<Account>> accounts_;
};

}  // namespace leasefs::client
