# records: finds at commit 8c56d36

By an independent tester, a model. The tests are the reproducers: `tests/cluster/test_restore_late_and_unreadable_replicas.py` and
`tests/cluster/test_merge_restarts.py`. Causes come from reading the code; no fix was tried.

## 1. A stripe whose mirrors are both unreadable reads as zeros after a restore (OP18)

- Trigger: a stripe is first written after the backup. Both its servers log an unreadable replica, and the operator moves the files away as the log says.
- Result: `fsck` exits with 0, and the committed byte reads as zero. The loss needs two faults; the bug is that the file is not marked as incomplete.
- Cause: the partial page only adds to `reported_stripes`. Nothing marks a file with a reported stripe of version 0.
- Runs: 2 of 2, and 1 of 1 on eb682f0, so no regression. Control: one unreadable mirror.
- Test: `test_stripe_with_unreadable_mirrors_reads_no_zeros`.

## 2. A restart of both targets of a stalled merge loses returned writes, with an error (CO31)

- Trigger: find 1 of [outages](outages.md). Both targets are killed and restarted with intact disks in the 5 s before the rollback.
- Result: `close` gives `ETIMEDOUT` for 2 MiB, with an `operation_timeout` of 40 s or 120 s.
- Cause: `MergeMonitor::update_targets` drops a target with a new incarnation, so the unreachable source stays the only replica in sync.
- Runs: 3 of 3, and 1 of 1 on eb682f0, so no regression. Controls: an open port; a restart of one target.
- Test: `test_restart_during_a_stalled_merge_blocks_no_commit[both_targets]`.

## 3. After a `chmod`, a write to another stripe makes a late replica diverge. A regression

- Promise: docs/operations.md: a newer replica that appears late "is used if only other stripes were written".
- Trigger: `chmod`, backup, write to stripe 1, restore. One mirror of stripe 1 has an older disk, and the other starts after a write to stripe 0.
- Result: the newest replica is set aside, and the whole file is incomplete.
- Cause: since b2b4742, `commit_transaction` appends permission records to every stripe with a version, which fails `are_histories_disjoint`.
  By reading, a file from format version 3 needs no `chmod`.
- Runs: 2 of 2; eb682f0 passes 2 of 2. Control: no `chmod`.
- Test: `test_late_replica_is_used_after_a_write_to_another_stripe`.

## What held

| Script | Seed | Options | History calls | Ledger calls |
| --- | --- | --- | --- | --- |
| `ledger_recorder.py` | 9101 | 3 mirrors, 2 disks | 14,718 | 7,006 |
| `ledger_recorder.py` | 9102 | 2 mirrors, 2 disks | 18,061 | 17,544 |
| `ledger_recorder.py` | 9103 | 2 mirrors, 2 disks, `--full` | 4,774 | 4,910 |
| `history_recorder.py` | 9301 | `all` | 14,465 | |
| `history_recorder.py` | 9302 | `servers` | 17,920 | |

- There was no violation under 225 faults, of which 36 were power losses. The checkers detected 9 of 9 and 16 of 16 planted violations.
- `outage_fuzzer.py` passed 2 rounds each with the seeds 912, 915, 9201, 9203, 9204, 9205, 9207 and 9208.
- A stalled merge survives three failovers, or a restart of its source. A restore that is repeated before the last report returns no zeros for a deleted file.

## Leads

- `mark_diverged` stores no loss status while a server is unreported, so a repeated restore may drop that mark.
- The backoff of merges is not journaled, and each term restarts the 5 s timeout of a rollback.
- b2b4742 changes the records that a commit of format version 4 appends, so a journal of eb682f0 may replay to other stripe versions.
