# Finds on commit b564843, by an independent tester, a model

The tests in tests/cluster/test_move_estimates.py are the reproducers; run them as root with `--runxfail`. The first parameter of each is its
control, which passes. All use unchanged programs. The causes come from reading the code, and no fix was tried.
The other probes: `LEASEFS_BINARY=$LEASEFS_BUILD/bin/leasefs PYTHONPATH=tests python3 -m pytest -rA journal/reproducers/reserves`.

### 1. A disk that is too small counts as the reserve (returned writes lost with an error; SP5, CO31)
- Two racks have two equal servers each, with disks of 28 and 92 MiB. One file is written until `ENOSPC`, and one server is killed.
- `close` gives `ETIMEDOUT` (4 of 4, one with the default timeout). A replica of 28 MiB has gone to the disk with 27.1 MiB.
- Cause: `DiskRouter::reserve_space` accepts a disk that lacks 1/8 of a part (`kPartBytesPerMissingByte`), but the part's margin is 1/32 (`kReplacementBytesPerMarginByte`).
- Old files can leave such a free size on any disk: seed 21 of `test_random_full_cluster` lost writes in 2 of 19 runs.
- 24c85e6 and 8280f62 fail too, also with 22 and 98 MiB, which now passes.
- Test: `test_file_that_fills_unequal_disks_survives_a_server_failure`.

### 2. The drain of a sparse file gives writers `ENOSPC` (CO31). Regression by 34b863e; 24c85e6 and 8280f62 pass
- Three servers with two disks are 6% full. A sparse file's 18 MiB were written ten times, and its server is drained with `--rate`.
- `df` falls from 167 to 3 MiB, and another file gets "183.0 MiB free, of which 182.4 MiB are kept" (3 of 3).
- Cause: `UpdateStream::encode_file` sends `estimate_replica_bytes`, which counts overwrites, as `copy_bytes`. It lacks the limits of
  `FilePlanner::estimate_copy_bytes`. The target subtracts it from its disks until the copy ends.
- Test: `test_drain_of_a_sparse_file_leaves_space_for_writers`.

### 3. Short shortages add up to the timeout (returned writes lost with an error; docs/operations.md, Full cluster). Incomplete fix in 6388928
- Another program fills a disk for 2 s in every 7 s, and a commit succeeds in between. `operation_timeout` is 20 s.
- The third shortage loses the write within 0.1 s, not after the documented 10 s (3 of 3). With pauses of 12 s, four shortages pass.
- Cause: `FaultReporter::extend_space_wait` restarts only after 10 s without a refusal, and not after a stored write.
- 24c85e6 and 8280f62 lose the write in the first shortage.
- Test: `test_write_survives_repeated_short_shortages_of_space`.

### 4. A rebalance copies without end (docs/reference/commands.md). 24c85e6 and 8280f62 fail too
- The emptiest server takes no replica, because another program uses its file system or each disk is smaller than a replica.
- Replicas keep moving between the other servers, and `--wait` names no obstacle (3 of 3 for each trigger, stopped after 40 s; the control needs under 3 s).
- Cause: `Rebalancer::Balance` uses only capacities. `FilePlanner::find_target` replaces the refused target by any other, which counts as progress.
- Test: `test_rebalance_ends_if_the_emptiest_server_takes_no_replica`.

### 5. A drain fills a target's disk, and `--wait` hangs (docs/reference/commands.md). 24c85e6 and 8280f62 hang too
- Eight replicas of 12 MiB, one of 44 and one of 40 are drained to a server with four empty disks of 64 MiB.
- One disk becomes `full`. `status` names the obstacle, but `drain --wait` does not return in 40 to 60 s (3 of 3).
- Cause: `has_disk_space_for_moves` assumes that queued copies pack into few disks, and `select_disk` spreads them.
  Probably the failed copy is repeated, which `wait_until_done` takes for progress.
- Test: `test_drain_to_fragmented_disks_finishes_or_names_its_obstacle`.

### 6. A rebalance succeeds and leaves sparse files in place (docs/reference/commands.md). Regression by 9ecae85; 24c85e6 and 8280f62 pass
- Twelve sparse files were written 20 times each. A fourth server gets 1 of 24 replicas (2 of 3), and 6 in the control.
- In the third run, `rebalance --wait` had not returned after 8 minutes.
- Cause: `Balance` limits a server's load and each replica's size to the same `used_bytes`, so no move seems to improve the balance.
- Test: `test_rebalance_moves_overwritten_sparse_files`.

## Passed
- 33 of 34 random full clusters (racks, three mirrors, several disks) closed and read back their files after a server or disk failure, some with a
  metadata restart or a rebalance.
- `put`, `get` and `cp` agree for five states of a crashed writer's file.
- Six rebalances with racks, unequal capacities and sparse files; a rate-limited one beside a writer; a drain that just fits its rack.

## Leads
- `df` can be too high with several disks: a file got 46 of 57 MiB (seed 27) and 44 of 60 MiB (seed 21), once each.
- `reserve_space` halves a part that fits no disk, although the replicas may all be larger. Three disk layouts did not show a loss.
- Not run: mixed versions, compressed files, and a recall during the wait for space.
