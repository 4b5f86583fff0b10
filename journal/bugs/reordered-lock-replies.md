# A connection reset leaked a lock

**Found by** an independent tester, a model. One thread waited for a lock while another unlocked the file. After a reset, the lock outlived the process.

**Cause.** The server ran the unlock first, but answered the resent requests by id. The client concluded that the owner had no lock, and `close` sent nothing.

**Fix.** A lock that is granted while an unlock of its owner is in flight counts as held.

**Cost.** At most one unneeded unlock.

**Test.** `ConnectionResetLeaksNoLock`.
