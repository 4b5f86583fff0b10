# Review of changed tests

## Changes from `8280f62` to `932f1fa`

Reviewed by an independent reviewer, a model, which wrote none of these changes. It read every changed line of the tests that existed at `8280f62`, every later
change to a newer test, and every new test. `spec` did not change. It built nothing and ran three single tests, which the rows mention. The other verdicts
come from reading, so they do not show that each new test fails without its fix.
The two runs of slow paths used a build of `fc65b8a` that may have included uncommitted changes to the data server, for restores. The etcd test used an earlier build.

Another model then made the edits, and wrote the column "Done".

### Loosened

| Change | What it now misses | Smallest edit | Done |
| --- | --- | --- | --- |
| `HolderBehindSlowLinksKeepsItsWrites`: links of 1,536 KiB/s in place of 256, and 256 stripes in place of 64 (`f882d9f`) | By [its journal entry](bugs/recall-revokes-delayed-holder.md), the first version still failed with the fix. No test shows that open defect: first grants that queue more than a lease of data. The known issues omit it | Keep 256 KiB/s and 64 stripes as a second case that expects the failure, and list it | `KnownIssueHolderBehindVerySlowLinksLosesItsWrites` has the first values, and asserts the loss. Not fixed |
| `HolderKeepsItsWritesWhileADrainCopiesThem`: 160 MiB at 8 MiB/s in place of 64 MiB at 2 MiB/s (`f882d9f`) | The copy takes 20 s in place of 32, so a holder that is revoked after two to three leases passes. No reason is recorded | Restore both values | With the first values the writes survive, but the target counts as down after 5 s, which ends the delay. They are now `HolderKeepsItsWritesIfTheTargetOfADrainIsTooSlow`. The test itself copies 288 MiB at 8 MiB/s, and requires more than three leases |
| `test_client_that_reaches_three_of_eight_servers_saves_a_file`: the sole writer's `operation_timeout` is 120 s in place of 15 s (`414cfa9`) | 120 s is the default, but the original case still failed in a run, because the file moves only after 30 s. It has no test, and the known issue names only shared and large files | Add `(False, "15s")` as a strict expected failure, and list it | Added. Not fixed |
| `test_uplink_slower_than_one_batch_per_lease_saves_a_file`: 1,200 kbit/s and a lease of 4 s, in place of 600 kbit/s and the default (`5037fd7`) | A batch takes 1.4 times `operation_timeout` in place of 2.8, and the longer pauses of the default lease are gone. It hides no failure: the original passed in one run, in 67 s. The read at the end is new | Restore the rate and the lease, and keep the read | Restored. It passes |
| `file_history.py`: in the upgrade from 0.1.0, `SEEK_DATA` on a writable handle need not see other machines' uncommitted writes (`d3c96e9`) | Right for mounts of 0.1.0, which have no handler for `lseek`. But the current mounts are exempt too, so nothing checks that rule for them on servers of 0.1.0. Committed and local writes are still required. No test of the checker covers the exemption | Exempt only the `instance_id` of mounts that were started with the old build | As proposed, with `test_only_seek_data_on_a_previous_mount_may_miss_uncommitted_writes` for the checker |
| Simulator: the operator also wipes a single disk (`4a0e189`) | The reason is the loss of both copies of the identity, but the condition is any unopened disk that has ever had two flipped bits, in any file. A single disk used to need a start that failed with `kCorrupt`. A server that never resumes such a disk after a transient error now passes | Wipe only if the flips hit the identity file | A running server's disk is wiped only after two flips in the identity file. The older rule for a start that fails with `kCorrupt` is unchanged |
| `test_exit_during_a_long_outage_ends_before_the_commit` loses its case with status 0 (`86633b2`) | The specified behaviour has changed: such an exit waits for its commit or mark. But the new test pauses only the data servers, so nothing checks the documented bound without a metadata server, twice `operation_timeout` | Add a case that also pauses `mds`, and checks the mark after it resumes | `test_successful_exit_without_a_metadata_server_ends_after_two_timeouts`. The exit takes up to 10 s [longer than documented](bugs/exit-before-commit.md), so the test requires less than three timeouts of 22 s |

### New tests that check less than their names say

| Test | Fault | Smallest edit | Done |
| --- | --- | --- | --- |
| `test_backup_is_current_although_one_member_applies_no_entries` | **Cannot fail for its bug.** In a run, the damaged member rejoined at its start, before the first backup. Its journal entry says so. The comparison of the heads has no test | Start the damaged member as plain `etcd`, without that check, and assert that its head is old | As proposed. It fails on `8280f62`, with a backup at index 1 |
| `HolderKeepsItsWritesWhileHalfOfTheServersAreSilent` | By its journal entry it passes without the fix. Nothing requires that the commit was delayed | Delay the commit beyond a lease, and use `expect_commit_after_lease` | The servers are busy before they go silent, so a flush waits 15 s for the commit, and fails without the progress reports. The recall still passes without them: there the holder's reports are accepted after 5 s. The first version is `HolderKeepsItsWritesIfTheSilentServersWereIdle` |
| `test_large_read_returns_one_commit`, `test_write_that_returns_keeps_its_space_against_other_programs`, `test_client_reads_a_commit_from_during_its_pause`, `test_write_after_a_clock_stop_and_a_failover_wins_or_fails` | **No assertion can fail them.** They are expected failures for races, and not strict | Repeat each race until it shows, and make them strict | All are strict. The read repeats for 60 s, and the others 20 times. Those three also showed after forced misses in their first attempts |
| All expected failures with `raises=AssertionError` | `wait_until` raises the same type, so a broken setup counts as the known bug | Raise a separate type from the final check | `wait_until` and `wait_for_status` raise `WaitTimeoutError`. Only `test_member_restarts_while_another_one_is_dead` expects it. A failed `assert` in a setup, as in `run_command`, still counts as the known bug |
| `damage_journal_head` | If its pattern matches nothing, both of its tests pass on an intact member. It matched in the run | Assert a match | Asserted |
| `test_call_at_a_resource_limit_returns_an_error` | It passes if no limit causes an error | Require status 10 at least once | Required |

The other new tests without an `assert` fail through an exception or a timeout.

### Changes of specified behaviour

| Change | Behaviour |
| --- | --- |
| `test_expired_mount_fails_its_handles_and_continues`, `ReadsStopAtLostBytesAndKeepCommittedOnes`: a read at the end gives an error | [A lost tail](bugs/lost-tail.md) is no end of file. The committed bytes are still checked |
| The same scenario reads `he` in place of `head`. `test_incomplete_file_is_reported_and_never_reads_as_zeros` loses two ranges in place of one that spans committed bytes | [A lost overwrite](bugs/lost-overwrite.md) hides the older bytes. `LostWriteHidesOnlyOlderBytes` checks that newer bytes in a lost range stay readable |
| `test_stores_beside_a_failed_descriptor_fail_visibly` rewrites the file | The same. The rewrite precedes the first page fault, so it cannot cause the expected errors |
| `LostChunkTest`: both sources are corrupt, where one was unreadable | [A read error is no evidence of a loss](bugs/drain-of-unreadable-source.md). The old faults are in `NewReplicaStaysIncompleteWhileASourceGivesReadErrors` |
| `MissingSegmentIsNeverAHole`: a halved segment loses half of its bytes and one chunk | [A load keeps the stored part](bugs/short-segment.md). The length is still exact |
| Two tests of invalid compressed blocks write to the store directly | [A server refuses such a WRITE](bugs/invalid-compressed-block.md), which a new test checks. The assertions are the same |
| `TruncateRecallsWritersBeyondTheNewSizeOnce` expects a second truncate record | [A raised size leaves a record](bugs/restore-undoes-growth.md). The counts of recalls are the same |
| The snapshot test refuses version 4 in place of 3 | Version 3 now exists |
| `test_file_waits_for_servers_that_start_after_the_repair_delay` makes a call before its timed `open` | [Clients wait for the key policies](bugs/restore-undoes-key-revocation.md) after a restore. The timeout and the assertions are the same |

### As strict or stricter

| Change | Verdict |
| --- | --- |
| The upgrade test runs by default, from both releases, and only that from 0.1.0 has the old rules | Stricter. It was skipped by default, and always had the old rules. A checkout without the history still skips it |
| `test_previous_release_gets_only_original_bytes` runs by default, against 0.1.0 | Stricter |
| Histories: `sizes` workload, `RWF_APPEND`, a truncating `open` | Additions. The other workloads make the same calls as before |
| Simulator: small disks stay full until calls have returned and files are read, and are full during removals | Stricter. All earlier checks still run, and the change draws no random number before the faults end |
| Simulator: `kUncached` opens only an existing file; `step_wall_clock` | As strict. The two earlier modes behave as before |
| `test_daemon_exits_while_an_unlock_writes_back_a_mapping` also kills the watchdog | Stricter. The three old cases remain |
| `SpaceTest`, `ClusterFixture`, `FakeMetadataServer`, `submit_aio_writes`, `lose_write`, the MPI fault injector | As strict. New parameters, whose defaults keep the old behaviour |
| `MemberTest` calls `read_log_summary` | As strict. The same values and bounds |
| `test_size_that_a_truncate_has_raised_survives_a_restore` passes | Stricter. The original case remains, three are new, and the bytes are checked |
| `test_hidden_append_skips_a_hole` passes for traced callers | Stricter. The io_uring case remains, on Linux 6.12 or later, and an unidentified caller is an expected failure |
| `test_seek_beside_a_rename_returns_after_a_reclaim` no longer accepts `EINTR` | Stricter |
| `test_file_at_70_percent_of_the_capacity_can_be_rewritten` is a strict expected failure | Stricter |
| `test_read_of_over_half_a_lease_succeeds_under_continuous_commits` was removed, and returned with 96 MiB and writes to both stripes | As strict. It is still a strict expected failure, with a longer read |
| `test_delayed_truncate_spares_the_next_job` writes without `fstat` | As strict. That call would wait for the blocked mount. The fault and the assertion are the same |
| `test_commit_that_no_replica_has_saved_is_an_error` also follows an earlier restore | Stricter |
| `SegmentLimitScenario` lowers the limit to 64 segments | As strict. The client and the server read that limit, and the layout is still one below it |
| `CommitWaitsForOnlyOneIsolatedTargetOfADrain` has 8 stripes | Stricter, with the same limit of 30 s |
| `RewriteTest` delays the reply that finds the hole | Stricter. By its commit, the first version did not reach the truncated stripe |
| `MirrorsWithDifferentCorruptDescriptorsRecoverTheCommit` scrubs in place of a wait | As strict. Maintenance no longer writes the manifest that the case needs |
| The tests of short segments sync the seal | As strict. A power loss could discard the seal, and a sealed header is the case that hid the damage |
| `InterruptedRebuildTest` runs with and without a manifest | Stricter. The capacity is the same, and the copied bytes have a limit |
| `MirrorRestartScenario`, `DelayedCommitFixture`, and the shared functions of the etcd and `fsck` tests | As strict. Moved code, with the same values and assertions |

## Later changes

A second independent reviewer, a model, read the changes up to `6450133`. It found no weaker assertion and three narrower set-ups; see
[trashes](reviews/trashes.md). Others read these later changes:

| Change | Reason | Verdict |
| --- | --- | --- |
| `flip_byte` in `test_disk_replacement.py` reads the image in place of mapping it | `mmap.find` crashed Python 3.11.2 | As strict |
| `test_write_waits_for_the_release_of_a_removed_file` made its first size an expected failure | [A bug](bugs/enospc-after-unlink.md) | Weaker. The bug is now fixed, and both sizes must pass |
| The checker's rule `failed-handle` excuses one failed `fsync` for each other descriptor of that mount and file with an uncommitted write | It failed a history that the manual allows: `fsync` reported another descriptor's loss once, and `close` succeeded | The old rule was wrong. The first replacement also counted committed and refused writes; it now has the reviewer's condition |
| `test_holes_of_a_file_with_an_aborted_writer_are_errors` expects `EIO` for a dense file too, until `accept-loss` | The replicas cannot tell that file from [one with a lost overwrite](bugs/restore-drops-mark-without-holes.md) | The old test was not wrong; its assertion is now an expected failure |
| `ReplacesDeadTargetAndNeverRetiresLastInSyncReplica` checks the final placement after the writer has left | It required [dropping the holder of uncommitted writes](bugs/emptied-mirror-replaces-absent-one.md) | The old test was wrong; as strict |
| `wait_for_state` in `several_disks_test.cpp` also waits for the heartbeat's reply | A read overtook that reply with half of all seeds, and a change of the random sequence made the test's seed one of them | The old test was wrong. A repeated read was weaker; this is the reviewer's version, which also checks the error |

## Changes from `24c85e6` to `4958e3c`

An independent reviewer, a model, read each changed or removed line of the existing tests and checkers. It ran nothing, so
the corrections are untested. `spec/` and the seeds are unchanged.

### Rejected

All three corrections were applied, and so were the two stricter assertions that the reviewer proposed.

| Change | Verdict | Correction |
| --- | --- | --- |
| `test_entry_of_the_previous_release_is_compared_with_its_directory` inverts its assertion for `owner` and `partial` | The old test was not wrong: `undelete` promised the mode, and the previous release restored it. [The restriction](bugs/old-trash-entries-misjudge-directories.md) is safer, but it weakens that promise. `rotated` is stricter | Keep the new test. Restore the two old cases as strict expected failures, and name them in the README's known issues |
| `kMaxEmptyDiskBytes` in `recovery_checks.cpp` is 3 blocks in place of 2 | The old limit lacked [the server list](bugs/restore-skips-added-servers.md). The new one is looser: a disk without that file may leak one block | Use the limit `(disk->has_file("servers") ? 3 : 2) * kBlockSize` |
| `is_cached` and the scenarios of repeated opens, own writes and cached bytes count requests in place of requiring zero elapsed time | The old tests were wrong: [a lease needs a probe](bugs/stopped-clocks.md). The new ones are weaker: zero time excluded every awaited request, but `UncachedCallCounter` counts six methods, so a `close` that awaits LAYOUTRETURN passes | Also count `pb::ReadDirectory`, `pb::GetExtendedAttributes`, `pb::LayoutCommit`, `pb::LayoutReturn` and `pb::FinishRead` |

### Accepted

| Change | Old test | New test |
| --- | --- | --- |
| `ReplacesDeadTargetAndNeverRetiresLastInSyncReplica` expects 4 replicas in place of 5 | Outdated: [the surplus replica is now merged](bugs/old-disk-of-last-mirror.md) | Stricter. The count is exact, the absent mirror must still stay, and the stripe must be degraded |
| `write_to_two_silent_servers` selects servers that share no stripe | Wrong: it relied on the random placement. With both mirrors of a stripe isolated, no commit is possible | As strict, with two of four servers silent and the same limits |
| The snapshot test refuses version 5 in place of 4 | Outdated: version 4 exists | As strict |
| `test_replicas_that_appear_after_a_change` removes the `servers` files | Outdated: with them, the restore waits for the added servers, which `test_restore_waits_for_servers_that_were_added` checks | As strict. The servers again know only the backup's list, and the assertions are the same |
| `crash_writer` waits for the next stripe version in place of version 2 | Correct, but only for one commit and one crash | As strict |
| `test_dense_file_with_an_aborted_writer_is_readable` waits for a version sum of at least 4 | Outdated: [a changed loss status adds records](bugs/restore-marks-intact-file.md) | As strict. The two commits alone cannot reach 4, and the bytes must now match |
| `ReadsOfAFileWithoutWritersNeedOnlyOneProbeEach` no longer blocks the metadata servers | Wrong: it required reads that are stale after a clock stop | It requires exactly one probe per read. [The cost in availability](bugs/stopped-clocks.md) is recorded |
| The name cache history awaits a lookup below two round trips in place of one | Wrong for the same reason | As strict. The probe takes the added round trip, and the server must count no `StatPath` meanwhile. The faults and the checker are the same |
| `RebalanceAwaitsASuspectedTargetWithoutOtherMoves` | Wrong: it required [an unbalanced result](bugs/rebalance-ends-unbalanced.md) | As strict. The other moves must still end within 20 s, and the target must get its replicas. A second test keeps the old assertion for a server that needs none |
| `StepLengthTest` takes each step's minimum of two runs | Wrong: one inflated sample failed it. That cause is [inferred](bugs/flaky-tests.md) | As strict for work that repeats: the ratio and the workload are the same, both runs always execute, and the minimum also lowers the bound. It misses a cost that only the first run of a process has |
| `test_copy_of_a_drain_request_does_not_undo_the_undrain` expects success | Wrong: the refusal made a waiting command [execute again](bugs/late-operator-request.md) | As strict. The state is still checked, and a new test requires the refusal of a first delivery |
| `test_write_that_returns_keeps_its_space_against_other_programs` has an `operation_timeout` of 5 s | Not wrong, but the commit now waits for half of that timeout | As strict: the disk stays full during `close`, so a longer wait cannot pass. Any `ClientError` counts as the known bug; it should accept only `ENOSPC` |
| `test_stored_cluster_has_its_content_on_every_mirror` pads the expected tail | Not wrong | Identical for versions 1 and 2. The new case, a restored version 3, takes its expected size from the system; it should require at most the 1,053,600 bytes of the abandoned write |
| `check_order_after_clock_stop_and_failover`, `fill_cluster`, `fill_file_system`, `ScriptedMetadataServer`, the mutant `cached_degraded_count` | Not wrong | As strict. The existing cases have the same faults and assertions |
| The unmount tests require the case without idle time, and add an orphan | Not wrong | Stricter |

## Changes from `06f1223` to `60abdeb`

An independent reviewer, a model, read each changed line of the existing tests, and wrote none of them. It built nothing. It ran only
`test_holes_of_a_file_with_an_aborted_writer_are_errors`, which passed three times out of three. The other verdicts come from reading.

### Needs a correction

It was applied.

`test_holes_of_a_file_with_an_aborted_writer_are_errors` now loses an overwrite in `/dense`, and has the old case as `/repeated`.

- The old test was wrong: it required `EIO` for a file whose lost write another client had repeated.
- The new one is stricter. `/holed` is unchanged, `/dense` keeps its assertions, and `/repeated` must have its exact bytes without `accept-loss`.
  The wait for at least 4 records is as strict: a loss status adds records, and the two commits alone cannot reach 4.
- It is not deterministic. `file.abort()` sends its request in the background, and a repeat counts only if its open follows the abort.
  Only the start-up time of the second client orders them. No run showed this race.

The correction, which the reviewer did not run, is to insert this after `file.abort()`:

```python
wait_until(lambda: cluster.run_json_command("stat", path)["lost_transaction_count"] == 1,
           "the abort is recorded")
```

### Accepted

| Change | Old test | New test |
| --- | --- | --- |
| `RecallTest.CommitsBeforeItReturnsAndKeepsOtherRanges` and `WriteTest.CloseCommitsInOneRequest` expect one LAYOUTGET in place of none | Outdated: a write beyond the end of the file now sends a notice. Its cost, a round trip, is recorded | As strict, and simulated. The count and `announced_end` are exact, and the request must ask for no segment |
| `scale_test.cpp` | No existing line changed | It only gains a test |
| Three `copytree` calls skip `*.tmp` | Wrong: a running server can rename `servers.tmp` during the copy | As strict. The copy still precedes the write, and the faults and assertions are the same. The other cluster tests copy a stopped or paused server |
| `test_write_survives_repeated_short_shortages_of_space` allocates until no block is available | Wrong: its set-up failed if the server allocated a block between `statvfs` and `fallocate` | Stricter: the disk must be full, and four shortages must pass. The sizes and durations are the same |
| `test_mirror_that_returns_with_a_closed_port_blocks_no_commit` in `test_unreachable_successors.py` gains `has_new_term` | Not wrong | The old case is unchanged and must pass. The new one is an expected failure and a known issue. It depends on a kill within 5 s of the merge's start |
| `test_writers_without_segments.py` gains `is_lease_expired` | Not wrong | The old case is unchanged and must pass. The new one is an expected failure and a known issue. It depends on a rename before the lease ends |
| `test_file_that_is_rewritten_after_an_upgrade_is_readable_after_a_restore` in `test_restore_lost_evidence.py` gains `is_truncated` | Not wrong | The old case is unchanged and must pass. The new one is an expected failure and a known issue. The other changed tests keep all their cases |
| `test_lost_store_does_not_read_as_the_older_bytes` and the first case of `test_lost_store_hides_no_other_byte` are expected failures | Not wrong. Their fix made committed bytes unreadable, and was undone | The assertions are the same, and the marks are strict. The bug is open again, and is a known issue |
| `upgrade_with_changed_directories` and `delete_shared_tree` are extracted from two trash tests | Not wrong | The same steps and assertions |
| `recovery_checks.cpp`, `UncachedCallCounter`, `expect_zero_padding` and `test_write_that_returns_keeps_its_space_against_other_programs` | Too weak, by the previous review | Stricter, as that review proposed |

The write in the set-up of `test_restore_waits_for_servers_that_joined_while_the_others_were_down` [times out in some runs](bugs/empty-file-keeps-down-mirrors.md).
An independent reviewer, a model, rejected an added wait and the acceptance of any `ClientError`. As it proposed, only that write's `ETIMEDOUT` is now an
expected failure. That bug has since been fixed and has its own tests, so the write must succeed again.

## Changes from `eb682f0` to `faaf023`

An independent reviewer, a model, read each changed line of the existing tests, and wrote none of them. It built and ran nothing.

### Loosened

These edits are proposed, and have not been applied or run.

| Change | What it now misses | Smallest edit |
| --- | --- | --- |
| `test_programs_that_ignore_close_see_the_error` calls `exhaust_space_for_file` (`88f45c2`) | The old test wrongly took `f_bavail` for an upper bound, but that cause of its failure is [inferred](bugs/df-subtracts-the-reserve-of-a-closed-file.md). The new set-up writes until `ENOSPC` again, which removes the state that failed: little available space, but more free space than the file needs. A false success in that state is no longer detected | Keep the old set-up as a second case. There, each program must report `ENOSPC` and leave its input unchanged, or exit with 0 and have its exact output on a second mount |
| `test_zero_over_saved_bytes_after_a_write_back_beside_an_extension` uses `store_or_fail` (`8ef14cc`) | The old test was wrong: `SIGBUS` is documented for a lost page. But any `EFAULT` now counts as a reported loss, and skips `msync`. The memfd is also created and written between the race and the store, which must precede the background invalidation to show the bug | Prepare the memfd before `run_concurrently`. After `EFAULT`, wait until `stat` shows `is_incomplete` |
| The conditional `xfail` of `test_mapped_buffer_may_be_evicted_during_a_library_write` (`480e0c3`) | Stricter from Linux 6.11 on. On earlier kernels any exception is now an expected failure, also one in the set-up | Restore `raises=AssertionError` |

### Accepted

| Change | Old test | New test |
| --- | --- | --- |
| `WideFileCallbacksTest` takes each callback's minimum of two runs (`23e693d`) | Wrong: one inflated sample could fail it. That cause is [inferred](bugs/planning-steps-are-too-long.md) | As strict for work that repeats, like `StepLengthTest`: the workload is the same, both runs always execute, and the limit is the lower one. It misses a cost that only the first run has. It does not detect a revert of the `ScanPacer` fix: without it, a step took at most 65% of the limit |
| `test_one_mirror.py` is replaced (`64186e2`) | Wrong: it required data to survive the loss of its only copy | Stricter: the error must be `EIO`, and a file with two mirrors must survive |
| `test_restore_waits_for_servers_that_joined_while_the_others_were_down` permits no `ETIMEDOUT` (`8d680c5`) | Outdated: that bug is fixed | Stricter |
| `ConcurrentAppendsGetDisjointOffsetsUnderOneExclusiveLayout` expects two LAYOUTGETs in place of one (`1497d87`) | Outdated: [an append sends a notice](bugs/header-update-counted-as-rewrite.md) | As strict. The count, both modes and `announced_end` are exact |
| `test_rewrite_recognition.py` (`1497d87`) | Not wrong | All old cases keep their values and assertions. The new expected failure `append` is [a regression of that commit](bugs/growth-restored-loss.md) |
| `test_file_that_was_deleted_during_an_outage_reads_no_zeros_after_a_restore` gains `has_failover` (`92623ef`) | Not wrong | Both old cases start the servers in the same order, and must pass. The new one is an expected failure |
| `test_archive_has_a_file_that_was_rewritten_under_a_quota` gains `old_component` (`843ac38`) | Not wrong | Stricter. The old cases remain, and `st_blocks` and the usage must be exact, so the new minimum of one block cannot hide the bug |
| `store_file` opens without `O_TRUNC` (`3d0b022`) | Not wrong | As strict: its earlier callers pass new files |
| More parameter values in `test_disk_capacities.py`, `test_move_estimates.py` and `test_move_planning.py` (`893a4a8`) | Not wrong | Stricter. Every old value remains |
| `write_after_disk_copy` is extracted (`e4c86ab`), and `write_user_config` gains `overrides` (`aefac00`) | Not wrong | The same steps and assertions |
| The case `has_failover` uses `restart_metadata_server` (`0c60382`) | Outdated: it awaited full redundancy, which now needs the last report | As strict. It kills the server in place of a clean stop, and has the same assertion |
| `test_restore_waits_for_a_server_with_a_new_failure_domain` gains `is_change_listed` (`0c60382`) | Not wrong | Both old cases are unchanged |
| `test_truncate_ends_the_loss_of_an_unresponsive_writer` no longer suppresses the rename's error (`faaf023`) | Not wrong | Stricter |

## Changes in `f83f9ff`, `324081e`, `0ba358a` and `8c56d36`

An independent tester, a model, read these changes and wrote none of them. It did not run the changed tests.

| Change | Verdict |
| --- | --- |
| The case `is_mapped` of `test_complete_rewrite_ends_an_unreported_loss` is an expected failure (`0ba358a`) | **Loosened.** The old test was not wrong. The strict mark records a regression: a complete rewrite through a mapping no longer permits the rename. It also accepts any `OSError` of the set-up |
| `test_programs_that_ignore_close_see_the_error` gains `is_exhausted` (`8c56d36`) | Stricter. The old case keeps its assertions, and a success in the new one needs the exact output. It does not check that a successful program created its output file |
| `store_or_fail` uses `process_vm_readv`, and `EFAULT` requires `is_incomplete` (`8c56d36`) | Stricter |
| `test_mapped_buffer_may_be_evicted_during_a_library_write` has `raises=AssertionError` (`8c56d36`) | Stricter |
| `test_commits_do_not_stall_after_a_handover` runs on tmpfs (`8c56d36`) | The same threshold, so as strict for timer stalls. It no longer detects a stall from additional disk flushes |
| `test_stripe_whose_mirrors_are_on_absent_disks_is_no_hole` starts maintenance (`324081e`) | The same assertions. The backup precedes the maintenance, so the restored state is the same |
| The case `has_new_term` must pass, and `start_stalled_merge` is extracted (`f83f9ff`) | Stricter, and the same steps and assertions |

## Changes from `4a339d2` to `b017dc9`

An independent reviewer, a model, read each changed line of the 18 existing test files, and wrote none of them. It built and ran nothing. No existing file of `spec/` changed.

### Loosened

This edit has been applied, with one difference. With the default striping, 324, 241 and 237 MiB fit on one, two and four disks, and `df` shows 316, 236 and 232 MiB.
Those are the bounds now, and `test_default_file_gets_the_available_space` writes that much. With two disks, the old bound would have left `df` no margin at all.
The two new cases of the stalled merge have 80 s because their `close` takes 20 to 26 s.

| Change | What it now misses | Smallest edit |
| --- | --- | --- |
| `test_wide_file_gets_the_available_space` requires `df` to show over 230 MiB in place of 240 MiB (`b135363`) | The old bound was wrong for four disks, where [237 MiB fit](bugs/df-has-no-margin.md) with the default striping. But it is also lower in the three cases with one or two disks, for which no measurement is recorded. The 240 MiB write is unchanged. The new `test_available_space_of_an_empty_cluster_fits` is no substitute: it permits 10% too little, on other clusters | Make the bound a parameter, and restore 240 MiB for one and two disks. Only where less is measured to fit, require the value that `df` now shows, and write that much with the default striping |

### Accepted

| Change | Verdict |
| --- | --- |
| The non-strict expected failure of `test_partly_deleted_file_reads_no_zeros_after_an_interrupted_restore` (`4a339d2`) | It loosened the test, and is gone since `5294ec4`. Both cases must pass, with the same body |
| `test_restart_during_a_stalled_merge_blocks_no_commit` gains four cases (`4465107`) | Stricter. All five old cases keep 40 s, `both_targets` must pass, and all but one also read after a mirror is killed. Only the new `empty_disk` and `both_targets_and_failover` have 80 s. No reason is recorded for that, and they miss a stall of 40 to 80 s |
| The mutant `stamp_margin_wait` (`09c69f9`) | As strict. Its pattern had not matched since a rename in `1497d87`. The new one matches once, and yields the same statement |
| `RefusesOtherVersionsAndRecordsThatDoNotFit` uses version 6 in place of 5 (`5294ec4`) | As strict: that is again the first unsupported version. `test_stored_clusters.py` keeps versions 1 to 4 and gains 5 |
| Expected failures must pass in `test_allocated_bytes.py`, `test_available_space_beside_writers.py`, `test_stopped_clocks.py`, `test_write_notices.py` and three files of restore tests | Stricter, with the same bodies |
| New tests in `test_mount_shutdown.py` and `test_write_notices.py` have expected failures | No old case is affected. The mark of `idle_seconds=0` is not strict, because that case is a race |
| `stop_for_maintenance` is extracted, `test_temporary_files.py` checks one more file, and `protocol_commands.cpp` links two more messages | The same steps and assertions, or more. The other changes add tests or move a comment |

## Changes from `b017dc9` to `587fdc0`

An independent reviewer, a model, read each changed line of the 10 existing test files, and wrote none of them. It built and ran nothing. No existing file of `spec/` changed.

### Loosened

This edit has been applied as `test_df_shows_all_the_space_of_two_disks`.

| Change | What it now misses | Smallest edit |
| --- | --- | --- |
| The two cases of `test_wide_file_gets_the_available_space` with two disks require `df` to show 236 MiB (`d31a420`) | That is stricter than the 231 MiB of `b017dc9`, but weaker than the 241 MiB of `4a339d2`. Since 241 MiB fit, the measurement does not show that the old bound was wrong: it only left no margin. A `df` of 236 to 240 MiB now passes | Keep these cases. Add a test that requires 241 MiB on two disks, as a strict expected failure and a known issue until `df` shows that much |

### Accepted

| Change | Verdict |
| --- | --- |
| The same test requires 316 MiB on one disk, and 232 MiB on four (`d31a420`) | Stricter on one disk. On four, the bound of `4a339d2` was wrong, because only 237 MiB fit. The new bound is the value that `df` shows, and `test_default_file_gets_the_available_space` must write that much. The 240 MiB write is unchanged |
| `test_mpi_unmarked_writes.py` loses three expected-failure marks, and gains cases (`c1aca90`, `155ba92`, `e592ca5`, `1a5b0bc`) | Stricter. The assertions are the same, and every old call size and value of `LINE_CAPACITIES` remains |
| Every job of that file has `COLLECTIVE_OPTIONS` (`c1aca90`) and a second descriptor of `new` (`1a5b0bc`) | As strict. The options configure collective reads and writes, which no old case uses. The descriptor is idle in the old cases. Opening it only in the command `lock` would restore their exact workload |
| `list_accepted_requests` is extracted in `test_shared_clock_stop.py` (`c602006`) | As strict. The three old cases keep their marks, lease, pause and assertion. With `metadata_resume_delay=0`, mds0 still resumes after ds0 and before the first request, during the partition. The two new cases must pass |
| `EraseToleratesDuplicateRequests` in `store_test.cpp` has a deadline of 120 s (`84c0dc1`) | Stricter: the retry loop had no limit. The pauses and assertions are the same |
| `test_replacement_of_a_failed_disk_restores_redundancy` (`5eb336f`) | Stricter. Both old file counts remain and must pass within the same 15 s. It gains two counts, and reads every file after ds1 is killed |
| Expected failures must pass in `test_commit_after_disk_failure.py`, `test_copy_budget.py`, `test_restore_path_records.py`, `test_scrub_during_deletions.py` and `test_write_back_stored_bytes.py` | Stricter, with the same bodies |
| `test_unsaved_write_notices.py` (`a636f1f`) | It only gains a test |

## `test_reader_outlives_the_lost_lock_of_another_process`

This strict expected failure once passed in `.ci/run`. Nothing waited for the reader's `open`, so that probably followed the loss of the lock. It also often failed at the holder's `fsync`,
which can succeed without writes before the mount has noticed the expiry. `f22e237` waits for the `open` and lets the holder read first; 8 of 8 runs then failed at the reader's assertion.
An independent reviewer, a model, judged it as strict. Its remark is not applied: the mark also accepts a failure of the holder's assertions.

## Changes from `0ba6e3f` to `9f66d21`, and those of `97983c5` and `92c9c7e`

An independent reviewer, a model, read each changed line of the existing tests. It ran the two seed-dependent unit tests with 30 seeds, with and without the notice reserve.

### Loosened

This edit has been applied.

| Change | What it now misses | Smallest edit |
| --- | --- | --- |
| `GarbageOnLargeDiskIsFreedEachMinute` limits the log to 16 MiB, not the disk to 24 MiB (`97983c5`) | The old bound was wrong: 17 of 30 seeds exceed it without the reserve, by up to 40 MiB of a spare segment and preallocated blocks, while the log has 13 MiB. But the new assertion trusts the server's own counter, so it misses segments that stay on the disk | Also limit the disk to 16 MiB after 30 idle seconds. All 30 seeds then use at most 5.1 MiB |

### Accepted

| Change | Verdict |
| --- | --- |
| `ReturningDiskTest` syncs both directories before the power loss (`97983c5`) | The old test was wrong: 10 of 30 seeds fail with and without the reserve, and none with the sync. The power loss undid the removal of the damaged copy. In the seed that was traced, the first read after the start then gave a checksum error, and a read 300 ms later the right bytes, with the mirror still down. No data is lost and no wrong byte is returned. No test asserts that recovery in this sequence |
| Three limits on the bytes of a simulated disk leave out `write-notices-reserve` (`97983c5`) | As strict. The limits are unchanged, and only that name is exempt, not its temporary file |
| `test_relayed_notice_survives_a_restart_of_mirrors_with_full_disks` loses its expected-failure mark (`97983c5`) | Stricter. It did not wait for the reserve before it filled the disks, and now does. In 12 runs, the file preceded the end of `wait_until_healthy` by only 55 to 97 ms |
| `space_test.cpp` (`92c9c7e`) | It only gains a test |
| `test_restart_removes_temporary_message_files` waits for the server list (`6a13e6c`) | Stricter: a new save can no longer replace the test's `servers.tmp`. It checks three fixed names, so the reserve's temporary file cannot fail it. No test checks that a start removes that file |
| `test_sparse_file_with_one_intact_mirror_is_readable_after_a_restore` moves only `.log` and `.seg` files (`524613f`) | As strict. The old set could include a late `servers`, which is no replica. The mark of two cases would also accept a failure of the new `assert paths`, but three unmarked cases share it |
| Five cases of three MPI test files lose their expected-failure marks (`6015485`) | Stricter, with the same bodies. `READ_ONLY_PROGRAM` only gains a command |

### Changed by the reviewer

`test_available_space_with_one_mirror_fits[disk_counts1]` was a strict expected failure, and passed in 11 of 11 runs with `92c9c7e`: 361 to 369 MiB fit where `df` shows 360 MiB, against 245 MiB before.
With a margin of 1 MiB it cannot be required to pass, so its mark is now not strict. The assertion is the same. Nobody else has reviewed this change.

By reading, the reserve adds no race to another system test. Copies of a running server's directory ignore `*.tmp` or follow a delay of 3 s, and comparisons of directory listings
select replica files or follow long writes.

## Changes from `6015485` to `e961c70`

Two independent reviewers, both models, read these changes and wrote none of them.

| Change | Verdict |
| --- | --- |
| Expected failures must pass (`53317be`, `56802c8`, `88c44bf`) | Stricter |
| `test_second_restore_of_a_backup_keeps_a_commit_from_after_the_first` (`56802c8`) | Stricter: both start orders, a restart, and the content after `accept-loss` |
| The model of `test_random_trash_restores.py`, a reproducer (`53317be`) | The old model was not wrong; the documented rule changed. The new one compares exactly, but expects a needless narrowing in 3 of 960 files |
| `run_calls` is extracted in `test_bounce_buffers.py` (`e961c70`) | As strict |
| The mark of `test_available_space_with_one_mirror_fits` is no longer strict (`84c8f02`) | Justified, because the case now passes by 1 to 9 MiB. No test would notice a return to the old result; the proposed check that 95% of the space fits was not added |
