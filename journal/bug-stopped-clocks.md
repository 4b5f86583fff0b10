# A node acts on a stopped clock until its next message (open)

**Found by** a review of the manual, by a model. All three cases now show on real processes, whose monotonic clock a preloaded library holds
back by the length of their pause, as a paused virtual machine does.

| Case | Why no local check helps | What would |
| --- | --- | --- |
| A client answers from its view lease for up to 0.5 s after its pause | Its state and every clock that it can read equal those of a client that was not paused. The commit cannot wait for it beyond its lease. | No view or directory leases: a round trip to the metadata server for each read, `stat` and lookup. Not tried. |
| A data server that is also cut off accepts an expired ticket | The same. The write can never be committed, since its layout has ended. | A round trip to the metadata server for each request, which ends the direct path to the data servers. |
| A write after a stop loses to an earlier one, if the metadata server fails over before the next probe | The new term's clock has no relation to the old one's, so the probe cannot measure the stop. | Asking the data servers for their offsets to both terms, or failing the uncommitted writes to shared files after each failover. The second breaks Continuity; the first was not tried. |

**Tests.** `tests/cluster/test_stopped_clocks.py`, all expected failures.
