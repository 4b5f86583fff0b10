# The two loss states

The reviewer is a model that did not write the change. It ran the same script against commit 071fcf7 and against the two states, with three mounts and a lease of 3 s.
One mount was killed with unsent writes, and one was paused beyond its lease.

## Refused at 071fcf7, silent now

The author's [entry](../two-loss-states.md#what-became-weaker) names both.

| After a writer's mount has crashed | 071fcf7 | Now |
| --- | --- | --- |
| The lost write extended the file. Another program overwrites the committed bytes, and renames the file over a good one. | `EIO` | The good file is replaced. It is a known issue: `test_header_update_does_not_replace_a_lost_tail`. |
| The lost write was in a hole. `mv` moves the file to another file system. | It fails | It exits with 0. The copy has zeros and no state, and the source is removed. Only `require_complete` prevents that. |

## What held

| Fault | Still refused |
| --- | --- |
| Crash | A replacing rename after `touch`, `link`, `fallocate`, a reopen, a truncate to the same or a smaller size, or a rewrite of all but one byte; also if the writer had opened with `O_APPEND` and then used `F_SETFL` or `RWF_NOAPPEND` |
| Pause | `cp` with and without `--sparse=always`, `tar -S`, `rsync -S`, `cat`, `get`, a mapping, and a descriptor that had the bytes cached; a lost append |
| Pause | Reads and the rename after a growth, a truncate into the lost bytes or a partial repair; the rename of a directory with another link; the rename after a rewrite through an earlier descriptor, which 071fcf7 allowed |
| Pause | The read of a lost overwrite after a restart of all servers, and after drains of every data server in turn |

Not tried: MPI jobs, quotas, full clusters, failovers during a report, and the commands without a key.

## The rewritten tests

I read about four fifths of the changes to `tests/applications` in commit 2f05cc98, but not the checkers in `tests/history` and `tests/simulation`. No timeout or seed changed there.

| Test | Verdict |
| --- | --- |
| `test_header_update_does_not_replace_a_lost_tail` | Weaker, as its mark says: the fault became a pause, and the case that stands for the crash is an expected failure. It replaces several tests that passed. |
| `test_copy_programs.py` | Reversed: the copies that had to fail must now succeed. |
| `test_lost_store_hides_its_page_except_for_later_commits` | It accepts `EIO` for saved bytes beside a lost store, where the earlier, failing test required exactly the stored ones. |
| `test_store_after_a_lost_lock_hides_no_byte_of_the_next_holder` | Narrower: it adds a commit of the next holder. The earlier one also kept older committed bytes readable. |
| `test_ompio_write_after_the_release_of_a_lost_lock_marks_the_file` | The job now exits with 0 in place of `SIGBUS`, and the test requires the state. |
| The others that I read | The same faults, with the specified result, or without an expected-failure mark |
