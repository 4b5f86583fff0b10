# After a restore, a stripe on a removed disk read as zeros

**Found by** an independent tester, a model. A stripe got its first data after the backup. Its disk was then removed from `data_dir`, or
replaced while no metadata server ran. After a restore, `get` returned zeros for it.

**Cause.** Only an empty directory at a known path counted as a lost disk, and only a registration saved that.

**Fix.** At the start, a disk also counts as lost if the newest `identity` lists more directories than are configured or found at a new
path. A `DirectoryRecord` with checksum 0 stores the loss until a registration sets `empty_disk_incarnation`.

**Cost.** A planned removal has the [cost of a replacement](restore-after-disk-replacement.md) until the next backup.

**Limit.** A removal under an earlier release is not recorded. Directories are counted, so a disk that was removed earlier and returns in
the start that removes another counts as a moved one.

**Test.** `test_restore_after_a_disk_change_returns_no_zeros` in `tests/cluster/test_restore_lost_evidence.py`.
