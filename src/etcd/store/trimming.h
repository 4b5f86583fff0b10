// Deletes what a snapshot has replaced. etcd applies one request at a time, so each step is small,
// and is followed by a pause of its own duration, in which appends proceed.
#pragma once

#include "etcd/store/client.h"

namespace leasefs::etcd {

// Deletes the entries up to `last_index`, which a stored snapshot must include, in ascending order.
// Works even if etcd's database exceeds its quota.
Task<Status> trim_entries(EtcdClient& client, uint64_t last_index);

// Deletes the chunks of the snapshots in [first_index, end_index), for as long as `condition`
// holds.
Task<Status> erase_chunks(EtcdClient& client, uint64_t first_index, uint64_t end_index,
                          api::Comparison condition);

// Deleted keys and old revisions count towards etcd's quota until they are compacted. Compaction
// goes on in the background. It excludes the latest revision: before 3.4.32 and 3.5.14, a member
// that crashes while it compacts that one can restart with a lower revision than the others.
Task<Status> compact_revisions(EtcdClient& client);

// Sleeps for as long as the request that was sent at `start_time` has taken.
Task<> pause_after_request(Runtime& runtime, LocalTime start_time);

}  // namespace leasefs::etcd
