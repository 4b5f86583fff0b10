# Whole-page write-backs, space requests and changed tests

One independent tester, a model, read c3ebeccd, d3d2d3a9, 61cb4e07 and 5fd507b7 and ran 93af4d61 on one busy machine. "Before" is c5cb7b70.

## Finds

| Commit | Find | Cause |
| --- | --- | --- |
| c3ebeccd | A paused client has a file open for writing, without a segment or a write. A mount calls `msync` on 12 to 40 separate pages and the partial last page, while another one extends the file. The `msync` gave `EIO` and lost the last page's store in 6 of 7 runs; before, in none of 3 with 40 pages. An `msync` of five pages takes 5 s. | Each write-back request waits again for the timeout of CHECKPENDING, so the last page misses the quarter of a lease that the recall of its pin allows. If the paused client has a segment, the earlier code fails too. |
| 61cb4e07 | A quota's removal arrives during an OPENPATH, and a failover undoes it. The writer exceeds the limit, in 6 of 6 simulated runs. | OPENPATH adds its grant after its wait for the journal, and only GETSPACE checks `has_pending_exemption()`. |

## Outcome

Another model fixed both.

| Find | Fix | Tests |
| --- | --- | --- |
| The paused writer | [One timeout per pause, and no query during the recall of a pin](../bugs/write-back-omits-unchanged-bytes.md). The tester's program passed with 0 to 40 pages, and its `msync` of five pages took 0.6 s. | `PausedWriterDelaysOnlyTheFirstCheck`, `test_paused_idle_writer_loses_no_store_in_the_last_page`. No test isolates the rule for the recall. |
| OPENPATH | Every reply with a space grant checks `has_pending_exemption()` in one place, after the grant is complete. | `RemovalDuringAnOpenPathAdmitsNoWrite` |

An older limit remains. With the minimum lease of 1 s, the recall allows 250 ms, and 40 write-backs on the busy machine can exceed that by themselves. The same program then gave `EIO` in 1 of 4 runs, and in 1 of 3 with c5cb7b70.

## What held

- No write-back replaced another writer's returned write. Three mounts, a program with the interception library and a library client, also in relaxed mode, used the same and neighbouring
  pages in 3,552 rounds, with 270 pauses and 24 failovers. In half of the rounds a call reported an error, always with a shared page. The other writers' bytes were intact then too.
- The same held in 355 rounds beside strided writers that requested stamp leases, and in 220 beside calls of 64 MiB. A writer that was paused for 0.1 to 3.5 s under a lease of 3 s had the same outcomes as before.
- Three mounts wrote strided files until `ENOSPC` or `EDQUOT` in 12 rounds, half with a failover. Each returned write was saved. They reached 101% of the reported free space, and the quota without exceeding it.
- A second restore ran over a missing or damaged chunk, a missing manifest, missing entries and an unfinished restore. Only with missing entries was the cluster then started and read.

## Changed tests

| Test | Verdict |
| --- | --- |
| `test_completely_stored_file_is_charged_in_full` | The assertions are unchanged. The lease of 100 s allows an answer to take 10 s in place of 1 s, so it hides the first find's delay. It passed 5 of 5 runs with 10 s. |
| `test_commit_survives_a_crash_of_all_servers_after_a_second` | Less strict: records may take 4 s in place of 1 s, so a timer of 3 s would pass. |
| `test_write_and_delete_cycles_leave_disk_memory_and_etcd_flat` | Less strict: it bounds the least number of keys within 120 s, so a journal that is trimmed far too rarely can pass. |
| `fetch_metrics_page` | Slightly less strict: a server that stalls for 0.5 s and then drops one connection passes. |
| `SaveWaitsForARunningOneInsteadOfDisplacingIt` | Slightly less strict: it tolerates four timeouts, and `start_save` repeats a save after any error. A displacement still fails it. |
| The others since c5cb7b70 | As strict as before, by reading |

## Not tried

Parity files, a round trip between machines, clock violations, and a mutant to measure how often these rounds would show a stale page.
