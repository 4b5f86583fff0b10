# Tester "trashes": trash, quotas, keys, file commands, etcd start check (commit d351bee)

Run a script as root with `LEASEFS_BUILD` and `PYTHONPATH=HARNESS`; script 3 also needs `LEASEFS_OLD_BUILD`.
All use unchanged programs and no fault. Each script showed its bug in 2 or more runs of as many, and its control passed once; 8280f62 ran once.
tests/test_open_trashes.py has 6 strict expected failures (12 s), each failing at its last assertion. Causes are from reading; no fix was tried.

### 1. undelete_refuses_chosen_target (broken promise; OP31). **Regression: 8280f62 passes**
- Trigger: `undelete /run1/output/file --to /run2/output/file`, where run1/output (0750) still exists and run2/output is 0755.
- Expected: restored. Got: exit status 1, "/run2/output has another owner or a wider mode than the deleted directory; use --to".
- Also, once by hand: `--to` with a new name in the replaced directory, `/r --to /r` (the override that the old client had), and `/h/d --to /k/h/d`.
  Nothing is lost; a target whose parent has another name works.
- Cause: src/metadata/trash/trash_ancestors.cpp:93 compares all directories of the common path suffix; the request does not say that the target was chosen.
- Fix: a flag in `Undelete` that ends the comparison at the chosen target. Or document it and change the advice.

### 2. purge_moves_charge_to_other_quota (broken promise; SP10, SP16). **Regression: 8280f62 passes**
- Trigger: both names of a file of 6 MiB go to the trash in /ocean/run. The empty directory moves to /ice (limit 1 MiB). One entry is purged or expires.
- Expected: /ocean stays charged ("the directory quotas that it was under"). Got: /ocean 0, /ice 6 MiB, and EDQUOT for each new file in /ice.
  The entry's path is still below /ocean. The new exception in docs/reference/sharing.md covers only the removal of a last name.
- Cause: src/metadata/state/state_policies.cpp:87 recharges at each removal of an entry, to the *present* quota of the recorded ancestor.
- Fix: record the quota directory in the entry. Recharging only if the removed entry was the latest would cover most expiries.

### 3. upgraded_entries_misjudge_directories (entries made by 8280f62; OP31, AC14)
- `owner` (**regression**, minor): the intact directory was given to another user after the deletion. `undelete` refuses, and no document says so.
- `partial` (**regression**, minor): one file of a removed 0755 tree was undeleted before the upgrade. The rest is refused afterwards.
  Arguably documented ("has left the trash"); the changelog does not mention it. For both, `--to` meets find 1 if it names that directory.
- `rotated` (security; also in 8280f62): `rm run/file; mv run previous; mv next run`, with `run` 0700 and an older `next` 0755.
  `undelete` succeeds and another user reads the file, although docs/reference/sharing.md says that a renamed directory counts as 0700.
- Cause: src/metadata/trash/trash_ancestors.cpp:49 identifies a directory by age and owner. The data to do better is missing, so correct the document.

### 4. top_shows_other_users_bytes (security, minor, and wrong answer). Variant of 80e3545; 8280f62 shows all rows
- Trigger: two users work outside a job (or with equal job ids). One runs `top --by job` with a per-user key.
- Expected: its own 1 MiB. Got: 9 MiB, with root's 8, if it has reported last; no row at all if root has. By the code, the rates mix too.
- Cause: rows are keyed by job only, and activity_table.cpp:22 overwrites `user_id`, on which activity_service.cpp:95 filters.

## What held (one run each)
- Upgrade from 8280f62 with nested and removed quotas, hard links, rotated trees and an open writer: usage, `undelete` (also by the old command), a further failover.
- Directory identities of entries across a backup and restore. A keyless `undelete` of 1,500 levels, and one into a quota with an active writer.
- Renames into a nearly full quota beside appending, sparse, churning, crashed, 0.1.0 and 8280f62 writers: under 0.1 s, or one lease after a crash.
- No undercount from the cap on commits: truncates by either mount, six writers of a shared file, six library threads with a failover and changing limits.
- Revoke and unrevoke across four restores of one backup. `put` to 11 forms of directory. `du` past 0700 and 0744 directories.
- 11 kills and restarts of etcd members under load: no false verdict of damage. I did not damage a member.

## Leads
- `charge_commit` counts free overwrites in `committed_bytes` while the file is dense. A truncate before the next GETSPACE might then charge nothing; 4 tries did not show it.
- The mount's variant of the failover stress blocked in my own harness (a spawn with an open descriptor), so it has no result.
- Not run: key policies with late servers across two restores; a `trash list` page near 64 KiB with long ids and 2,000 levels.

## Review of changed tests (932f1fa..6450133, read at 07:06; 761f341; a64e9ef). By reading; none was run
No final assertion is weaker. Three set-ups are narrower, marked "Note".

| Test | Verdict |
| --- | --- |
| 761f341 test_killed_callers | Same assertion. **Note:** the next job now avoids `fstat`, "which would wait for the first mount", so this test no longer covers an ordinary `open()` there. |
| 761f341 segment_limit_test | Same assertions. **Note:** it runs at a limit of 64, not the real 4,096, and below the declared minimum of 1,024. |
| 761f341 mpi_fault_injector.c, test_lost_checkpoints, test_open_loss_limits; all of a64e9ef | As strict: additions, imports and a docstring |
| test_slow_paths, slow uplink | Same assertions. **Note:** a batch takes 1.4 default leases (was 1.75), but 2.8 operation timeouts (was 1.4). |
| test_known_issues, test_stopped_clocks, test_space_limits | Stricter: races repeat and are strict. One reason text has changed. |
| test_etcd_members | Stricter: the damage is verified, and the backup is compared with the head. The damaged member now runs as plain etcd. |
| `WaitTimeoutError` (support, test_process_failures, history/workload, one xfail) | Stricter for expected failures, otherwise equal. No other handler in tests/ relies on the old type. |
| history checker, test_upgrade | Stricter: the SEEK_DATA exemption applies only to old mounts |
| delayed_commit_test | Stricter: the drain must last 3 leases, and the silent servers one. The old silent case remains under a new name. |
| simulation cluster.cpp and disk | Stricter: only damage to the identity gets a disk wiped |
| test_resource_limits | Stricter: an error must occur |
| data_server_test | Changed, not weaker: the failure report is required within 5 s, not at 5 s; readiness and the later report are now checked |
| space_test, test_signals, mutations.py | As strict: code moved into helpers, and a mutant matched to its source |
| Other modified files | Additions only |

The new `KnownIssueHolderBehindVerySlowLinksLosesItsWrites`, `KnownSpaceIssueTest` and `KnownDrainIssueTest` pass by asserting a failure,
so `git grep mark.xfail` does not list them. They belong in the README's known issues; I did not check that they are there.
