# Shared prefetching, time bounds in READ replies, and packed commits

A model that had not written these changes reviewed them. It found no defect. The time bounds were [removed later](../restart-reads.md#the-probe), for a stale read after a shared clock stop.

| Read | Question | Finding |
| --- | --- | --- |
| `Handle::read_current_view`, `Lease::record_time_bound` | Can a reading from before the call confirm a view lease? | No: only READs that are numbered after the call's start count, and only in the link's term. |
| `ReadAhead`, `ReadStream` | Can a stream get bytes of an older view from another stream's prefetch? | No: streams share only within one generation, which is compared again after the wait. |
| `ExpiryVerifier` | Can a request use a clock query from before its arrival? | No: a query takes its waiters when it starts. |
| `CommitChecker`, `unpack_counts` | Does the cache outlive a change of health or placement? Can counts exceed the stripes? | Each change of health, server or stripes clears it. The indexes are checked. |
| The fence checker's rule for a soft layout that CONNECT omits | Is it weaker? | No: the client has closed that layout, and a close request already counted that way. |

Four processes on one mount overwrote 4,096 strided records of 3,992 bytes with numbered generations. Eight on another mount read them through read-only descriptors. Each record had to be whole, and at least as
new as the last closed generation and as that reader's previous read. Meanwhile the reading mount and the active metadata server were paused for 2 s, and that server and data servers were killed.

| `trust_clock` | Faults | Generations | Reads | Wrong |
| --- | --- | --- | --- | --- |
| `true` | 14 | 57 | 1,187,328 | 0 |
| `false` | 14 | 56 | 204,800 | 0 |
| `true`, with a checker that expects one generation too many | 1 | 4 | 48,640 | 48,624 |

Not tried: stopped clocks, erasure-coded files, and more than five data servers. The code of combined WRITEs was not read; the run only used it.
