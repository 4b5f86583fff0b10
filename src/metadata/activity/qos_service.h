// Stores the weights and rate limits of users and jobs, tells the clients, and divides each limit
// among them. See journal/job-shares.md.
#pragma once

#include "metadata/sessions.h"
#include "protocol/qos.pb.h"

namespace leasefs::metadata {

class QosService {
 public:
  static constexpr int kMaxRuleCount = 256;
  static constexpr uint32_t kMaxWeight = 1000;
  static constexpr uint64_t kMinBytesPerSecond = 64 * kKiB;

  QosService(Term& term, Sessions& sessions) : term_(term), sessions_(sessions) {}

  Result<pb::SetQos::Reply> set_rule(const Caller& caller, const pb::SetQos::Request& request);
  Result<pb::GetQos::Reply> get_rules(const Caller& caller, const pb::GetQos::Request& request);
  Result<pb::ChargeBytes::Reply> charge_bytes(const Caller& caller,
                                              const pb::ChargeBytes::Request& request);
  // Sends the current rules once they are durable.
  void announce_rules(std::vector<rpc::ChannelPointer> channels);

 private:
  Term& term_;
  Sessions& sessions_;
  // By rule index: when its limit covers all bytes that were charged since the rules last changed.
  std::map<int, LocalTime> covered_times_;
};

}  // namespace leasefs::metadata
