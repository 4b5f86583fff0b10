# Disks that were replaced before the backup marked intact files

**Found by** an independent tester, a model. Two servers each got a new disk without a restart, before the backup. The restore marked an intact sparse file.

**Cause.** Only a registration dated [a replacement](restore-after-disk-replacement.md), and an empty disk causes none. The next one followed the restore.

**Fix.** A server that is up dates it with its current incarnation, which is no older than the failure of the previous disk.

**Cost.** One write of `identity` on each disk.

**Test.** `test_disks_that_were_replaced_before_the_backup_mark_no_file`.
