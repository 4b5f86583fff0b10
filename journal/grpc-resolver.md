# A listening socket that gRPC shut down

## Problem

On separate machines, one start in about ten left the cluster without a reachable metadata server. One
server had won the election and kept its leader lease, but logged `cannot accept a connection: Invalid
argument` from its first millisecond. It had never happened on one machine, where etcd's addresses are
numeric.

## Cause

First guess: the new accept loop. But `EINVAL` means that the socket is not listening, and the descriptor
was still open, so something had called `shutdown` on it. `strace` showed gRPC 1.51 doing this whenever a
DNS query fails at once:

```
socket(AF_INET, SOCK_DGRAM, IPPROTO_IP) = 15
close(15)                               = 0
shutdown(15, SHUT_RDWR)                 = -1 EBADF
```

c-ares closes its socket and gRPC then shuts the stale descriptor down. A socket that another thread opens
in between is hit instead.

## Choice

The process selects gRPC's `getaddrinfo` resolver; the same trace then has no such call. Resolving the
names once ourselves would have missed a member that moves to another address.

A server also aborts if its socket stops listening, so that a standby takes over whatever the cause.
