# Shares and rate limits of jobs

## Problem

A data server queued each RESERVE by itself, so a job's share grew with its backlog. A checkpoint of 40 ranks beside a job of 400, which wrote ten times as much,
took ten times as long as alone.

## Shares

Each RESERVE and READ names a job and its weight. The scheduler picks a job by start-time fair queueing, and then one of its transfers as before.

Servers behind rate-limited links on one loaded machine, library clients, four files, and a checkpoint for which the links need 4 s. The other job had started first and
never paused. The checkpoints were verified. Stalls in seconds; each figure is one run.

| Ranks of the checkpoint, and of the other job | Before, 4 servers at 32 MiB/s | After | After, 8 servers at 8 MiB/s |
| --- | --- | --- | --- |
| 40, alone | 4.1 | 4.1 | 4.1; strided 4.2 |
| 40 and 400 | 42.3 | 10.4, 11.0, 10.6, 10.0 | 9.5 |
| The same, strided | | 9.8 | 9.4 |
| 100 and 100 | | | 9.0 |
| 100 and 10 | | 8.8 | 8.9 |
| 40 with weight 3, and 400; the links need 5.3 | | 8.2, 7.5 | 7.2 |

The target of 2.2 times holds beside 10 and 100 ranks, and **is missed beside 400, with 2.2 to 2.7 times.** The excess is about the same with weight 3, so it is no error of the share.
The median rank ends after 7.7 s and the last after 9.8. The last ranks probably keep too few batches waiting to use their job's share, while each of their round trips
passes the other job's queue; that was not traced. Credit for the time in which a job had nothing waiting was not tried.

| Choice | Reason |
| --- | --- |
| The client states job and weight | A signed weight in the ticket would enforce nothing, because a WRITE without a grant is served. A layout also outlives a change of the rules, and several jobs may share it. |
| Weights of user and job multiply | Then 1 is neutral for both, and no value is needed for "unset". |
| A job has at most 256 MiB of a server's 320 MiB for READs | That memory is taken in the order of arrival, before the scheduler. A restart would otherwise put all its READs in front of another job's. |

## Rate limits

| Option | Verdict |
| --- | --- |
| Each data server enforces its part of the limit | Not built. The parts depend on the files' stripes and need feedback. Waiting RESERVEs also look like a slow or stalled server, and fill the buffer that a mount's jobs share. |
| Each client gets a rate with RENEW | Not built. It takes several renewals of 2.5 s to divide a limit among thousands of clients that start together. |
| The metadata server keeps one virtual clock per limit, and clients charge their bytes to it | Chosen. It is exact for any number of clients, counts the application's bytes, and costs nothing without a limit. |

A call waits after it has taken effect. A wait before it would let the write of a killed program land minutes later, and would delay a write-back that a recall needs.
