# `munmap` ended a later record lock

**Found by** an independent tester, a model. A `close` failed on the write-back of a mapping. The process opened and locked
the file again and then removed its old mapping, and another machine got the same exclusive lock.

**Cause.** After a write-back error, `fuse_flush` returns without sending FLUSH. The process stayed among the lock owners of the
old handle, and its RELEASE unlocked everything of that owner.

**Fix.** An owner that locks through another handle of the file moves to that handle.

**Remains.** The lock from before the failed `close` lasts until the mapping is removed, or the process closes another descriptor
of the file. The mount does not learn of that `close`.

**Test.** `test_removal_of_an_old_mapping_keeps_a_later_record_lock` in `tests/applications/test_lock_release.py`.
