# A drain waited silently for a stripe without a source

**Found by** an independent tester, a model. A file with one mirror had lost its disk. `drain --wait` of that server neither ended nor gave a reason.

**Cause.** `describe_drain_obstacle` had no case for a stripe of which no replica is in sync and up.

**Fix.** It names the id of such a file, and refers to `fsck`.

**Cost.** None.

**Test.** `test_drain_after_a_disk_replacement_finishes_or_names_its_obstacle` in `tests/cluster/test_move_planning.py`.
