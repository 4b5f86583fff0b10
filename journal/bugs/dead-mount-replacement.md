# Programs wrote into the local directory while a dead mount was replaced

**Found by** an earlier review, a model, and noted in [mount-helper](../mount-helper.md). A program that retried its output
after a crash of the daemon could create it between the detach of the dead mount and the new mount. The file was then
saved on the local disk, and hidden.

**Cause.** Two steps. libfuse cannot mount on top of a dead mount, because it calls `stat` on the mount point.

**Fix.** The new mount starts in a temporary directory. `move_mount` with `MOVE_MOUNT_BENEATH` puts a clone of it below the
dead one, whose detach then uncovers it.

**Remains.** That flag needs Linux 6.5 and `CAP_SYS_ADMIN`. `fusermount3` offers no equivalent, so without them the gap of a
few milliseconds stays.

**Test.** `tests/applications/test_dead_mount.py`; before the fix, the first five replacements left a local file.
