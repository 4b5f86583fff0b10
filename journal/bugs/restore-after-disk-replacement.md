# After a restore, a stripe on a replaced disk read as zeros

**Found by** an independent tester, a model. A stripe got its first data after the backup, and then lost all its disks. If they were replaced
before the restore, or the restore was repeated, the file had zeros there, and `fsck` passed.

**Cause.** An empty disk made a server's [report partial](restore-absent-disks.md) only in the process that first saw it.

**Fix.** `identity` keeps the last incarnation that started with an empty disk, and the inventory reports it. The report is partial if that
incarnation follows the backup and is not the one with which the server was added, which the server list now has. Comparing `first_boot_id` with
that of the backup would miss one disk of several, and servers that the backup lacks.

**Cost.** Nothing shows whether a repair finished between two replacements. So after as many as a file has mirrors, a file that was written after
the backup needs `accept-loss` if a stripe within or just after its size has no data. A backup after the replacement avoids that.

**Limit.** A replacement [under an earlier release](restore-after-old-disk-replacement.md) may leave no trace.

**Tests.** `test_restore_after_a_disk_replacement_returns_no_zeros` and `test_repeated_restore_keeps_the_mark_of_a_lost_stripe` in
`tests/cluster/test_restore_evidence.py`; the first three in `tests/cluster/test_restore_lost_history.py`.
