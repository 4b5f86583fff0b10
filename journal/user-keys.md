# Confining the holder of a per-user key

## Problem

A per-user key fixed only the user id. The groups came from the request, so `unshare --map-group` opened any group's
directory. A path could also start at any inode id, which skipped the search permission above it, and ids are consecutive.

## Groups

| Option | For | Against |
| --- | --- | --- |
| In the key | The MDS needs no user database | Existing keys have none. One key cannot be revoked, so nobody could be removed from a group. The handshake changes. |
| Looked up by the MDS (chosen) | Existing keys and clients work; a removal takes effect in 30 s | The MDS machines must know the users, and a lookup can block |

Lookups run one at a time on a worker thread. Only requests with a path wait for one, so a hung directory service ends no
lease. The server's list replaces the claim. An intersection would let a user leave a group that mode 0606 excludes.

## Paths that start at an inode

Checking the directories above the inode is not enough: POSIX lets a working directory or a descriptor outlive a `chmod`
above it, and a mount names both by id.

| Option | Verdict |
| --- | --- |
| The MDS remembers what each client has reached | Unbounded, and a failover would give `EACCES` in a working directory |
| Only MACs in replies | Older mounts send none, and would stop working |
| A searchable path, an open handle, or a MAC (chosen) | Stateless. The MAC covers the client id, so an eviction ends it. |

Files had no parent, so the state now indexes their links. The check runs once in the dispatcher, for every request with a
location, so a new method cannot omit it. Other keys skip it, since they may act as user 0 anyway.

## Other fields that were taken on trust

| Request | Fault |
| --- | --- |
| SETLOCK | An unlock returned the size of any file id. A handle without read or write access could lock. |
| READDIRECTORY | It returned attributes without search permission. |
| OPEN | `execute` gave a readable ticket without read permission. |
| WRITE | A stamp far in the future outranked all later writes. |
| MARKINCOMPLETE | A false last stamp let an old ticket mark a rewritten file. |

Layout ids were already checked against the caller's client, and CONNECT needs the client's random verifier. Left as they
are: reports of unreachable servers and reservations, which cost only speed, and the client names in `status`.

A test found that a client sent its commits as the process's user, so they failed if another user ran it with the key.
