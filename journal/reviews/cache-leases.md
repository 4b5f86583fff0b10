# Cache leases and deferred opens

A review by a model that wrote none of this code, of commits 610bd8b4 and 61bbc1d1. It read the metadata server's and the session's parts, not the mount's kernel timeouts, and ran nothing.

| Find | Effect |
| --- | --- |
| A healthy mount whose cache lease has lapsed gets no callback, so its deferred opens rely on the retention of a removed file until its next DEFEROPENS, for up to 2 s. A shortage of space or quota ends that retention. | `ESTALE` on an open descriptor, without a fault. No wrong bytes. The author confirmed it. |
| A revocation is confirmed although an open that it should complete has failed. | The same, if the file is then removed |

No stale answer was found in these cases:

- Each request that changes an entry or attributes calls `check_changes`, and a file with a writable layout gets no lease.
- Overlapping revocations of a listing and of its directory, a reply that a revocation overtakes, and the overflow of a client's revocations.
- A file with names in two leased directories, and the rename of a listed directory.
- A failover with deferred opens: the client returns the layouts that its old tickets restore.
