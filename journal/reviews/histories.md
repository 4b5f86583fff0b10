# histories: finds at commit a2f51fa

Found by an independent tester, a model. Run the scripts as root with `LEASEFS_BUILD`; they use `tests/support`, not HARNESS.
All use unchanged programs and default timeouts. Causes come from reading the code; no fix was tried. The load average was 80 to 130.
**8280f62 has all six**, in one run each. That build has no `leasefs_test_client`, so the current one did the set-up, read-back and ticket replay there.

### 1. killed_write_extends_file_of_next_job.py (silent corruption of a saved file; CO4, Names, Truncates). Of the kind of M6
- Trigger: `dd bs=1000000` blocks in a write, because its mount cannot reach the data servers for about 2 s. It is killed and reaped.
  The next job then rewrites the file on another mount, with `O_TRUNC`, and syncs it.
- Expected: that job's 23 bytes. Got: **5,000,000 bytes**: those 23, zeros, and 805,696 of the dead job. No error and no mark.
- docs/guarantees.md protects a later program from a killed caller's truncate, rename and removal, and does not name its write.
  The rest of the write keeps its old stamp, so by the code it extends the file or fills holes, and replaces no newer byte.
- Runs: 6 of 10 rounds; `--pause` (data servers stopped) 2 of 5; `--one-server` 1 of 5. Control 0 of 5; `--same-mount` 0 of 2.
- Cause: the truncate's recall splits the call (src/client/write/writer.cpp:293). `run_call` gets the layout again for the rest, but checks whether
  the caller has been abandoned only at the call's first byte (:143). The rest then races with the truncate.
- Fix: check it after every split.
- Test: `test_split_write_spares_the_next_job` (non-strict).

### 2. emptied_mirror_replaces_absent_mirror.py (loss of returned writes, with an error, and a wrong status; CO30, CO35 / I8)
- Trigger: both mirrors of a stripe with uncommitted writes stop. One returns with an empty disk, the other 5 s later with its data.
  Only one disk is lost, so limit X1 does not describe it. A variant of history find 2 and promises find 4.
- Expected: the stripe stays degraded, and `close` succeeds. Got: `degraded_stripe_count` is 0, the only holder has left the placement, and `close` gives `EIO`.
- Runs: 2 of 2; `--old-disk` and `--pause` 1 of 1 each. Control and `--intact-first` pass, 1 of 1 each.
- Cause: a replica of the last full set gets no required sources (src/metadata/servers/update_stream.cpp:52). With its peer down it is complete without
  a copy (src/data/copy/copier.cpp:51), and then satisfies the replacement's requirement (:240, :249).
- Fix: require another holder as a source after a restart, at least with an empty disk; or keep a retired replica until the layouts that were open at its retirement have committed or ended.
- Test: `test_empty_mirror_does_not_replace_an_absent_one`.

### 3. replaced_server_accepts_fenced_ticket.py (broken promise of the brief; B2, CO5, I7). A lead of the history tester
- Trigger: a data server is partitioned from the metadata server, or paused. Within a lease, a replacement with its name starts at another address.
- Expected: `recall` or `evict` waits for the old process's `serve_until`. Got: they succeed at once, and that process accepts READ and WRITE under the old ticket for 8.1 s.
  No wrong bytes were shown; by the code, a commit refuses the old incarnation.
- Runs: recall, `--evict` and `--pause` 1 of 1 each. In the control the recall takes 8.5 s and the ticket is refused.
- Cause: `acknowledged_id` and `serve_until` are per server id, so the replacement acknowledges for both (src/metadata/layout/fences.cpp:89, :103).
- Fix: after a change of address, no fence completes before the previous process's `serve_until`, also across a failover.
- Test: `test_replaced_server_refuses_a_recalled_ticket`.

### 4. isolated_metadata_server_stays_active.py (cluster outage, loss of returned writes with an error; CO31)
- Trigger: the active metadata server reaches etcd, but no data server or client, as after the failure of one of its two networks.
- Expected: one of two healthy standbys takes over. Got: no failover, and `close` gives `ETIMEDOUT` after 120 s.
  docs/guarantees.md exempts a client that is cut off from the metadata server. With `--data-servers` no client is.
- Runs: 2 of 2; `--data-servers` 1 of 1. In the control (etcd is cut off too) `close` succeeds in 1.2 s.
- Cause: only a failed append ends a term (src/journal/leader.cpp:44).
- Fix: resign, with a backoff, while no registered data server is connected; or state the limit.
- Test: `test_standby_replaces_a_server_that_reaches_only_etcd`.

### 5. isolated_target_blocks_repair_of_closed_files.py (saved files keep one copy; CO36). Promises find 5, for files without a writer
- Trigger: a new server cannot reach the other data servers, and another server dies. Four healthy ones remain.
- Expected: a repair after `repair_delay`. Got: 5 to 8 stripes are degraded after 150 s, and `status` shows no problem for the target.
- Runs: 2 of 2; the control passes, 1 of 1.
- Cause: src/metadata/placement/copy_stall_detector.cpp:49 checks only written files.
- Test: `test_repair_of_closed_files_leaves_an_isolated_target`.

### 6. exchanged_addresses_lose_writes.py (loss of returned writes, with an error; docs/reference/library.md, Errors: restarts "only delay calls")
- Trigger: the data servers restart with intact disks and each other's addresses, as under DHCP or a container scheduler, while a client writes.
- Expected: `close` succeeds. Got: `EIO`, "no replica of stripe 0 has all 2 batches".
- Runs: 6 of 10 rounds; control 0 of 5.
- Cause: a WRITE names no server, so any accepts it (src/data/service/client_service.cpp:184). The client, with an old server map, takes the reply for the
  mirror's and frees the batch (src/client/write/batch_sender.cpp:178). Copies do check the name (src/data/copy/copy_source.cpp:50).
- Test: `test_writes_survive_an_exchange_of_addresses` (non-strict).

## What held

`history_recorder.py` runs 4 library clients and 4 processes on 2 mounts against 6 data servers, 3 metadata servers and 3 etcd members, with a lease of 4 s
and files of about 0.5 MB. Servers are killed (also several), stopped, paused, partitioned (either direction, any subset of peers) and restarted with empty and old disks.
Mode `all` also kills, pauses and partitions clients and mount daemons. Drains, rebalances, scrubs and recalls run throughout.
At the end each file is read once without each data server. The six finds came from reading the code, not from these histories.

| Seed | Mode | Mirrors | Calls | Faults | Violations |
| --- | --- | --- | --- | --- | --- |
| 1 | `single` | 2 | 25,180 | 29 | 0 |
| 2 | `all` | 2 | 11,187 | 80 | 0 |
| 3 | `servers` | 2 | 48,726 | 174 | 0 |
| 4 | `all` | 2 | 42,201 | 249 | 0 |
| 5 | `all` | 3 | 48,403 | 300 | 0 |
| 6 | `single` | 2 | 69,581 | 94 | 0 |

| Promise | Rules of `history_checker.py` |
| --- | --- |
| B1, B3, B5, CO1, CO10, CO15, CO17, CO24, CO30, CO34 | `saved-write`, `existence` |
| B2, CO5 | `fence`: 680 replays after a recall, eviction or expiry; 661 of those tickets had been accepted just before |
| CO3, CO11; in part B4, B7, CO13 | `atomic-commit`, `size-provenance`: a write that was seen counts as committed, with all earlier ones of its handle |
| CO12, CO19 | `saved-write` on sizes, `truncated-data` |
| CO16 (library only) | `failed-handle` |
| CO20, CO21 | `writable-read`, `local-read` |
| CO22, CO23 | `append-gap`, `lost-append`, `lock` |
| CO26 | `provenance` |
| CO31 (mode `single`) | `continuity` |

- `history_checker.py DIRECTORY --plant` detected 16 of 16 changed results in history 1, at least one for each rule.
- `retry_matrix.py` (CO25, lost locks): 112 calls whose request or reply was dropped across an expiry, failover, cold start or eviction; no repeated or late effect.
  In some cases with a dropped reply (6 of 14 after an expiry), an earlier round trip blocked first, so they prove little.
- `etcd_rejoin_fuzzer.py 1 240`: 19 rejoins with an empty, old or rolled-back disk, beside a lagging member and kills; all 2,417 files remained.
- `failover_with_many_layouts.py` (B8, CO33): 50,000 layouts of 25 clients kept their uncommitted writes through a drain, two failovers, a kill and a recall.

## Leads with no time

- Not checked: B6 and B9 at scale, CO2, CO6, CO18, CO27 to CO29, CO38 to CO41, CO44, power loss, full clusters, several disks, mappings.
- Find 1 with a killed `cp`, whose `copy_file_range` writes 4 MiB per step, or with a killed lock holder.
- `ActiveRequest::must_wait_for` lets a local truncate wait for an abandoned WRITE, but not for an abandoned COPY_FILE_RANGE.
- Find 2 on a mount, and with one of a server's several disks. Find 5 for a drain or rebalance.
- Find 3 with a copy of the disk at another address right after a failover, which 5748429 admits at once.
