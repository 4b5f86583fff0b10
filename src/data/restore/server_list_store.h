// Keeps the list of data servers on each disk, so that it outlives a restore of the metadata.
#pragma once

#include "data/service/disk_manager.h"
#include "protocol/inventory.pb.h"

namespace leasefs::data {

class ServerListStore {
 public:
  ServerListStore(Runtime& runtime, DiskRouter& router, const DiskManager& disks)
      : router_(router), disks_(disks), mutex_(runtime, 1) {}

  // Fails unless a disk has saved the list.
  Task<Result<rpc::Response<pb::SaveServerList>>> save_list(rpc::Call<pb::SaveServerList> call);
  // Returns the distinct members in the lists of all disks.
  Task<Result<pb::ServerList>> load_lists();

 private:
  DiskRouter& router_;
  const DiskManager& disks_;
  Semaphore mutex_;
};

}  // namespace leasefs::data
