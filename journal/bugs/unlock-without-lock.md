# An unlock without a lock committed nothing

- **Found by** an independent tester, a model. Lock, lock, unlock, write, unlock and an eviction lost the record, in the library and on a mount.
- **Cause.** `OpenFile::set_lock` returned before its commit if the owner held no lock. The mount's `flock` had a second such shortcut.
- **Fix.** Every unlock commits. Without a lock, writes that timed out give `EIO`: with `ETIMEDOUT`, the first attempt, a program that repeats
  its unlock never stopped, which 25 of 4,000 simulation seeds showed.
- **Cost.** Such an unlock takes a commit if the handle has uncommitted writes, and reports their loss.
- **Test.** `test_unlock_without_a_lock_commits` and `test_unlock_without_a_lock_commits_on_a_mount` in `tests/cluster/test_library_losses.py`.
