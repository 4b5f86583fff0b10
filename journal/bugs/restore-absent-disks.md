# After a restore, a stripe on absent disks read as zeros

**Found by** an independent tester, a model. A stripe got its first data after the backup. At the restore, both its servers started
without that disk, or with an empty one, or were drained. The file had zeros there, and `fsck` passed.

**Cause.** Only a server that had not reported at all held a file back. A partial report counted as proof of a hole, and an empty
disk among several did not even make the report partial.

**Fix.** Once as many failure domains as the file has mirrors are partly unreported, a file is suspect if some stripe shows a later
write and another one, within or just after its size, has no data. It waits while a disk may return, and is marked as incomplete
when the disks are replaced or the servers drained. While disks are missing, `fsck` names the servers for every restored file.

**Rejected.** Marking every file with an unwritten stripe: that is nearly every small file. The placement cannot narrow it down,
because the stripe may have moved after the backup.

**Cost.** After such a double loss, a sparse file that was written after the backup needs `accept-loss` too.
So does a dense one that ends at the boundary of a stripe without data, deliberately: its tail may be on the servers that have not reported.

**Remains.** If every stripe that was written after the backup is lost, nothing shows the write, and the file has the backup's content.

**Tests.** `test_stripe_whose_mirrors_are_on_absent_disks_is_no_hole` in `tests/cluster/test_restore.py`.
