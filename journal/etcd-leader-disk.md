# A slow disk under etcd's leader

## Problem

With 1.2 s per sync on the leader alone, a checkpoint of 12.5 s took 65 s, and with 100 ms, 17.6 s. Raft moves its leader only when heartbeats stop.

| Option | Result |
| --- | --- |
| Rotate the leader whenever appends are slow | Cannot tell a slow disk from load, and each move drops the proposals in flight. Not built |
| Sample each member's sync metric all the time | A TLS handshake and a page of metrics per member and second, for a rare fault. Not built |
| Sample it only while an append takes over 100 ms | Chosen |

The leadership moves to the fastest member if the leader's mean is above 50 ms and 8 times that member's. The first sample has only the means since the
members' starts, so the move normally follows the second one, 0.5 s later.

## Tests

`test_leadership_leaves_a_slow_disk` delays the syncs with strace. At 200 ms it times out on commit 071fcf7. At 1.2 s it also passed there, because etcd held an
election by itself, which the measurement above had not seen.
