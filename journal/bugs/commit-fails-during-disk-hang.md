# A commit failed at once while the disks of both mirrors hung

- **Found by** an independent tester, a model. One disk of each server hung for over 30 s and returned intact. Meanwhile `close` gave `EIO`, and the uncommitted writes were lost.
- **Cause.** Each server had taken its disk out of use. `Replica::confirm_batches` reported `kDataLost` once every peer had answered without the batches.
- **Fix.** It answers `kNotReady` while this server or a peer has a disk that is not in use. Peers already report that, and it also holds for a disk with I/O errors and after a restart.
- **Cost.** If the batches really are lost and one of those servers has a failed disk, the commit fails at `operation_timeout` instead of at once.
- **Tests.** `test_commit_waits_for_the_hung_disks_of_both_mirrors`, `SeveralDisksTest.ConfirmWaitsForBatchOnHungDisk`, and the tester's `hang_scenarios.py` with `all` and `one,empty 3`.
