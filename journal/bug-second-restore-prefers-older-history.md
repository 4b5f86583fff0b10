# A second restore of one backup replaces a commit with a replica of the older history (open)

Found by an independent tester, a model. The cause is older than 5294ec4, but its count records let ordinary writes trigger it.

**How it shows.** One mirror of stripe 0 is down while a file gets two new stripes after the backup, so only the other mirror has the two
count records. The backup is restored without that server, and a client commits to stripe 0. The same backup is then restored with
`--number 2`, and all servers start. Both mirrors now lack the commit: reads return the older bytes without an error, and `fsck` passes.
That breaks CO26 and the row "Written or truncated" of the restore table. With one count record, or one growth by truncate, the mirrors
differ at an equal version; `fsck` reports that, and a read gives the older bytes once the intact mirror stops. If the stripes were used
before the backup, the commit survives.

**Cause.** Both histories began at the backup, so `find_missed_restoration` assigns them to one `Restoration`, and `merge_entry` takes the
replica with the higher version. It does not compare the restore numbers in their layout ids.

**Test.** `test_second_restore_of_a_backup_keeps_a_commit_from_after_the_first`
