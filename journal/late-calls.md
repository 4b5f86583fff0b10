# Calls that outlast their client's lease

## Problem

A machine is cut off, its job is requeued, and the machine returns. Its blocked calls then [ran on the new job's files](bugs/late-call-damages-requeued-job.md). The
[caller's deadline](bugs/late-request-of-killed-caller.md) did not help, because a caller that still waits repeats its request. Most such calls are blocked in a lookup, so their changing request has not even been sent.

## The rule

A call is *late* if the metadata server has found its client silent since it began, or if the client has a new id. It fails if another client has changed an inode on its path since then.
A descriptor whose layout was taken away only reads and appends if another client has changed its file since the abort.

| Part | Design |
| --- | --- |
| The start of a call | `OriginClock` extrapolates the last renewal, up to the lease's expiry. A call that starts during the silence dates from that expiry: its program knows nothing newer, and a paused mount cannot date its queued requests. |
| A system call with several requests | A request that outlasts the lease passes its origin to the next one of the same thread and system call. For an untraced thread, that is its next change within 10 s. |
| A paused daemon | At the end of a lapse the daemon queues a request of its own. Those before it date from the expiry. Without that, a loaded machine read a third of the queued requests after the renewal, and let them pass. |
| Who has changed an inode | `ChangeHistory` has the last client, its time, and the time of the last other client. It is derived from the records and stored in snapshots, so a failover changes no verdict. |
| The rename of a directory | The server scans the tree, only for a late call. More than 100,000 entries count as changed. |

## Options

| Option | Verdict |
| --- | --- |
| Fail every call that outlasts an eviction | Readers and log writers would fail without any conflict. |
| The client decides that it was absent | After an outage of all servers, the first call to return would fail every other one on its file. Only the server's verdict counts. |
| The table of 16,384 change times | Two minutes of a busy cluster, or one failover, mark every slot. The history of each inode has replaced it. |
| The inode's change time | The returning client's own commit would refuse its rename. |
| Refuse the writes of a silent client that was not evicted | The other ranks of a healthy job change the file too. Not done: a requeued job evicts the client as soon as it truncates or renames the file. |

## Cost

No request or record more. A record has about 10 more bytes, a changing request about 15, and an inode 24 in memory and up to 30 in a snapshot.
An evicted rank that had lost nothing can no longer continue in a file that other ranks have changed meanwhile.

## What remains

- A job that overwrites a file in place, without a truncate or rename and within `eviction_timeout`, can get the blocked write of the old one.
- A call whose path was resolved before the partition, and that waits for a directory's lock in the kernel throughout it, counts as new.
- A write that is refused for this reason marks the file, unless that has been rewritten and renamed, because `ompio` ignores the error. Dating the refusal to the eviction was wrong:
  the evicting truncate may be that of another rank of the same job.

## Commits after a refusal

At first `fsync` and `close` succeeded after a refused write. A recorded history with concurrent faults reported that under its rule `failed-handle`, and a program that checks only `close` would have missed the refusal.
They now fail, as after lost writes, and so do appends.

Open: a tester's job was paused for two leases without an eviction, and its blocked `ftruncate`, `posix_fallocate` and `fchmod` failed because another rank had written the file. A resize that only grows the file could be exempt.
