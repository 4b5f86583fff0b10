#include "protocol/key_policies.h"

namespace leasefs {

std::optional<pb::KeyPolicy> merge_key_policy(const KeyPolicies& policies,
                                              const pb::KeyPolicy& other) {
  const auto found = policies.find(other.name());
  pb::KeyPolicy policy = found != policies.end() ? found->second : pb::KeyPolicy();
  policy.set_name(other.name());
  // A flag that a release without change ids has set is later than one that was never set.
  const bool has_later_revocation = std::pair(other.revocation_change_id(), other.is_revoked()) >
                                    std::pair(policy.revocation_change_id(), policy.is_revoked());
  const bool has_later_squash = std::pair(other.squash_change_id(), other.squashes_root()) >
                                std::pair(policy.squash_change_id(), policy.squashes_root());
  if (!has_later_revocation && !has_later_squash) return std::nullopt;
  if (has_later_revocation) {
    policy.set_revocation_change_id(other.revocation_change_id());
    policy.set_is_revoked(other.is_revoked());
    policy.set_revoke_time_ns(other.revoke_time_ns());
  }
  if (has_later_squash) {
    policy.set_squash_change_id(other.squash_change_id());
    policy.set_squashes_root(other.squashes_root());
  }
  return policy;
}

void encode_key_policies(const KeyPolicies& policies,
                         google::protobuf::RepeatedPtrField<pb::KeyPolicy>& messages) {
  for (const auto& [name, policy] : policies) *messages.Add() = policy;
}

}  // namespace leasefs
