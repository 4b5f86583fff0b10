// Verifies the journal in one member's database. etcd has no checksums for its database, and a
// learner receives that of the leader as it is. Call these functions outside the runtime's
// callbacks.
#pragma once

#include "etcd/store/client.h"

namespace leasefs::etcd {

struct JournalCondition {
  // The snapshot and the entries match their checksums, and no entry up to the last is missing.
  bool is_intact = false;
  uint64_t last_index = 0;

  // `this` must have been read after `earlier`.
  [[nodiscard]] bool is_worse_than(const JournalCondition& earlier) const {
    return earlier.is_intact && (!is_intact || last_index < earlier.last_index);
  }
};

// Reads the whole journal of the member at `member_index`, at one revision. A voter has then
// applied every Raft entry that preceded the call. Fails if the member does not answer.
Result<JournalCondition> verify_journal(EtcdClient& client, size_t member_index,
                                        bool is_learner = false);
// Returns only JournalCondition::last_index of a voter; 0 if it is malformed.
Result<uint64_t> read_last_index(EtcdClient& client, size_t member_index);

}  // namespace leasefs::etcd
