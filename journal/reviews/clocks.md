# Finds in 43ef7e9, 1579a93 and 843ac32

Found by an independent tester, a model, in b017dc9. The comparison is with 4a339d2. No find justifies a revert.

| | Find | Promise | Script and control | Regression |
| --- | --- | --- | --- | --- |
| 1 | [A notice is lost if both mirrors' disks are full or hang, and they restart](../bugs/unsaved-write-notice.md) | Unchecked writes | `test_unsaved_write_notices.py`, 6 of 6 runs; the control has free space | No; a gap in 843ac32 |
| 2 | [A deposed metadata server's stopped clock validates expired tickets](../bugs/deposed-clock-source.md) | P2 | `test_shared_clock_stop.py`, 6 of 6 runs; in the control only the data server's clock stops | No; a gap in 43ef7e9 |
| 3 | [Small reads during a checkpoint take 32 ms instead of 12 ms](../bugs/clock-query-read-latency.md) | None | `io_latency.py saturated`, 4 of 4 runs | Yes, probably of 43ef7e9 |

## What held

| Check | Result |
| --- | --- |
| `fault_load.py 200 3` | 10,464 verified commits under 54 kills, pauses, partitions and failovers; no error or mismatch |
| `fault_load.py 150 6`, starting with data servers of 8280f62 | 7,851 verified commits under 38 faults; each restart upgrades its server |
| `stored_notices.py` | The notice survives SIGKILL, SIGTERM, a power loss on both mirrors, and one corrupt file. One run each |
| `io_latency.py slow slow_small_queue` | No error on links of 2 Mbit/s in 5 runs. One took 106 s where its repetitions took 47 to 51 s, like those of 4a339d2 |

## Leads

- If the data servers cannot reach each other, a small commit takes 90 ms instead of 10 ms (`io_latency.py peers`, one run). `fetch_peers` resets
  `first_source_index_`, so after each refresh a query waits 20 ms for each of four peers.
- From the code: `handle_write` releases its `WriteGuard` before `verify_expiry` and does not check the fences again. A WRITE that was stored before an eviction can be acknowledged after it.
- From the code: `has_only_local_clock` counts only the four selected peers, although guarantees.md says "no other data server has READCLOCKS".
- From the code: a save that hangs leaves `is_updating` set for its path, so a replacement disk there gets no notices until that save returns.
