// Merges the copies of key policies that the metadata and the data servers keep.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>
#include <string>

#include "protocol/key_policy.pb.h"

namespace leasefs {

using KeyPolicies = absl::btree_map<std::string, pb::KeyPolicy>;  // By name.

// Returns `other` with each flag from the later of its own change and that in `policies`. Returns
// nothing if that leaves the policy in `policies` as it is.
std::optional<pb::KeyPolicy> merge_key_policy(const KeyPolicies& policies,
                                              const pb::KeyPolicy& other);
void encode_key_policies(const KeyPolicies& policies,
                         google::protobuf::RepeatedPtrField<pb::KeyPolicy>& messages);

}  // namespace leasefs
