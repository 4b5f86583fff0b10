# A lock broke the file lease of its own caller

Found by an independent tester, a model. A process with a write lease (`F_SETLEASE`) on a mapped file took a lock, and died of SIGIO. No release had the bug.

## Cause

Since [another fix](killed-mount-cannot-exit.md), the daemon drops a file's cached pages by opening it. Any `open` breaks a write lease, even with `O_NONBLOCK`.

## Fix

Only the sole open file description of a file can have a write lease, so it is the caller's. If `/proc` shows a lease on the descriptor of the call,
the daemon sends a notification instead, as it does when the `open` fails. `/proc/locks` was rejected, because reading it stops all locking on the machine.

## Cost and limits

Each invalidation reads two files in `/proc`. With a leased file, the exit of a killed daemon needs the watchdog again.

The lease still breaks if the mount may not trace the caller, or if a write-back finds that another machine has extended the file within a mapped page.
Both follow from the code and have no test.

Test: `test_lock_keeps_the_file_lease_of_its_caller`.
