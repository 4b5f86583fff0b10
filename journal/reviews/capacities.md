# Finds on commit 7b74e4d, by an independent tester, a model

Run as root with `LEASEFS_BUILD` and `PYTHONPATH=HARNESS:../spares`. All use unchanged programs on tmpfs disks, and each find's `--control` passed once.
Causes and the blamed commits come from reading the code; only 7b74e4d, a2f51fa and 8280f62 were run, and no fix was tried.
The tests are in tests/cluster/test_disk_capacities.py. Each strict one failed at its intended step with `--runxfail`. Paths below are in src/metadata.

### 1. idle_wide_file_blocks_writers.py (hang and refusal in plain use; SP2, SP4). Regression from both, by 7b74e4d
- Six servers with four disks are 66% full, with the default striping. A file with 36% of the capacity is opened with `O_RDWR` and not written.
- Another client's first write waits for `operation_timeout` (120 s) and gets `ENOSPC`, while `df` shows 112 MiB (3 of 3). Its empty file reaches placement epoch 384. Earlier writes still commit.
- Cause: space/space_ledger.cpp:529 keeps the largest replica on each disk, and namespace/namespace_service.cpp:223 does not subtract it.
  `get_max_move_bytes` (space_ledger.cpp:549) ignores that limit, so space_service.cpp:403 keeps moving the file to servers that grant nothing.
- Test: `test_idle_large_file_leaves_room_for_other_writers`.

### 2. fullest_disk_limits_new_files.py (refusal on a cluster that is 6% full; SP4). Regression from both, by 7b74e4d
- Three servers have eight disks of 64 MiB. Files with one stripe and 36 MiB are written and closed in turn.
- The second or a later one gets `ENOSPC` at 24 MiB, although most disks of each server are empty (3 of 3). While three such files are open, `df` shows 8 MiB (a2f51fa: 423), and a file with the default striping gets `ENOSPC` at once (1 of 1).
- Cause: `target_disk_bytes` (space/space_ledger.cpp:57) is the fullest disk with a quarter of the emptiest one's free space. spare_selector.cpp:48 and space_service.cpp:287 limit the spare to it.
  That is necessary only because `DiskRouter::select_disk` does not know the size of a copy.
- Test: `test_file_with_one_stripe_fits_into_a_nearly_empty_cluster`.

### 3. drain_takes_replacement_space.py (returned writes lost with an error; SP5, CO31). Both earlier builds fail too
- Four servers have four disks. A file with three stripes has 60 MiB of uncommitted writes. The cluster is filled, one server is drained and another is killed.
- `close` gives `ETIMEDOUT` (3 of 3, one with the default timeout). The README's similar issue names 1 of 60 simulated runs.
- Cause: placement/move_budget.cpp:23 keeps `replacement_bytes` once per server, not on each disk as it does for spares. space_ledger.cpp:551 has the same gap for moves from full servers.
- Test: `test_drain_leaves_one_disk_with_room_for_a_replacement`.

### 4. two_stripes_lack_replacement_space.py (returned writes lost with an error; SP5, CO31). Both earlier builds fail too
- Three servers have one disk. Six files with two stripes have uncommitted writes, others fill the cluster, and one server is killed.
- Three closes give `ETIMEDOUT` after 120 s (1 of 1 on each build). Without chosen placements, disk_fuzzer.py shows it with seeds 1 (2 of 2) and 18; `102 --failover`, with three and four stripes, looks the same.
- Cause: space/space_ledger.cpp:502 keeps half of the server's own replicas. A server with one replica of such a file keeps room for half of one and receives a whole one.
- No test.

### 5. available_space_does_not_fit.py (wrong `df`; SP4). Regression from both, by 7b74e4d
- Four empty servers have disks of 32 and 200 MiB. `df` shows 299 MiB, and a file gets 166 or 177 (3 of 3 with the test). The earlier builds store 289.
- With five servers of three equal disks, it gets 200 of 232 MiB (1 of 1); a2f51fa stores 295.
- Cause: as in find 2. The empty small disk becomes the target disk, and limits the replicas on the large one.
- Test: `test_available_space_fits_on_disks_of_different_sizes`.

### 6. queued_copies_block_writes.py (wrong `df`; SP4). Regression from both, by 67852da
- Four servers with one disk are 62% full, and one is drained with `--rate 1MiB`. `df` shows 80 MiB, and a file gets 40 (2 of 2, and the test).
- a2f51fa stores 90% of `df` (2 of 2), and 8280f62 89% or 90%.
- Cause: space/space_ledger.cpp:518 subtracts `copy_bytes`, and namespace/namespace_service.cpp:223 does not.
- Test: `test_available_space_fits_during_a_drain`.

### 7. open_file_blocks_drain.py (a drain that fits is refused; docs/operations.md). Probably a regression, by 7b74e4d
- Four servers with eight disks are 38% full. Four idle files with one stripe and 22 MiB are open.
- `drain --wait` fails for lack of room (2 of 9; a2f51fa 0 of 7, 8280f62 0 of 1). Placement is random.
- Likely cause: `get_total_spare_bytes` (space/space_ledger.cpp:535) scales the fullest disk's fraction to the whole server.
- Test: `test_open_files_with_one_stripe_do_not_block_a_drain`, not strict; it passed in its one run.

## Passed
- disk_fuzzer.py: 38 of seeds 1 to 40, and 5 of seeds 101 to 106 with `--failover`. It checks `close`, not the contents.
- log_writers_block_drain.py: a drain beside 40 appending writers.

## Not run
Racks, three mirrors, a rebalance, the failure of a single disk, placement after removals, and compressed or sparse files in a drain.
