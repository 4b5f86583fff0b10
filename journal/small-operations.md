# Small files and history records

One machine with 32 cores, 8 data servers and three etcd members on one disk; 32 clients unless stated.

## What bounds them

A journal append takes 1.7 to 2.2 ms, and 3.5 ms while data servers remove logs. One append runs at a time, and with
several clients the next starts at once. A request thus waits for the rest of one append and then for its own. Clients
that send a request after each reply form two alternating groups, and wait for two whole appends.

| Operation | Sequential steps | Appends alone, one per step, ms | Two per step, ms | Measured median, ms |
| --- | --- | --- | --- | --- |
| Create | OPEN, a new log on both mirrors, LAYOUTCOMMIT | 4.2 | 8.4 | 11.8 to 12.8 |
| Read | OPEN, READ | 2.0 | 4.0 | 4.1 to 4.3 |
| Remove | REMOVE | 3.5 | 7.0 | 7.1 to 7.4 |
| History record | Twice WRITE and LAYOUTCOMMIT; two barriers | 3.4 | 6.8 | 11.6 to 13.3 |

So the rates are bound by latency, and sharing every append perfectly would at most double reads and removals. The
data servers' steps were not timed separately.

## Tried, and not kept

Operations per second. Each variant ran four times, alternating on one cluster, and every run was verified.

**An append waits for returning clients.** After an append of n records, the next waited for n more, for at most a
fraction of that append's duration and 2 ms. Medians of 40 files per client and 50 records:

| Longest wait | Create | Read | Remove | History |
| --- | --- | --- | --- | --- |
| None | 2,173 | 8,158 | 6,559 | 84 |
| A third | 2,153 | 7,218 | 6,980 | 83 |
| Half | 2,091 | 7,265 | 8,152 | 80 |
| All | 2,049 | 7,239 | 7,767 | 76 |

Only a remover returns soon enough. Every other workload pays for the wait.

**The close of a read-only layout starts an append only after 1 ms.** Wrong guess: that a lone reader's next OPEN waits
behind the append of its previous close. Its 2.6 ms per file already include only one append.

| Reads | Without | With |
| --- | --- | --- |
| 1 client | 290, 407, 416, 363 | 306, 443, 386, 347 |
| 4 clients | 1,022, 1,427, 1,383, 1,159 | 1,121, 1,361, 1,174, 1,106 |
| 32 clients | 6,295, 7,376, 8,829, 7,302 | 7,202, 8,121, 7,868, 7,097 |

`GOMAXPROCS` of 1, 2 or 4 for etcd changed no rate beyond the noise, in one run each.

## Not built

- **Two appends in flight** would shorten the wait from two appends to at best one and a half. The second append would
  need a condition on the first one's content, because the head's index does not show which server wrote it.
- **Answering a read-only OPEN before its record is durable** would leave little more than the READ. But a successor might
  not know the layout, and could then delete the open file or skip a fence
  ([journaled-layouts.md](journaled-layouts.md)).
