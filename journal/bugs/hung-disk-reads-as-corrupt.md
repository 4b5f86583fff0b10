# A read failed as corrupt while the only intact mirror's disk hung

- **Found by** the simulator, with seed 609. One mirror had a new, empty disk. The other's disk hung for longer than `disk_timeout`, and returned intact later. A read between those events failed at once.
- **Cause.** The server had taken the disk out of use. Its empty replica on another disk found no source, and reported the data as lost.
- **Fix.** Until such a disk is in use again, its server answers `kNotReady`, so the read waits as for a server that is down.
- **Cost.** Meanwhile, a read of data that really is lost ends at `operation_timeout` instead of at once.
- **Test.** That seed of `simulated_cluster`, which fails without the fix. Later changes can shift the seed. On real processes, `hang_scenarios.py` of an independent tester, a model, reads
  every saved file during such a hang; the test suite has no such read.
- **Two gaps of the fix,** which that tester found by reading. The wait never ended for a disk that stayed dead, so reads of lost data always timed out; it now ends 15 minutes after the disk
  was taken out of use. A restart forgot the hang; a disk that does not open within `disk_timeout` now counts as hung. A replacement already ended the wait.
  Tests, in `SeveralDisksTest`: `ReadStopsWaitingForDiskThatNeverReturns`, `ReadWaitsForDiskThatHangsAtStartup`, `ReadStopsWaitingForReplacedDisk`.
- **A twin,** from seed 295: a replica with the right version and a lost chunk still answered `kCorrupt`. Every such answer to a READ now becomes `kNotReady` while a disk hangs.
