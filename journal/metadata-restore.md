# Restoring metadata that is older than the data

## Problem

Data servers hold the effects of journal entries that a backup lacks. Reading the restore path against
that fact gave four faults:

| Fault | Effect |
| --- | --- |
| A replica outside the backup's placement was deleted | A stripe that had moved entirely was lost |
| A stripe that was empty in the backup was never asked for its version | The replica ignored the next commit as already applied |
| Bytes beyond the backup's size stayed on the replicas | They appeared in place of zeros when the file grew |
| A second restore of one backup reused ids, epochs and cluster time | New files met old logs, and old stamps outranked new writes |

## Decisions

| Question | Choice | Rejected |
| --- | --- | --- |
| A moved replica | It joins the placement as retired; the ordinary repair does the rest | Having `restore` ask the data servers: they must be stopped during it |
| For how long | Until the file's next stripe record | For ever: after a new commit, a replica from the lost history has the same version numbers with other content |
| Bytes beyond the size | Raise the size to the replica's end | A truncate record: one mirror may have given its version to a later commit |
| Two restores | A restore number that data servers store and check | Deriving the ranges from the wall clock. It works for ids, but each failover skips ten minutes of cluster time, and no multiple of wall time that fits in 64 bits stays ahead of that |

A rolled-back etcd member remains undetectable when no quorum of the others runs: it is then in the same
position as a member of a cluster that starts after a power failure.

## Duplicate requests during a restore

Two restore scenarios failed on two heavily loaded cores, while etcd took 400 ms per request. The client repeats a
request after 250 ms, and erasing the journal began with an unconditional write. Its duplicate looked like a concurrent
writer. Erasing is now one conditional transaction, which recognizes its own result.
