# A node acts on a stopped clock until its next message (partly fixed)

**Found by** a review of the manual, by a model. All cases show on real processes, whose monotonic clock is held back by the
length of their pause, as in a paused virtual machine.

## A write after a stop loses to an earlier one (fixed)

**Cause.** A commit verifies its stamps with the next probe. After a failover that probe reads the new term's clock, which has no
relation to the old one's, and it counted as a verification all the same. The twin: if the old server's clock had stopped, a
client that had not seen that stamped too high, and its earlier write won.

**Fix.** Data servers keep their intervals for ended terms. A client with unverified stamps of such a term reads those intervals
with READCLOCKS as soon as it reaches the new term (`EndedTermVerifier`). A contradiction is a clock violation like any other.

| Case | Rule | Why |
| --- | --- | --- |
| A server's interval is ahead of the client's | Violation, even if others agree | A stopped clock only lags, and a server on the client's machine lags with it. So four are queried at once. |
| It is behind | Violation only if that server has seen the term's clock fall behind | Otherwise its own clock has stopped, which must cost no client its writes. |
| It has missed the term | The latest common earlier term is compared | The same stop shows there. |
| It has restarted | The next four are queried | |
| No server answers | Commits to shared files wait | |

**Cost.** One new method, and four small requests per failover and recent writer. Commits to shared files wait for them: a round
trip, 1 s if one of the four is silent, and about 10 s if only silent servers can have the clock. A server of an earlier version
refuses the method, and the stamps then stay unverified as before. Old intervals widen by 100 to 1,000 ppm on both nodes, so a stop
below 0.4 to 4 ms per second without a probe can be invisible.

**Tests.** `test_write_after_a_clock_stop_and_a_failover_wins_or_fails`, and six scenarios in `clock_test.cpp`.

## Open

Each has an expected failure in `tests/cluster/test_stopped_clocks.py`. The times are from three alternating runs on loopback, on a loaded machine.

| Case | Attempt | Result |
| --- | --- | --- |
| The same write loses if every data server has restarted too, so that none has the old term's clock | Fail the unverified writes | Without any clock fault, each restart of all servers then lost writes and left files incomplete: 21 of 757 simulated seeds failed. Undone; the client logs a warning. Not tried: the intervals of other clients, relayed by the metadata server. |
| A client answers from its view lease for up to 0.5 s after its pause. Its state and every clock that it can read equal those of a client that was not paused. | `ViewLeases` grants no view or directory lease | The test passes. Sequential reads of 4 KiB on a mount took 200 to 415 us instead of 49 to 137 us. Ten of 419 scenarios fail, all of them tests of those leases. Not adopted: it removes the name cache and every read without the metadata server. |
| A data server that is also cut off accepts an expired ticket. The write can never be committed, since its layout has ended. | Each READ and WRITE waits for a probe that starts after its arrival | The test passes. Random reads of 4 KiB took 1,042 to 1,183 us instead of 523 to 1,005 us. At least six scenarios fail, which were not analysed. Not adopted: the metadata server joins the data path, and all I/O stops during each failover. |
