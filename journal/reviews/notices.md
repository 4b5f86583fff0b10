# Finds in the clients of eb682f0

Found by an independent tester, a model. Each find is a test in `tests/applications/test_rewrite_recognition.py`; `--runxfail` shows it, and
the parameter without a mark is its control. Each showed in 4 of 4 runs. Finds 1 to 4 break "Unchecked writes": a file that lacks returned writes
replaces a saved one without an error. Finds 5 and 6 are refusals.

| | Find | Cause | Tests |
| --- | --- | --- | --- |
| 1 | An unrelated append clears the mark of a lost tail, if it is as long as that tail, or prevents a late mark. It also ends the unreported loss of a library's abort. After a crash, an append of any length does so if the committed size is 0 | `WrittenRanges::record_write` counts appends as rewrites, although they land on a lost tail without naming its offset | `test_append_does_not_clear_the_mark_of_a_lost_tail`, `test_append_does_not_repeat_the_aborted_write_of_another_client`, `test_later_append_does_not_replace_a_lost_append` |
| 2 | A header is committed, the body that follows it is lost in a crash, and an update of the header allows the rename. posix.md requires the rewrite to reach the end of the "first write beyond the end of the file" | Appends (`Writer::run_call`) and sequential writes (`starts_run`) send no notice | `test_header_update_does_not_replace_a_lost_append`, `test_header_update_does_not_replace_a_lost_sequential_write` |
| 3 | The same after a library's abort, although it has listed lost ranges beyond the rewrite | The first condition of `is_repaired` ignores the end of `lost_ranges` | `test_header_update_does_not_replace_a_known_lost_range` |
| 4 | After a truncate, a write that continues at the previous offset is not announced, so a shorter rewrite counts | `WriteNotice::previous_end_` survives the new epoch | `test_sequential_write_after_a_truncate_is_announced` |
| 5 | One of two appenders crashes, and the job restarts with `O_TRUNC` within the lease. At the expiry, the complete new file gets an unreported loss: its rename gives `EIO`, and so does `cp` if it has holes | Since 4a429eb a writer without a segment leaves a loss, but a truncate neither waits for it nor exempts it | `test_job_that_restarts_within_the_lease_replaces_its_file` |
| 6 | An unreported loss that a rewrite in place has ended returns after a growing truncate | `is_repaired` is evaluated against the current size, and its result is not stored | `test_growth_after_a_rewrite_does_not_restore_the_loss` |

In finds 1 and 3, and the sequential case of find 2, the later writes do cover the lost offsets or the committed size, which posix.md can be read to allow.

## What held

| Check | Result |
| --- | --- |
| `notice_load.py 200` | 7,752 files and 38,146 calls under 48 kills and pauses, 32 of the active metadata server: no error or mismatch |
| `loss_model.py 12` | 1,200 files. No wrong read or rename in the 400 of a paused mount. Four wrong renames: two are find 3, and in two after an eviction the rewrite ended before a write without a notice |
| pjdfstest | 8,798 of 8,798 |
| fsx | 8 runs of 10,000 operations, 4 of them during 11 server kills |
| A writer without a segment | SIGTERM, `umount -f` and `umount -f -l` leave an unreported loss; a paused mount withdraws it. One run each |

## Leads, from the code only

- A notice that is resent after a failover can arrive after a truncate, and restore `announced_end`.
- An idle mount's expiry clears the `lost_ranges` of a library's abort in the same entry, and its empty report does not restore them.
- The aborts of several clients share the limit of 128 runs, so repeating exactly their writes may not allow the rename.
