# The operator's tools at commit 4a339d2, by an independent tester, a model

No find loses saved data or returns wrong bytes. Each test is in `tests/cluster`, and its passing parameter is the control.
Find 4 is a regression: 8280f62 passed its test in three runs. That release fails the other tests too.

## 1. Copies without a source stop all repairs (CO36; "Repairs have their own budget" in docs/design/repair.md)

- After a restore, the operator drains a lost server, as step 4 says. If large files were deleted after the backup, the intact files with higher ids
  keep one copy, in one run for the whole 11 minutes of observation. Their repair finishes within 3 s once the deleted files are removed.
- A drain of a server whose disk had files with `--mirrors 1` and was replaced has the same effect on the next server failure.
- Cause: `Repair::plan_background_file` starts copies of stripes that no replica has. They fill `urgent_copies_` until `kCopyAccountingTimeout`, 10 minutes,
  and then the next such files do.
- `test_delayed_repairs.py`: `test_files_deleted_after_the_backup_delay_no_repair`, `test_drain_of_lost_unmirrored_stripes_delays_no_repair`.

## 2. A move target in maintenance prevents the repair after one server failure (CO36)

- The target of a running drain or rebalance is stopped for maintenance, and `degraded_stripe_count` stays 0. Then the source fails. The stripe keeps
  one copy, although another server has room.
- Cause: `is_staying` in `stripe_planner.cpp` counts an absent, syncing replica as a mirror for the whole maintenance period.
- `test_delayed_repairs.py`: `test_move_target_in_maintenance_delays_no_repair`.

## 3. A server with a hung disk cannot be restarted, even after the disk is replaced (OP15, OP26)

- SIGTERM does not end the process. After SIGKILL, its blocked threads keep the ports, so the new process exits with `cannot listen`.
  The intact disks are then unavailable too, until the device completes its writes.
- Cause: the kernel cannot end threads that wait for the device, and the server has not closed its listening sockets by then.
- `test_hung_disk_replacement.py`: `test_server_can_be_restarted_after_a_disk_replacement`.

## 4. The replacement of a hung disk is not used "within about a second" (OP27)

- A disk that replaces a `stalled` one waits for the 30 s of `disk_timeout`. If the old disk already hung at the server's start, or was its only
  one, the new disk stayed unused until the old device resumed (one run and four runs, without a test).
- Cause: `DiskProbe::run_probes` and `DiskManager::attach_disk` block on the old device, and nothing else checks the mount point.
- `test_hung_disk_replacement.py`: `test_replacement_of_a_stalled_disk_is_used`.

## 5. A server exceeds `capacity` after disks are added (SP9)

- It stores 89 MiB with a `capacity` of 64 MiB, and 193 MiB with 128 MiB.
- Cause: each `DiskStore` has its own equal share, and the excess of the old directory reduces no other share.
- `test_capacity_changes.py`: `test_capacity_holds_after_disks_are_added`.

## 6. A rebalance hardly uses a larger new server (OP12)

- `rebalance --wait` succeeds with four servers at 56% and the new one at 9%. Files with one stripe move as expected.
- Cause: `max_count` in `Rebalancer::Balance::plan_file` is an equal share of a file's replicas, whatever the capacities. The limit is deliberate,
  but undocumented, and new files do follow the free space.
- `test_capacity_changes.py`: `test_rebalance_relieves_small_servers_after_a_large_one_is_added`.

## 7. Large write calls get `ENOSPC` early on many disks (SP4)

| Disks on each of 3 servers | `df` (MiB) | Stored (MiB) by calls of 1 MiB | 8 MiB | 16 MiB | 64 MiB |
| --- | --- | --- | --- | --- | --- |
| 12 of 24 MiB | 209 | | | 64 | |
| 12 of 96 MiB | 836 | 802 | 744 | 672 | 256 |

- Cause: `SpaceService::get_space` compares a call's bytes for all stripes of a server with the limit of one disk. The shortfall follows the size of a call
  and hardly that of the disks, so it is small on real disks.
- `test_capacity_changes.py`: `test_available_space_of_many_disks_fits_with_large_writes`.

## 8. `fsck` ends without a report if a stopped server is not yet marked as down (OP7)

- For some seconds after a failover, a drained and stopped server gives `Connection refused` and exit status 1.
- Cause: `find_orphans` returns the error of any listing. It uses the server list from before the tree walk, so a reboot during the walk should do the same.
- `test_fsck_after_failover.py`.

## What held

The first fuzzer's checker detected a planted wrong byte; the second was not tested that way.

- `hung_disk_fuzzer.py`, seeds 3 to 5: 70 rounds of drains, rebalances and scrubs under load, with 1 to 3 disks per server that hung, failed, were unmounted or
  were replaced, and with failovers. No failed call or wrong byte.
- `upgrade_restore_fuzzer.py`, 11 runs, 8 of them from an earlier release: 440 restored files had the expected bytes, modes and owners.
- One run of each variant: 12 hung disks, alone or beside a reader or a scrub; 8 corrupt chunks whose other mirror was away; 6 restores of a backup from during a move;
  6 upgrades with a running drain or scrub, or a stopped server; 9 hung, full or failed etcd disks; 5 removed or smaller disks; 8 undeletes at or above a quota.

## Leads

- `tar --sparse` exits with 0 for a sparse file with a lost stripe, although `SEEK_DATA` gives `EIO`. The archive was not examined.
- The drain of a replica with a chunk that is corrupt everywhere leaves "its copies from other data servers have stalled" on healthy servers.
- Not run: a late report after the rollback of a merge; moved etcd members.
