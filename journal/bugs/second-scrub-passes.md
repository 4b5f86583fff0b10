# A second scrub passed an unreadable file

**Found by** an independent tester, a model. A descriptor was corrupt on both mirrors. The first scrub failed, and the second
found nothing.

**Cause.** A manifest had superseded the corrupt region, and the scrub ignored that the replica was below its version.

**Fix.** A replica that is behind counts as an unrepaired corruption, unless it is retired or the target of a move. The scrub
waits for all repairs at its end, until none has advanced for 10 s.

**Cost.** A scrub also waits for running rebuilds.

**Tests.** `EveryScrubFailsWhileNoMirrorHasTheVersion` in `tests/unit/data/damage_test.cpp`.
