# A second restore of one backup replaces a commit with a replica of the older history (superseded)

Found by an independent tester, a model. The cause is older than 5294ec4, but its count records let ordinary writes trigger it.

**How it showed.** One mirror of stripe 0 is down while a file gets two new stripes after the backup, so only the other mirror has the two
count records. The backup is restored without that server, and a client commits to stripe 0. The same backup is then restored with
`--number 2`, and all servers start. Both mirrors then lacked the commit: reads returned the older bytes without an error, and `fsck` passed.
With one count record, or one growth by truncate, the mirrors differed at an equal version.

**Cause.** Both histories began at the backup, so `find_missed_restoration` assigns them to one `Restoration`, and `merge_entry` took the
replica with the higher version.

**Fix.** The layout ids and the truncate epoch of a replica give its *history number*, which never decreases with the version within one
history. A replica that contradicts this order relative to the adopted one is set aside, and the file is marked. The mark uses `has_abort`,
because `mark_diverged` forks the file, which would set aside the truncated stripes that are reported later. The adopted replica's number is
stored in `last_aborted_layout_id`, which no release reads without `has_abort`, so it survives a failover and needs no new format.

**Cost.** Such a file needs `accept-loss`, even if the older replica had only count records.

**Still open.**

- If the older replica reports first, it stays adopted. The file is marked, but the later commits are only in the `diverged-*` files.
  The reverse needs a mutation that lowers a stripe's version, which is a format change.
- If the file is changed between the two reports, the fork drops the history number, and the later commit is lost without a mark.
- An older replica with a lower version counts as a stale mirror. The version at the first restore's fork is lost with its metadata, so
  commits that only this replica had cannot be detected. A mark for every such replica would hit each mirror that was merely down.

**Tests.** `test_second_restore_of_a_backup_keeps_a_commit_from_after_the_first`. Expected to fail:
`test_later_history_replaces_an_adopted_replica`, `test_replica_of_the_later_history_is_noticed_after_a_change`,
`test_commit_of_the_older_history_is_kept_or_reported`
