# Who may take a lease away, and what overload costs

## Problem

With 4,000 mounts and 50,000 layouts, a failover onto a slower machine ended 77 and 146 leases and failed the job, in 2 of 2 runs. Independent testers, which are models,
then found eight more ways to lose a healthy or paused client's writes. All had one cause: `record_conflict` was called for every recall and every shortage, whoever had caused it.

## Decisions

**A wait has a requester.** `Requester` describes the request that waits, or returns nothing. A recall asks it four times per lease and at its deadline.

| Question | Chosen | Rejected |
| --- | --- | --- |
| When does a requester count? | Its channel is open, it has renewed within half a lease, and its last RENEW does not list the request as abandoned. A command must have sent a frame within 3 s. | An open channel alone: a server that no client reaches has those. A callback that asks before each eviction: it needs a timeout of its own. |
| A requester that is absent for a while | Starts its lease anew, and leaves the conflict queue meanwhile | Keeping its position: a paused requester would block the file until `eviction_timeout`. |
| Background work | Gives up after a lease, and repeats later | Waiting in the queue, which makes programs wait behind it |
| A read on a writable handle | Still conflicts: it must return the holder's writes | Waiting for `eviction_timeout`, which is as long as the library's timeout |
| A writer beyond its quota | Is revoked only while it renews | |

**One clock.** The *counted time* advances by at most an eighth of a lease between two checks, so a pause needs no correction afterwards. It stands still in a general outage,
and while a request has been unserved for an eighth of a lease. Silence has the first rule only, so marks and grace never stop.

**One outage.** Evictions use the failure detector's outage, which counts a failure domain once and ends after ten `repair_delay`s, and wait without limit while every server is absent.
Making the second part an outage for placement too broke four tests of clusters with two servers, whose first returning server then did not sync. The handover offer keeps its own count:
it compares two metadata servers, and stops nothing.

**Priority.** A request that arrived over 50 ms ago, and all later ones, wait in `RequestQueue`, so the sockets drain and renewals are reached. A second connection for renewals
would have doubled the reconnects of a failover. The queue is drained through `post_from_any_thread`; a timer would overtake the frames that it has to wait for.

**Space recalls** run in the background in steps. The client decides what is worth a request: unrequested bytes at once, and stored bytes when they halve the charge.
**Delayed writers** are notified: one for each reason every 100 ms, and two more for each that gets an outcome. Holding the request on the server was rejected, because the layout has to report its stored bytes meanwhile.

**Presumed space** is 256 MiB for each client on a server, because a buffered byte goes there once. It had been 256 MiB for each stripe of each layout. No estimate is both a bound and small:
one client may have been granted all of a small quota. So the estimate applies in full during grace, and is at most half of the room afterwards. A write that needs that half waits for the client's return or its `eviction_timeout`.
Journaling the grants would be exact, but adds records and a wait to each checkpoint.

## Costs

- After a failover with a dead client, the last half of a small quota or cluster is available after 120 s, where an eviction freed it after 10 s.
- A silent client with more uncommitted bytes than half of a quota's room gets `EDQUOT` when it returns, if others have used the rest. Without the failover they would have evicted it.
- A permanent backlog of over 1.25 s postpones all evictions.
- A repair or drain that needs a silent client's grant waits for `eviction_timeout`.

## Wrong guesses

- The first version let the oldest waiter of a reason ask every 5 ms. That alone saturated the simulated server, which takes 5 ms for each request.
- The new timing made `WriteWaitsWhileTheLastInSyncReplicaLeavesAFullDisk` fail for one seed. It had found [two older bugs](bugs/enospc-while-leaving-full-disks.md).
- A new tester, a model, found four regressions of the first version. Each absent requester was noticed only at the head of the queue, so 16 delayed a live one by 50 s. Lock attempts counted for each client, so a retry loop of new clients never evicted. A returning client took a quota of 100 MiB to 135. And an abandoned request stayed on the server, where later calls of its mount would have waited for it; it now fails without an effect.

## Tests

`Node::set_request_cost` gives each request of the simulated metadata server a cost, for which frames of clients wait. See `overload_test.cpp` and `early_eviction_test.cpp`.
