# A write after a deletion during grace gave `ENOSPC` or `EDQUOT`

- **Found by** an independent tester, a model. A mount crashed and the metadata server failed over. Another mount removed a closed file, and its next write failed after 3 s.
- **Cause.** Grace retains a removed file for up to a lease, but `PendingDeletions` presumed after 3 s that it was in use. Likewise, `RemovalTracker` let a creation on full servers wait for at most 5 s.
- **Fix.** The 3 s start no earlier than the end of grace. If a file was pending during grace, a creation without space gets a retry until the same time.
- **Cost.** After a failover with a removed file, a call that does not fit anyway gets its error up to a lease later. A write that must move away from a full server waits as long.
- **A wrong guess.** A file that goes to the trash and is purged in the same grace was listed as a limit. A write does wait for it, because the purge counts as a change of the inode: `test_write_after_a_purge_during_grace_gets_the_space`.
- **Tests.** `test_write_after_a_deletion_during_grace_gets_the_space`, `test_creation_on_full_servers_waits_for_a_deletion_during_grace`; `test_removed_file_in_use_delays_a_write_only_until_after_grace` bounds the wait.
- **A later regression.** With a dead client, the 3 s started only at its eviction, 120 s later: `Grace::forget_silent_readers` does nothing while no file is retained.
  A mount got `EDQUOT` that late, and a library write timed out. The 3 s now start at the end of grace in that case: `UnlinkedFileInUseDelaysARefusalOnlyUntilAfterGrace`.
  Forgetting the silent readers unconditionally was rejected, because files that are removed later would not be retained for them.
