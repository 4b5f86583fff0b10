# Revoking a key, and root squash

## Problem

Every key derives from the server key and its role, so all client machines had one key, and a lost one meant stopping the cluster.

## Decisions

| Question | Chosen | Alternative |
| --- | --- | --- |
| What distinguishes two keys of one role | A serial number in 15 spare bits of the handshake; 0 gives the earlier keys | Names would read better, but change the size of the handshake, and so break a rolling upgrade. |
| Who refuses a revoked key | The metadata server, for each request | In the handshake, every data server would need the list, and open connections a second mechanism. File data needs a ticket, so the fence of an eviction suffices. |
| Where root squash is set | In the same table, per key | A mount option binds only those who want it. A flag in the key file needs new keys on every machine. |
| Which clients have the key | Those whose connection has it | Storing it with each client misses those of format 1. After a failover, the command instead waits for the others to reconnect, or for their tickets to expire. |

An evicted mount reports its lost writes after the eviction. If the revocation refused that report, the lost bytes would read as zeros without an error, so
that one method stays open for ten minutes.

FUSE requests carry no capabilities. The mount asks with `capget`, one system call beside the read of the caller's groups from `/proc`, and compares
user namespaces only if the capability is set: any user has all capabilities after `unshare -r`.
