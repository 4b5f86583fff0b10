// Stores and loads a snapshot as a sequence of chunks. See keys.h.
#pragma once

#include "etcd/store/client.h"
#include "journal/store.h"

namespace leasefs::etcd {

// See Store::save_snapshot().
Task<Status> upload_snapshot(EtcdClient& client, journal::Snapshot snapshot);
Task<Result<journal::Snapshot>> download_snapshot(EtcdClient& client);

}  // namespace leasefs::etcd
