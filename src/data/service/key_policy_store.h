// Keeps a copy of the key policies on each disk, so that they outlive a restore of the metadata.
#pragma once

#include "data/service/disk_manager.h"
#include "protocol/key_policies.h"

namespace leasefs::data {

class KeyPolicyStore {
 public:
  KeyPolicyStore(SharedContext& server, DiskRouter& router, const DiskManager& disks)
      : server_(server), router_(router), disks_(disks), mutex_(server.runtime, 1) {}

  // Fails unless a disk has saved the merged policies.
  Task<Result<rpc::Response<pb::ExchangeKeyPolicies>>> exchange_policies(
      rpc::Call<pb::ExchangeKeyPolicies> call);

 private:
  // Returns the file's content if it is intact and of this cluster, and otherwise an empty string.
  Task<Result<std::string>> load_file(DiskPointer disk);
  void merge_policies(const google::protobuf::RepeatedPtrField<pb::KeyPolicy>& policies);

  SharedContext& server_;
  DiskRouter& router_;
  const DiskManager& disks_;
  Semaphore mutex_;
  KeyPolicies policies_;
};

}  // namespace leasefs::data
