# Checking the promises from the outside

## Problem

The simulator checks the protocol logic, but not sockets, disks, FUSE, preload, etcd or threads. A
check on real clusters sees only calls and results, and does not know when a write committed: a recall
or another client's read can commit it before `fsync`.

## Options

- A general linearizability search (Porcupine, Knossos). Rejected: the model is not linearizable
  (close-to-open reads, writes that may be lost), and the search is exponential in the concurrency.
- One unique value per write, and rules that need no search. Chosen. A read tells which write it saw;
  seeing a write proves that it and all earlier writes of its handle were committed by then. That turns
  atomicity into the same rule as durability: a write known to be committed must be visible or
  outranked. Outranking edges plus real-time edges must be acyclic, which catches diverging mirrors.

Cells are 8 bytes. With byte-sized fragments a read cannot name its write, and with odd cell sizes a
legal read can tear a cell at a stripe boundary. A sequential test against a byte array covers
arbitrary alignment instead. Files are replaced every 2 s, because the visibility rule costs
reads × writes per file.

The library runs in a child process behind a pipe rather than through ctypes, so that the recorder
survives a killed client, sanitizer builds need no preloading, and the same process can send raw frames.
The pipe widens each call's interval by tens of microseconds; the POSIX clients have no such gap.

## Partitions

A namespace and a veth pair per node would need `cluster up` to know about them. All nodes share
loopback instead: each runs under its own group id, nftables copies the id of a connection's initiator
into the conntrack mark, and an input rule drops by mark and port. Dropping on output would return
`EPERM` to the sender, which a real partition does not.

## Power loss on one machine

SIGKILL keeps the page cache, so it cannot show a missing `fdatasync`. `EXT4_IOC_SHUTDOWN` without a
log flush, on a loop device per data server, discards unsynced data and directory entries.
