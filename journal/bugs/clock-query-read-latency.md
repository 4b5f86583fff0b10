# Clock queries nearly triple the latency of small reads during a checkpoint (specified)

**Found by.** An independent tester, a model.

**Symptom.** While 16 writers saturate four links of 100 Mbit/s, the median latency of a 4 KiB read is 31 to 33 ms. At 4a339d2 it is 11 to 12 ms (four runs each).
The checkpoint takes 8.2 to 8.3 s with both. No promise is broken.

**Cause.** Inferred from the code, not bisected: since 43ef7e9 each READ waits for a READCLOCKS round trip, which passes the queues in front of the peer and of the data server itself.

**Test.** None, because it is a timing. It was measured with `io_latency.py saturated` of [clocks](../reviews/clocks.md).

**Since specified.** Only a server without a [trusted clock](../trusted-clocks.md) makes the query.
