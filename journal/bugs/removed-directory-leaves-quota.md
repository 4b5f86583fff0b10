# A removed directory was charged to no quota

**Found by.** An independent tester, a model.

**Symptom.** After `rm -r` of a directory with a quota, its open files grew to 64 MiB under an outer limit of 8 MiB. At
a reached limit, `undelete` of a directory failed although its files still counted there.

**Cause.** Removing a directory detached it with the charges of its unlinked files, and a directory in the trash counted
nowhere, so it had to enter the quota again.

**Fix.** A removed directory is charged like a removed file, and passes the charges of its unlinked inodes to the next
quota above. Moving an inode without bytes into a quota no longer needs a free byte.

**Cost.** Removing a quota's directory that has unlinked files scans all charged unlinked inodes once. Directories in
the trash count toward directory file limits.

**Test.** `test_removed_inner_quota_counts_toward_the_outer_one` and `test_undelete_at_a_full_quota` in
tests/applications/test_quota_limits.py.
