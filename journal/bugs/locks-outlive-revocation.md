# A requeued HDF5 job failed on the lock of its dead predecessor

**Found by** an independent tester, a model. Its `open` waited one lease and succeeded, and its `flock` then gave `EAGAIN`.

**Cause.** The revocation completed the OPEN up to 100 ms before the periodic check ended the lease.

**Fix.** The request waits for that check.

**Tests.** `LocksOfTheHolderEndBeforeTheRequestThatEvictsIt`.
