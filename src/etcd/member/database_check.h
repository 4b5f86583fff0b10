// Compares a member's database with those of the others. etcd has no checksums for it.
#pragma once

#include "etcd/store/client.h"

namespace leasefs::etcd {

// Returns true if a majority of the cluster agrees on other keys or values than the only member of
// `own_client` has. Returns false as soon as one of `peers` has the same, and if too few of them
// answer for a verdict. Call it outside the runtime's callbacks.
bool is_database_damaged(EtcdClient& own_client, EtcdClient& peers);

}  // namespace leasefs::etcd
