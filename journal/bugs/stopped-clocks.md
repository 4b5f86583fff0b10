# A node acts on a stopped clock until its next message (fixed, with limits)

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

## The same after a restart of every data server (fixed)

**Cause.** Only the data servers kept the clock of an ended term.

**Fix.** Each journal entry carries the leader's time, and a standby keeps the last one of each term with its own time of receipt. That is a
lower bound of the term's clock, which suffices to show a lagging client. A client that gets no evidence from the data servers
sends READCLOCKS to the new metadata server.

**Cost.** About 9 bytes per journal entry, which earlier versions ignore. A stop shorter than the delivery of the last entry stays invisible.

**Tests.** `test_write_after_a_clock_stop_and_a_restart_of_all_servers_wins_or_fails`, `FailsAfterAClockStopAndARestartOfEveryDataServer`.

## A client answers from an expired view or directory lease (fixed)

**Symptom.** For up to 0.5 s after its pause, a client returned old bytes, attributes, names, ends of file and append offsets.

**Cause.** The leases ran on the local clock alone. The state of a paused client equals that of one that was not paused, so only a
message that starts after the call can tell them apart.

**Fix.** Each lease also has an expiry in cluster time. An answer that depends on one waits for a PROBE that starts during the call, and
is given only if the probe's time is below that expiry (`Lease::confirm_validity`). Otherwise, or if no probe is answered, the call sends its
ordinary request. Concurrent calls share a probe and a client waits for one at a time, so a renewal queues behind about one per client.

Removing the leases was tried first. It costs the same round trip, but each call then makes the metadata server sign a ticket and encode a view or resolve a path.

**Cost.** One round trip per append and per cached answer, and those calls wait during a failover from its start instead of after 0.5 s. A metadata
server of an earlier version sends no expiry with directory leases, so the name cache is unused until its upgrade. Three alternating runs on loopback, with 4 data
servers, at a load of 40 to 75 on 32 cores:

| | Before | After |
| --- | --- | --- |
| Sequential read of 4 KiB on a mount, us | 201, 95, 63 | 345, 217, 280 |
| `stat` of a leased file, us | 345, 94, 145 | 417, 132, 461 |
| Append of 100 bytes, us | 61, 30, 25 | 201, 93, 246 |
| `bench checkpoint`, 2,000 clients, strided reads of 512 MiB with 4 KiB records, MiB/s | 98, 194, 453 | 73, 91, 264 |
| Expired leases and failovers in those runs | 0 | 0 |

**Tests.** `test_client_reads_a_commit_from_during_its_pause`; the scenarios with `ClockStop` in `view_lease_test.cpp` and `directory_lease_test.cpp`.

## A data server that is also cut off accepts an expired ticket (fixed)

**Cause.** It compared the expiry only with its own clock. A time in the request cannot help: a request that was sent before the expiry and waited
in the socket during the pause equals one that arrived in time. Only a round trip that starts after its arrival can.

**Fix.** Each READ, WRITE and CONFIRM shares such a round trip, which runs beside its disk I/O (`ExpiryVerifier`). It goes to a data server on another host, and
after a delay to three more and the metadata server. If a peer's clock is past the expiry, the metadata server can overrule it.

| Attempt | Result |
| --- | --- |
| Only the metadata server | It joins the data path, and all I/O stops during each failover. |
| The metadata server first, at 20,000 probes per second for all data servers | Not built: with 200 servers, a read would wait up to 10 ms. |
| One query at a time | Behind a saturated link a request waits for two. Queries now overlap after 5 ms. |
| Counting a WRITE's bytes after the check | A server behind a long queue looked idle, and a client's report moved its stripes in 8 of 16 seeds. They are now counted before it. |

Later replies also made clients wait for their send windows instead of for RESERVEs. The metadata server then missed that links were the limit, and left a slightly
slow disk in 8 of 12 seeds. A queue delay of 15 ms now shows that limit too; 0 of 16 seeds fail.

**Cost.** A reply waits for one round trip between data servers, including the queues of both links. A data server that reaches neither a peer nor the metadata server
refuses I/O at once, not after its lease. The slow-disk scenario takes 10.8 to 10.9 s, as before. On real processes the cost is not measured: the noise of a loaded machine hid it.

**Limit.** Data servers whose clocks stop together confirm each other until their next probe. If all of them stop and are then cut off, their messages equal those of a failover,
in which I/O must continue. Servers of earlier releases have no READCLOCKS; among only those, the local clock decides while the metadata server is silent. [Both are open](peer-clock-limits.md).

**Tests.** `test_data_server_refuses_a_ticket_that_expired_during_its_pause` and the two after it; `ClockPeerTest`.

## A restart of every server (fixed later)

The [fix](../trusted-clocks.md) journals the offset of each term's clock. The first attempt:

| Case | Attempt | Result |
| --- | --- | --- |
| The same write loses if every data server and the next metadata server have restarted too, so that none has the old term's clock | Fail the unverified writes | Without any clock fault, each restart of all servers then lost writes and left files incomplete: 21 of 757 simulated seeds failed. Undone; the client logs a warning. Not tried: the intervals of other clients. They would let a client with a per-user key fail other users' writes, and the other writer may have exited, after which no clock has run through the stop. |
