# Replicas that had copied from no mirror superseded both

**Found by** an independent tester, a model. Both mirrors of uncommitted writes were killed in turn and returned after 3 s.
Their replacements were in sync by then, the mirrors were deleted, and `close` gave `EIO`.

**Cause.** A replica was complete once it had copied from every peer that was up, even if those were only other replacements.

**Fix.** While the file has writers, an update names the replicas of the last full set, which are the first of the placement.
A new replica must copy from one of them, or from a complete peer.

**Rejected.** Always requiring a complete peer: a returning mirror whose partner is dead would then never come into sync.

**Cost.** With all of those mirrors down, the stripe stays degraded until one returns or the writers are gone.

**Tests.** `tests/simulation/scenarios/mirror_restart_test.cpp`.
