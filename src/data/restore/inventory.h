// The data server's side of inventory.proto, apart from SAVESERVERLIST.
#pragma once

#include "data/restore/server_list_store.h"

namespace leasefs::data {

class Inventory {
 public:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;

  Inventory(Runtime& runtime, DiskRouter& router, DiskManager& disks, ServerListStore& server_lists)
      : runtime_(runtime), router_(router), disks_(disks), server_lists_(server_lists) {}

  Outcome<pb::DescribeDisks> describe_disks(rpc::Call<pb::DescribeDisks> call);
  Outcome<pb::ListInventory> list_replicas(rpc::Call<pb::ListInventory> call);
  Outcome<pb::JoinRestore> join_restore(rpc::Call<pb::JoinRestore> call);

 private:
  // Includes the copies that the router does not use.
  [[nodiscard]] std::vector<RoutedReplica> list_copies(FileId file_id) const;

  Runtime& runtime_;
  DiskRouter& router_;
  DiskManager& disks_;
  ServerListStore& server_lists_;
};

}  // namespace leasefs::data
