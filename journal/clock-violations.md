# Clocks that stop or drift

## Problem

Stamps order writes only while each client's interval contains the cluster time. After a clock stopped for 0.3 s, the earlier
of two writes won 10 of 10 times, and with a drift of 500 ppm 24 of 60 times. The probes saw the contradiction and
silently replaced the interval.

## Drift

| Option | Verdict |
| --- | --- |
| Keep 100 ppm, and fail transactions beyond it | A machine with a poor oscillator fails its jobs |
| Allow for 1,000 ppm always | 4,000 clients probe every 200 ms, so each write would wait 200 us longer on average |
| Start at 1,000 ppm, and narrow to the measured rate | Chosen: an ordinary clock ends at the old 100 ppm |

Wrong guess: that the allowance could always include zero. With a simulated drift of several hundred ppm and a round trip
of 50 us, a write then took 126 us; centred on the measured rate it takes less than 80 us.

## Stops

A stopped clock also stops the timers, so nothing local reveals it. The earliest evidence is the next probe, and the write
after the pause has usually returned by then. It can still be kept from committing.

| Option | Verdict |
| --- | --- |
| A probe before each write | The round trip that stamps exist to avoid |
| Check the commit's own reply | A lagging clock shows only in the reply, after the commit point |
| A probe that starts with the commit, beside the last batches | Chosen: no added latency unless the batches are already durable |

A violation fails every uncommitted transaction with competing stamps, also one that an earlier probe had passed: a slow
probe hides an error as large as its round trip. An only writer competes with nobody. It needs stamps above the time of its
grant, which the reply carries, and a commit after its last stamp, which the metadata server checks. So one process that
writes its own files survives a live migration, and small files pay for no probe.

No probe can verify the stamps of an ended term, so the data servers do: [bug-stopped-clocks.md](bugs/stopped-clocks.md).
