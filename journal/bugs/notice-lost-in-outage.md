# A tail that was lost in a metadata outage needed no rewrite

- **Found by** the author of the write notice, a model; see "Late writers of the head" in [bug-unreported-loss.md](unreported-loss.md).
  A client wrote the tail while no metadata server ran, and crashed. A later write of the head let the file replace another.
- **Cause.** The write returned after a tenth of a lease, and only the client had the notice.
- **Fix.** If the LAYOUTGET is unanswered after half of that time, the client gives the notice to the replicas of the write's last stripe (RELAYNOTICE).
  They repeat it beside each heartbeat (FORWARDNOTICES) until a metadata server has journaled it. A new term keeps the crashed client's layout for a lease, so it arrives before the abort.
- **Rejected.** Waiting for the metadata server would stop writes during a failover. Assuming an unknown end for each client that does not reclaim would
  refuse the first checkpoint of every requeued job after a power loss.
- **Cost.** Two new methods. While the metadata server is that slow, each notice costs one small request for each mirror. No write waits longer.
- **Tests.** `test_tail_that_is_lost_in_a_metadata_outage_needs_a_rewrite`.

## The mirrors restart during the outage (fixed)

- **Cause.** Data servers kept notices only in memory.
- **Fix.** Each disk has a copy in the file `write-notices`, which is loaded when the disk is attached. Each disk is updated by its own task, so one that hangs delays no other.
- **Rejected.** Treating the notices of a restarted mirror as unknown. After a power loss that holds for every file, and has the cost above.
- **Cost.** One new file, which earlier versions ignore. Notices that arrive together share one replacement of it, and nothing is written while the metadata server answers.
- **Tests.** `test_relayed_notice_survives_data_server_restarts`, `test_relayed_notices_of_several_files_survive_repeated_restarts`.

## No server has the notice at the abort (open)

`test_lost_tail_needs_a_rewrite_after_a_long_outage_of_all_mirrors` is expected to fail in two cases.

| Case | Why |
| --- | --- |
| The metadata server and all mirrors are down during the write, or lose power before the notice is saved | Their state equals that after a power loss without this write. Only a write that blocks during the outage could differ. |
| Every mirror that has the notice returns more than a lease after the metadata server | The layout has ended. Raising the end of its unreported loss needs a new journal record, and the layout's last transaction to recognize an outdated notice. Not built. |
