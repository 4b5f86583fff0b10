# A restore deleted the mirrors of a file that its backup lacked

**Found by** an independent tester, a model. With a default of one mirror and `--mirrors 2` on the directory, one lost disk then destroyed the recovered file.

**Cause.** Such a file got the default mirror count, and the repair removed the surplus.

**Fix.** It gets at least as many mirrors as any of its stripes has failure domains.

**Cost.** A file whose stripe was being moved keeps one more mirror, until it is migrated.

**Tests.** `test_file_that_the_backup_lacks_keeps_its_mirrors`.
