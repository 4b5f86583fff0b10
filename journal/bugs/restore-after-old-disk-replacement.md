# A restore misses a disk that was replaced under an earlier release (superseded)

**Found by** reading [the fix for replaced disks](restore-after-disk-replacement.md). A stripe gets its first data after the backup, and all its
disks are then replaced while their servers run an earlier release. After the restore, the stripe reads as zeros.

**Cause.** Those releases do not store the incarnation that started with an empty disk.

**Partial fix.** A report is also partial if the server's `first_boot_id` differs from that in the backup. This detects the replacement of all disks of
a server, unless commit 8280f62 or an earlier one has initialized both the old and the new ones. The cost is that of the earlier fix.

**Why it is open.** Those commits store no `first_boot_id`, and commit 24c85e6 copies it to the replacement of one disk among several. The new
`identity` then shows no replacement. Treating every report after a backup of an earlier release as partial would mark intact sparse files.
A backup after the upgrade avoids the case.

**A lead that is no bug.** With two mirrors, one replaced disk and one dead server block all restored files. The dead server may have the only
replica of a later commit, so the wait is needed. The error names it, and `drain` ends the wait.

**Tests.** `tests/cluster/test_restore_replaced_disks.py`. Expected to fail: the parameter `False` of
`test_restore_detects_a_disk_replacement_under_an_earlier_release`.
