// What clients and the metadata server agree on for the rules of `leasefs qos`.
#pragma once

#include <string_view>

#include "protocol/qos.pb.h"

namespace leasefs {

// `job` is empty outside a job.
inline bool is_rule_for(const pb::QosRule& rule, uint32_t user_id, std::string_view job) {
  return rule.has_user_id() ? rule.user_id() == user_id : rule.job() == job;
}

}  // namespace leasefs
