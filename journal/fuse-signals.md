# Signals end blocked calls on a mount

## Problem

With the servers stopped, `ls`, `df` and `dd` outlived SIGKILL until `operation_timeout`, 120 s. Slurm drains a node
after 60 s. Once the mount has read a request, the kernel waits for its reply, whatever signal arrives.

## Which signals

The kernel sends one INTERRUPT per request, for the first signal, and does not name it.

| Option | Verdict |
| --- | --- |
| `EINTR` for each INTERRUPT | The kernel does not restart a FUSE call, even under `SA_RESTART`. Every timer would cause errors. |
| The same, after the call has been blocked for a while | A profiling timer would turn a failover into an application error. |
| Read the thread's pending signals from `/proc` every 100 ms | Chosen. It also finds a SIGKILL that follows a SIGALRM, for which no INTERRUPT comes. |

A signal that terminates the thread always ends the call. A caught SIGINT, SIGTERM, SIGHUP or SIGQUIT ends it if it stays
blocked for 0.5 s more and, for data calls, no transfer of the mount has ended meanwhile: a job that writes its checkpoint on
SIGTERM must survive a slow link. Other caught signals wait, as on a local disk.

`/proc/PID/stat` waits for an `exec`, which can wait for the mount's FLUSH. The monitor reads `status`, and `stat` only for a
thread that is exiting.

## How the call ends

Cancelling the handler's task would abort a commit halfway, and lose acknowledged writes. So the monitor writes an error reply
to `/dev/fuse` itself, and the handler runs on. libfuse's request stays valid, the kernel refuses the second reply, and the open
handlers already clean up after a refused reply. No handler changed, and a request that never blocks is not registered.

A handler that runs on is a hazard of its own. The write of a killed rank could wait out a partition, continue under a new lease
and overwrite the restarted job's data. So tasks carry a `Precondition`, which the client checks just before it buffers a write
or transmits a change. One atomic word then decides between the handler and the monitor:

| First | Result |
| --- | --- |
| The signal | `EINTR`. The call never takes effect. |
| The effect | `ETIMEDOUT`, which already meant an unknown outcome. The request is not sent again. |

`close` always reports `ETIMEDOUT`: Python and others take `EINTR` from it for success.

Some requests must not overtake a handler that runs on. RELEASE would free its handle, a FLUSH would miss its lock, and its late
unlock would end a new lock. `ActiveRequest::must_wait_for` lists the pairs.

## Waits in a row

A grace of 0.5 s per request adds up: a killed process closes its files one at a time, and killed ranks get the inode lock for
`fsync` one at a time. So after one killed thread's call has ended, others get no grace for 0.5 s.

`dd` still hung after SIGINT: its `fsync` was interrupted, and its cleanup then blocked in `close`, with no signal pending. For 5 s after
an interrupted call, that thread's closes therefore count as interrupted too.

Measured with stopped servers and a load average above 100, from the signal to the exit of `ls`, `df`, `cat` and `dd`: at most 0.32 s for
SIGKILL and 0.52 s for SIGINT, except 1.07 s for `dd`, which needs two interrupted calls.
Writing 3 GiB under a caught SIGTERM every 10 ms gave no error.

## A process that is already exiting

The kernel discards signals to a process that is already in `exit`. Its closes wait for their commits, because an exit status
of 0 must not precede them. They are released at once only if the status is not 0 and a signal has just interrupted that thread.

Otherwise the wait was `operation_timeout`, and nothing shows whether Slurm has sent SIGKILL meanwhile. It now ends after 40 s without a
transfer. A short limit for a status other than 0 was rejected: `diff a b >out` exits with 1, and during a failover the next step on another
machine would read an empty file. That can still happen after an outage of 40 s, where it took 120 s before.
