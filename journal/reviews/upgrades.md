# Operator tools at commit eb682f0

By an independent tester, a model. Each test is in `tests/cluster`, failed in two of two runs, and has its control as a parameter.

## 1. After a restore, a deleted file reads with zeros in place of data (CO26, OP18)

A file grows into new stripes after the backup, and is deleted while one data server is down. That server stays down until the restore.
`fsck` then passes, and `get` returns the full size, with 16 of 32 MiB as zeros.
The server's replicas are adopted with their size; the deleted stripes have version 0 in the backup and count as holes.
`may_lack_stripe` applies only if servers are unreported. Control: no outage.
Test: `test_file_that_was_deleted_during_an_outage_reads_no_zeros_after_a_restore`.

## 2. A restore serves old bytes after a change of a failure domain (OP18, B3)

Two servers share a domain in the backup. One moves to another domain, and the two take a commit alone. After the restore, and before either reports,
`get` returns the older content; the manual says that it waits. `may_have_unreported_commit` counts the backup's domains, and `adopt_members` does not
update the domain of a known server. Control: a backup after the change.
Test: `test_restore_waits_for_a_server_with_a_new_failure_domain`.

## 3. `df` shows more than fits beside another client's open file (SP4)

| Disks per server | The other client's handle | Available MiB | MiB before `ENOSPC` |
| --- | --- | --- | --- |
| 1 | Open (control) | 168 | 166 |
| 1 | Open and recalled | 237 | 165 |
| 3 | Closed (control) | 181 | 175 |
| 3 | Open | 163 | 105 |

`has_other_writer` (ffe2504) tests `writer_ids`, which omits a recalled handle. The cause with three disks is unknown.
Test: `test_available_space_fits_beside_an_open_file_of_another_client`.

## 4. Disks that were replaced before the backup mark intact files (OP18)

Two servers each get a new disk without a restart, before the backup. The restore marks an intact sparse file that was written after the backup as incomplete.
Only a registration dates a replacement, and an empty disk causes none. The record of 27aa0bd therefore lasts until the restore, and makes both inventories partial.
Control: a restart of the metadata server before the backup. Test: `test_disks_that_were_replaced_before_the_backup_mark_no_file`.

## 5. After a handover for a client, commits stall for 200 ms every 3 s (no promise)

Since 9659739 such a leader makes offers for its whole term, also after the partition has ended, and `Leader::append_next_entry` sleeps after each.
Control: an ordinary failover, with at most 50 ms. Test: `test_commits_do_not_stall_after_a_handover`.

## What held

The checkers were not tested against planted faults.

- `merge_fuzzer.py`, seeds 1 and 2: 34 rounds with 109 logged rollbacks; all 204 files closed with the right bytes.
- `rebalance_fuzzer.py 1 8`: 24 rebalances ended with even usage, and no repetition moved a replica.
- `restore_mark_fuzzer.py`, seeds 3 (two disks) and 4: 10 restores of 60 files, no wrong byte or mark. One accepted file with only aborts got a new modification time.
- `../runbooks/rotation_fuzzer.py`, seeds 902 (`--reconfigure`), 904 (the same, from 0.1.0) and 905 (from 8280f62): 1,314 checkpoints, no violation.

## Leads

- Two further runs of `rotation_fuzzer.py --reconfigure` failed just after an exchange of addresses, with mounts of earlier releases: seed 902 (0.1.0) with an orphan
  replica in `fsck`, and 903 (8280f62) with a failed `close`. Both fit the fix that needs upgraded clients; neither was isolated.
- `../runbooks/restore_model_fuzzer.py 906 100 --aborts --late --racks` reports five marks. Disks in two domains were replaced after the backup, so they are as documented.
- With `capacity`, `df` is 1 to 3% too high even in the controls of find 3.
- Not run: scrubs of damaged data, power loss, etcd upgrades, and failovers during merges.
