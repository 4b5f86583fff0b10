# `chmod -R` on a full cluster stopped all reads

- **Found by** an independent tester, a model. After a `chmod` of 8,000 files, no READ got a reply, a removal freed nothing, and each server logged 20,000 errors per second.
- **Cause.** The stripe records used up the reserve. A store with an unwritten record was never unloaded, so these stores held all permits of `open_logs`, and retried every 10 ms.
- **Fix.** After `ENOSPC`, a disk tries no record until it has 64 KiB free. Meanwhile a store is unloaded with its unsynced records, which return to the replica's queue.
  The next load applies them again, and maintenance loads it once there is room. The metadata server keeps the records until then, as before.
- **Cost.** About 50 bytes of memory for each such record.
- **Test.** `ManyFilesTest.RecordsOnAFullDiskBlockNoReadAndAreStoredLater`.
