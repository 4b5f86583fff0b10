# Opening a sparse file gave ENOSPC on a nearly empty cluster

**Found by** an independent tester, a model. A sparse file had been overwritten often, or written after a backup that was then restored. While it was
open for writing, every write to its servers failed. This came with the fix of [bug-replacement-space-of-idle-files.md](replacement-space-of-idle-files.md), and was in no release.

**Cause.** The room for a replacement rested on the metadata server's estimate, which counts each written byte as a filled hole, and a restored file as dense.
Only a change of a replica corrected it. The estimate is also too low where the data lies in few stripes.

**Fix.** Heartbeat replies ask the servers for the sizes of a reopened file's replicas. Until the answer the estimate holds, limited to the server's used space,
and a write that does not fit waits for up to 3 s.

**Cost.** A few bytes per replica in one or two heartbeats. An unloaded replica counts with its garbage. For data servers of earlier releases, only the limit applies.

**Test.** `test_reopened_sparse_file_keeps_only_the_room_for_its_data` in `tests/cluster/test_space_limits.py`.
