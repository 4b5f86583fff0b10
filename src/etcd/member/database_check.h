// Compares a member's database with those of the others. etcd has no checksums for it.
#pragma once

#include "etcd/member/journal_check.h"

namespace leasefs::etcd {

// Call these functions outside the runtime's callbacks. `own_client` has only this member.

enum class DatabaseVerdict {
  kIntact,
  kReplaceable,    // It is damaged or outvoted, and a peer has an intact journal with all its
                   // entries.
  kIrreplaceable,  // It is damaged or outvoted, and no such peer has answered.
};

// A journal that fails its checksums is replaceable only if `have_peers_quorum`, or if a majority
// of the cluster agrees on other keys or values.
DatabaseVerdict check_database(EtcdClient& own_client, EtcdClient& peers, bool have_peers_quorum);

struct LearnerSource {
  JournalCondition journal;
  uint64_t applied_index = 0;  // Of the Raft log, after `journal` was read.
};

// Makes the peer with the best journal the leader, from which a learner copies. If no peer has an
// intact one, all of them must answer.
Result<LearnerSource> prepare_learner_source(EtcdClient& peers);
// Returns nullopt until the learner has caught up with `source`.
std::optional<JournalCondition> verify_copy(EtcdClient& own_client, const LearnerSource& source);

}  // namespace leasefs::etcd
