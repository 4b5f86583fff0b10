# A restarted mount forgot a lost lock

**Found by** an independent tester, a model. The daemon was killed under `flock FILE SCRIPT`. Another machine took the lock and saved a value, which the script then replaced through the new mount.

**Cause.** Only the daemon's memory had the locked files.

**Fix.** The daemon keeps an empty file in `/run` for each exclusively locked file. Its successor at that mount point refuses changes by the processes that still have such a file open, and by their descendants.
The alternative, that the watchdog kills the holders, would end login shells, and fails if it is killed too.

**Cost.** A local `open` for the first exclusive lock of a file, and an `unlink` for the last unlock. A mount at another path, or of a user without `/run/user/UID`, knows no earlier holders.

**Test.** `test_next_daemon_refuses_the_holders_of_lost_locks`.

Expected to fail, for what is still open: `test_mount_at_another_path_refuses_the_holder_of_a_lost_lock`.
