// compact_revisions() keeps the latest revision, and with it the values that this revision has
// deleted. Under the alarm NOSPACE only a deletion creates a later one, so some empty keys are kept
// for that purpose. See journal/etcd-bugs.md.
#pragma once

#include "etcd/store/client.h"

namespace leasefs::etcd {

// Fails under the alarm.
Task<Status> create_spare_keys(EtcdClient& client);

// Deletes one, unless the latest revision has already done so or none is left.
Task<Status> erase_spare_key(EtcdClient& client);

}  // namespace leasefs::etcd
