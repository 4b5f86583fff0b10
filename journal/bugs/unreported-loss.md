# A checkpoint with lost writes replaced the last good one

The manual described it as a limit. Independent testers (models) showed it on the real system in three ways.

| Trigger | Result |
| --- | --- |
| A mount crashes with half of `state.tmp` uncommitted; another one renames the file | Exit status 0, and half of `state` reads as zeros |
| The mount is stopped, and its lease expires before the rename | The same, until the mark arrives |
| The rename gets its `EIO`, the reply is lost, and the metadata server fails over | The retry succeeds, because only the old server knew of the abort |

## Cause

Only a client's report marked a file. The server counted the aborted layout, but did not act on it: it cannot tell whether the
client had uncommitted writes, and refusing every rename would stop log rotation after each crash.

## Fix

The record that ends a lease or revokes a layout leaves an *unreported loss* on each file in which the layout had a writable segment. It
refuses one thing: a rename that replaces another file. It ends with

- the report of each of those layouts. A client that has lost nothing now sends an empty one, so a stopped mount that was idle clears it by itself;
- a truncate to 0, or `accept-loss`;
- a rewrite of the whole file by handles that were opened after the abort.

The rewrite matters most. After a node crash, a job that uses plain MPI-IO writes the leftover `state.tmp` again without truncating it, and
its first checkpoint must not fail.

| How to recognize a rewrite | Verdict |
| --- | --- |
| Any commit by a later handle | A slow rank of the same job would clear it with its own half |
| Later commits have as many bytes as the file | So would one that writes its half twice |
| The written ranges cover the file | Exact, but interleaved rows are too many to keep |
| Ranges, and the count of bytes once there are more than 128 | Random overwrites of a database would reach the count, and a late mark would then be dropped |
| Ranges, and the sum of `hash(end) - hash(offset)` over all writes | Chosen. The sum equals that of the whole file only if each byte was written once |

A mount that is terminated closed the handles of running programs, which looked like finished work. It now commits them and leaves them to end with its lease.

## What was not done

Reads do not change. Failing the holes of such a file would block a restart from a synced history file with padding, and failing its
end would break `cat` of each log after a crash. To know that a crashed client had uncommitted writes,
the server would need a journaled notice before the first write of each transaction returns.

An interleaved rewrite that writes some bytes twice, and one that leaves holes, are not recognized; their rename is refused.

## Cost

After a crash, a file that the client merely had open for writing cannot replace another one until its owner runs `accept-loss`. A client whose lease
has expired sends one request for each writable handle. Until the loss ends, commits to the file carry up to 128 ranges.

Tests: `test_file_of_a_silent_writer_replaces_no_other_file` and the two after it in `applications/test_lost_checkpoints.py`; `IncompleteFileScenario`.

## Late writers of the head

If the crashed rank had the tail and all others opened the file after its lease had expired, their writes looked like a rewrite with a smaller size.

| How to tell them from a requeued job | Verdict |
| --- | --- |
| The job id | A requeued Slurm job keeps its id, and many writers have none |
| A coarse upper bound of each writer's end | A requeued job ends below the bound too, and would be refused |
| The exact end of each write | A round trip for each write |
| The exact end of one write | Chosen. If the ranks' bytes are disjoint, the others cannot cover the file up to it, and the requeued job does |

A handle announces its first write that starts at or after the end of the file, unless that starts at 0, continues its previous write, or is an append. It does so
again in each epoch, because a truncate lowers the announced end. The metadata server keeps the maximum for each file until the last close, and journals only an increase.
An abort copies it into the unreported loss, and a rewrite must reach it.

Cost: that write waits for one LAYOUTGET and the journal, so a checkpoint has one more request for each rank and file. After a crash, a rewrite that ends
before the announced write needs a truncate or `accept-loss`.

The write waits for at most a tenth of a lease, since writes must continue during a failover. Data servers then [relay the notice](notice-lost-in-outage.md).
The old result remains for clients of earlier releases, and if the late writers overwrite the
start of the crashed one's bytes, which equals a requeued job with a smaller output.

Tests: `test_head_from_a_late_writer_is_no_rewrite`, and `cluster/test_write_notices.py`.

## Copies

`cp` of such a file exited with 0. The copy had zeros for the lost writes and no mark, so it could replace a good checkpoint.

If a file with an unreported loss has holes, the mount now refuses `copy_file_range`, `SEEK_DATA` and `SEEK_HOLE` for it, and `leasefs get` fails. That is the rule by which a restore marks files.
`cp` then fails, but has already truncated its target.

Refusing the `open` of processes named `cp`, `tar`, `rsync` and so on was built too, and passed its tests. It was dropped: the result of a call would depend on a program's name.

Cost: after a crash, a file whose holes are intended, such as padding, needs `accept-loss` before these copies. Jobs, `cat` and `dd` read it as before.

These copies still succeed:

| Copy | Why |
| --- | --- |
| Of a file whose crashed writer had only the tail | It holds exactly the committed bytes, and equals each log after a crash. Expected to fail: `test_copy_of_a_file_whose_crashed_writer_had_the_tail_fails` |
| By plain reads: `dd`, `tar`, `rsync`, `shutil.copy`, and `cp` to another file system of a file below 1,024 bytes | They equal those of a restarted job. Expected to fail: `test_copy_by_reads_of_a_file_with_a_crashed_writer_fails` |
| Opened before the lease ends | The file equals a live one |
| Of a file with more overwritten bytes than bytes of holes, if no hole covers a block | The metadata server has only a [lower bound](../holes.md) of the holes, and the data servers' maps have whole blocks. A map of bytes would fix it |

Two more used to succeed. If the lower bound is 0, the check now asks the data servers. And `cp` to another file system asks for holes only if `st_blocks` is below
`st_size / 512`, so a file with an unreported loss reports one block fewer than that, but not 0, which `tar` takes for a single hole. Test: `test_export_of_a_hole_in_a_larger_file_fails`.

Tests: `test_copy_of_a_file_with_a_crashed_writer_fails` and the two after it in `applications/test_copy_programs.py`.

## Why a notice of open transactions would not stop those copies

Suppose that the server knew that the crashed client had uncommitted writes, and even their ranges.

- `test_killed_writer_leaves_no_visible_byte_and_no_space` kills a writer with an open transaction, commits beyond its writes, and expects to read the hole as zeros. `dd` sends the same reads.
- `test_crash_of_the_mount_loses_only_a_suffix_of_the_writes` reads to the end of a file whose writer crashed with an open transaction, as any reader of a log does. So does a copy.

Both tests are from commit 8280f62, and check the promise that a crash loses only uncommitted writes. Equal requests on equal state need equal replies, so no copy by reads can fail.
`tar` does not even read past the committed bytes. The notice would help `cp` within the mount, whose `copy_file_range` could fail for a lost tail while an idle writer's log is still copied,
and it would end the `accept-loss` after an idle writer's crash. It was not built. The first write after each commit would wait for the journal, and for a failover.
