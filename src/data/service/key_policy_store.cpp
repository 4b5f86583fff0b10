#include "data/service/key_policy_store.h"

#include "data/disk/directory.h"
#include "data/service/message_file.h"

namespace leasefs::data {

void KeyPolicyStore::merge_policies(
    const google::protobuf::RepeatedPtrField<pb::KeyPolicy>& policies) {
  for (const pb::KeyPolicy& policy : policies) {
    if (auto merged = merge_key_policy(policies_, policy)) {
      server_.admission.set_key_revocation(policy.name(), merged->is_revoked());
      policies_[policy.name()] = std::move(*merged);
    }
  }
}

Task<Result<std::string>> KeyPolicyStore::load_file(DiskPointer disk) {
  CO_ASSIGN_OR_RETURN(const std::string body, co_await load_message_file(disk, kKeyPoliciesName));
  pb::StoredKeyPolicies stored;
  if (!stored.ParseFromString(body) || stored.cluster_id() != disks_.get_identity().cluster_id()) {
    co_return "";
  }
  merge_policies(stored.policies());
  co_return body;
}

Task<Result<rpc::Response<pb::ExchangeKeyPolicies>>> KeyPolicyStore::exchange_policies(
    rpc::Call<pb::ExchangeKeyPolicies> call) {
  // The caller repeats its request, so none queues behind a disk that hangs.
  if (disks_.get_identity().cluster_id() == 0 || !mutex_.can_acquire(1)) {
    co_return make_error(ErrorCode::kRetryLater, "the key policies cannot be saved yet");
  }
  const auto permit = co_await mutex_.acquire();
  merge_policies(call.request.policies());
  Status status = make_error(ErrorCode::kNotReady, "no disk is available");
  std::vector<std::pair<DiskPointer, std::string>> contents;
  for (const DiskPointer& disk : router_.list_disks()) {
    if (disk->is_stalled()) continue;
    auto content = co_await load_file(disk);
    if (content) {
      contents.emplace_back(disk, std::move(*content));
    } else {
      status = tl::unexpected(content.error());
    }
  }
  pb::StoredKeyPolicies stored;
  stored.set_cluster_id(disks_.get_identity().cluster_id());
  encode_key_policies(policies_, *stored.mutable_policies());
  const std::string merged = stored.SerializeAsString();
  for (const auto& [disk, content] : contents) {
    Status result;
    if (content != merged && !policies_.empty())
      result = co_await save_message_file(disk, kKeyPoliciesName, merged);
    if (!status) status = std::move(result);
  }
  CO_RETURN_IF_ERROR(status);
  pb::ExchangeKeyPolicies::Reply reply;
  reply.mutable_policies()->Swap(stored.mutable_policies());
  co_return reply;
}

}  // namespace leasefs::data
