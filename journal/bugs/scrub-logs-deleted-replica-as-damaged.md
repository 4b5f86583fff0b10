# A scrub logs a deleted replica as damaged

**Found by** an independent tester, a model. During a scrub, a drain or the removal of a file makes an intact data server log
`error: log 8-0.log is damaged: cannot open 8-0.log: No such file or directory`. `corrupt_count` stays 0, and `scrub --wait` succeeds.

**Cause.** `ReplicaStore::verify_structure` logs the error of `verify_log` even if the replica was removed meanwhile. The scrub checks
`is_closed()` only afterwards.

**Fix.** `verify_structure` neither logs nor records the error if the log is closed. `Replica::remove` closes it before it deletes a file. No cost.

**Test.** `test_scrub_logs_no_damage_of_deleted_files` in `tests/cluster/test_scrub_during_deletions.py`, a race.
