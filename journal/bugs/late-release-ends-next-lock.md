# The late release of a closed descriptor ended the next descriptor's lock

**Found by** an independent tester, a model. A process locked a file with `flock` or `F_OFD_SETLK`, closed it, opened it
again and locked it. Another machine then got the same exclusive lock, in 36 of 37 attempts and without a fault.

**Cause.** The kernel derives the owner id of such a lock from the address of its `struct file`. It frees that before the
mount has processed the RELEASE, and the next `open` reuses it. The RELEASE then unlocked the new lock.

| Option | Result |
| --- | --- |
| An owner id per handle | Right for `flock`. A record lock request does not say whether its owner is the description or the process, and a process's locks span handles |
| The new lock waits for the RELEASE | Hangs if the guess about the kind is wrong |
| The new request performs the old handle's unlock first | Chosen |

**Fix.** Two live descriptions never have one address, so another handle with the same owner is closed. For a record
lock, the caller's system call tells `F_OFD_SETLK` from `F_SETLK`. If the mount may not trace the caller, the mark from the
earlier `close` does. A release keeps the handle's mutex until its unlock has returned, so the new lock cannot overtake it.

If neither shows a description, the owner moves to the new handle with its locks, which may then last too long but never end early.

**Cost.** A lock request visits the mount's other handles of the file.

**Test.** `test_release_of_a_closed_descriptor_keeps_the_next_lock` in `tests/applications/test_lock_release.py`. Its `ofd`
case failed before. The `flock` case needs thousands of queued releases to fail, and shares the code.
