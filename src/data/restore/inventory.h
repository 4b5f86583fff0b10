// The data server's side of inventory.proto.
#pragma once

#include "data/service/disk_router.h"
#include "protocol/inventory.pb.h"

namespace leasefs::data {

// Reports every stored replica on `channel` and carries out the actions of the replies, without
// sending the last page. Replicas that are set aside keep their files, under the prefix
// "diverged-`restore_number`-". Repeats the load of a replica until it succeeds or `channel` fails.
Task<Status> report_stored_replicas(SharedContext& server, DiskRouter& router,
                                    rpc::ChannelPointer channel, uint32_t restore_number);
Task<Status> finish_inventory(rpc::ChannelPointer channel, pb::ReportInventory::Request request);

}  // namespace leasefs::data
