# Review of concurrent probes, early space grants and shared `fsync` commits

The reviewer is a model that wrote none of these changes. It read commits defd8eb1, 8b0abf09, 95b9100f, 61ccd8ab and 8c217405, and ran nothing.
It found no way to lose saved data or to return a wrong answer.

| Change | Question | Finding |
| --- | --- | --- |
| The probe runs beside a read | Can the read miss a commit that preceded the call? | No. The probe starts during the call, and the view must be the same at both ends. |
| GETSPACE skips the journal | Can it reveal a record that a failover loses? | Errors, delays and quota grants still wait. A grant without a quota can follow from a pending record that has removed the limit. If that record is lost, the writer exceeds the quota until the new term recalls its grant. Fixed since: such a grant waits too (`RemovalThatAFailoverUndoesAdmitsNoWrite`). |
| Idle layouts return their grants | Can buffered bytes lose their space? | No. The request keeps the held bytes, as after a recall. |
| `fsync` as an `ioctl` | Does it skip what the system call does? | No. Cached pages, another layout and any failed commit lead to the system call. Signals treat both requests as transfers. |
| The reply to a last WRITE waits | Can it deadlock with the inode lock? | No. Ranks that the lock blocks count as idle, and the wait ends 2 s after the last `fsync`. But the reply has begun by then, so a killed rank can take those 2 s to exit, and not the documented 0.6 s. |
