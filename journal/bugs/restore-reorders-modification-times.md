# A restore changed the order of modification times

**Found by** an independent tester, a model. Two checkpoints were rewritten after the backup. After a restore, `ls -t` showed the older one first.

**Cause.** Each adopted file got the time of its inventory entry.

**Fix.** The inventory has each replica's highest stamp. The stamps are divided by 10,000 and mapped to an interval at the time of the restore, after
every change in the backup. Each earlier restore of the same backup gets its own interval.

**Rejected.** Adding an offset to get the true time: cluster time stands still in an outage and advances by up to ten minutes at a failover, so files
would seem newer than those that are written after the restore. With the division, a failover adds 60 ms.

**Limit.** A truncate, an abort and `utimes` have no stamp. A file with only one of the first two since the backup sorts before the written ones, and
`utimes` is undone. A file that an earlier release reports gets the present time.

**Tests.** `test_restore_keeps_the_order_of_modification_times` in `tests/cluster/test_restore_evidence.py`, and
`test_modification_times_follow_the_writes_of_two_lost_histories` in `tests/cluster/test_restore_lost_history.py`.
