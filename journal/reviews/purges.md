# Tester "purges": `find`, `purge` and access times (commit ea043667)

Real processes on one loaded machine, with ages of seconds; each case ran once. The server removed no file that it must keep.
Both bugs were in the command's handling of `PATH`. Their tests, in `tests/applications/test_find.py`, fail without the fixes.

## Fixed

1. **`purge .` outside a mount purged the whole file system.** A relative path that leads onto no mount starts at the root, so a
   script whose `cd` had failed selected every old file. `leasefs rm -r .` was already refused. `purge` now refuses such a path.
2. **`purge LINK/` followed the symbolic link**, although `purge LINK` was refused. The shell pattern `/scratch/*/` produces such
   arguments. Both commands now refuse them. Links in earlier components of `PATH`, as in `LINK/.`, are still followed.

## Open

- **The first read of a file in a day waits for the journal.** One reader of small files took 6.0 ms per file in place of 4.0. With
  100 ms added to each sync of etcd, it took 593 ms in place of 3.2. The design chooses this, so that a failover loses no read.
- From reading the code: a mount that stays silent until it is evicted no longer protects its open files, which count as closed then.

## What held

| Case | Result |
| --- | --- |
| Open through a mount, write-only, after repeated cached reads, as a mapping without a descriptor, in the library, under `leasefs run`, on a paused mount | Kept, with `trust_clock` true and false, also after a failover. A mount that was paused directly after such an open: only with the default. |
| Just read by a mount, `get`, the library or `leasefs run` | Kept |
| Written, renamed or read during the purge; a directory moved out and replaced by a link; just undeleted | Kept |
| A user's key with a sticky directory, ACLs and an unreadable directory | Removes only what `rm` could |
| Stored by 071fcf7 before an upgrade; restored from a backup | Kept, and counted as uncertain |
| 1,465 random entries with newlines and non-UTF-8 names, 14 filters | The same output as GNU `find` |
| 32 odd ages, sizes and users | Refused with the cause, or parsed as documented |
| Full metadata | Old files can be read, and `purge` works |
| Failover after reads of old files | The standby has the new access times |

The existing tests that count requests or journal records use new files, for which no access time is due. None of the new tests sleeps on real time.

Not tried: files in lost+found, ages of days on real clocks, a full etcd with old files, and the speed target.
