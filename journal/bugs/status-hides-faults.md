# `status` and `fsck` reported health without evidence

Independent testers, models, found five cases:

| Trigger | Shown | Cause |
| --- | --- | --- |
| A chunk is corrupt on every replica | After 30 s both commands exited with 0, while `get` failed | An accepted loss counted as intact, and nothing reported it |
| An etcd follower's disk hangs | `ok`, although stopping one more member stopped the cluster | etcd answers its status call from memory |
| A standby has missed the switch to TLS | `standby`; after a failover it refused everybody | Its reports go through etcd, which has TLS of its own |
| A standby or an etcd member has just exited | `ok` for up to 3 s | Both were only polled |
| An incomplete file is in the trash or in lost+found | A warning that `fsck` lists it, and `fsck` listed nothing | The two used different sets of files |

## Fix

Health tests what a read or a takeover needs.

- A replica records an accepted loss in its log header, so a restart keeps it without reading the data. Its disk reports the count, which is the error `lost_bytes`,
  and `fsck` names the file. The next load of the log finds the chunks again, and the mark ends once they are overwritten.
- An etcd member must answer a linearizable read, which needs its Raft loop and its disk.
- The active server connects to each standby as a client would.
- `status` repeats both probes for the peers that count as healthy. The others are probed in the background, so a hung one delays only one call, by 2 s.
- `incomplete_files` counts the files with a name, as `fsck` does. Nobody can accept the loss of another one.

Comparing the members' applied indexes was rejected: it needs a guess of the lag that is normal. So was a request for reports through the journal, which would let any client cause writes to etcd.

The probes cost one read for each member and one connection for each standby, twice a second and for each `status`.

Still open: a loss that an earlier release has accepted is reported only after the next read or `scrub` of the replica.

Tests: `tests/cluster/test_health.py`.
