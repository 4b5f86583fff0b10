# Stragglers in the send window, and changed tests

A review by a model that had not written the code. It read the changes, and ran nothing.

## The send window

It found no way to lose a write or to return a wrong byte. A straggler only stops counting toward the window: its memory still counts toward the write buffer,
and the commit still waits for every acknowledgement. The weight that is added and removed is the same, since a sealed batch does not grow.

| Remark | Effect |
| --- | --- |
| A batch stays a straggler if a new placement voids its acknowledgements | Up to three further windows are in flight during a resend |
| A recall may await four windows from the slow server | Progress reports cover that wait |

## Changed tests

| Test | Verdict |
| --- | --- |
| `check_epochs` in `test_outages.py` | Weaker: a false verdict of slowness outside the failed rack now passes. The simulator keeps the exact counts. |
| `expect_refused_finish` | As strict: every attempt must be refused. |
| `test_standby_replaces_a_server_that_most_clients_cannot_reach` | It no longer covers several clients of one per-user key, for which no standby takes over. It adds the count of handovers. |
| `test_replacement_of_a_disk_that_hung_at_the_start_is_used` | As strict; only its timeout is longer. |
| `directory_lease_test.cpp` | The bound follows the longer lease: an unreachable holder delays a change by 1.3 s in place of 0.3 s. |

The review did not read the diffs of the other changed tests.
