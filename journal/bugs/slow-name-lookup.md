# One slow host name lookup turned a failover into an outage

An independent tester, a model, found it with host names in the configuration, as the manual recommends. If lookups of the failed metadata server's name got no reply, or the first of two name servers was dead,
no client or data server reconnected within 150 s, and a library's `close` lost its writes.

## Cause

All connections of a process shared Asio's one resolver thread, and each attempt queued another lookup. The C library waits 5 s for a name server, but the search for the active server gives up after 4 s and discarded the late result.

## Fix

`HostResolver` runs at most one lookup for each address, each on its own thread, and keeps the last result. A connection uses that if its lookup fails or takes over 100 ms. Numeric addresses need no thread.

| Fault | `close` during the failover | A later `put` |
| --- | --- | --- |
| No reply for the failed server's name | 0.9 s | 0.4 s |
| The first name server is dead | 0.9 s | 15.4 s |

A new process has no earlier results, so it still waits 5 s for each server that it meets in turn, and may report one as unreachable meanwhile.

Tests: `test_command_reaches_the_metadata_server_beside_a_blocked_lookup`, `HostResolverTest`.
