# chronicles: finds at commit 4a339d2

By an independent tester, a model. No committed byte was lost. Causes come from reading the code; no fix was tried.

## 1. One server failure fails the commit of a wide file that fills the cluster

- Promise: SP1, SP5 and CO31. The known issue differs: here every server is a mirror of the file, and the copies fit in total.
- How it shows: three servers have two disks of 64 MiB each. A file with 256 stripes of 64 KiB units is written until `ENOSPC`, and one server is killed. A target fills one disk to
  0 bytes while its other disk has 7 to 11 MiB free. Its copies stall, and `close` gives `ETIMEDOUT`, so all 112 MiB of returned writes are lost.
- Likely cause: `DiskRouter::select_reserved_disk` packs copies onto the fullest disk by `copy_bytes` plus 1/64, which is too little for small replicas or is outdated.
  A copy never moves to another disk. Whether 43efbb0, which lets wide files grow further, exposes it was not tested.
- Script: `wide_file_fuzzer.py 31 1`. With the test, it failed in 4 of 11 runs. Control: one disk of 128 MiB, 6 of 6 passed.
- Test: `test_small_replicas_that_fill_the_disks_survive_a_server_failure` (not strict).

## 2. An append after a timed-out `ftruncate` leaves a gap of zeros

- Promise: CO22 (appends leave no gaps) and CO26. The truncate may take effect late, but neither order of the two calls gives zeros.
- How it shows: another writer is paused, so `ftruncate(0)` waits for it and gives `ETIMEDOUT`. The same handle appends at the old size. The writer resumes, the truncate
  takes effect, and `close` succeeds. The file is 17 zero bytes and the record.
- It is narrow. It needs an `operation_timeout` below the lease, which is not the default, and a read on the handle just before the timeout. Any later request of the client cancels the truncate.
- Cause: `Handle::commit_and_truncate` ends its `Writer::Pause` at the timeout and keeps the view lease, and the server exempts that layout from the recall. `Handle::truncate` guards only `own_writes_`.
- Script: `late_truncate_leaves_gap.py`; the library showed it in 7 of 7 runs, and a mount in about half. Control: `--control`, without the read.
- Test: `test_append_after_a_timed_out_truncate_leaves_no_gap` (not strict).

## 3. A commit fails at once while the disks of both mirrors hang

- Promise: P5 allows the error, and CO31 covers only one server. But a84482a lets reads wait for such a disk, and commits wait during a hang of up to 30 s.
- How it shows: each server has two disks, and one of each hangs for over 30 s, as behind a shared controller. `close` gives `EIO`, "no replica of stripe 1 has all 2 batches",
  long before `operation_timeout`. The disks return intact 10 s later. 4 or 5 of 8 open files lost their uncommitted writes; reads of saved files waited and succeeded.
- Cause: `Replica::confirm_batches` gives `kDataLost` after an exhaustive copy round, and ignores `may_have_missed_bytes` and `hung_disk_count`.
- Script: `hang_scenarios.py all` prints the failed closes, in 5 of 5 runs. Control: a shorter hang. With `one,empty 3`, one hung disk and an emptied mirror, closes fail in the same way.
- Test: `test_commit_waits_for_the_hung_disks_of_both_mirrors`. It takes 35 s, since `disk_timeout` is fixed.

## 4. An append and a write in one commit restore an unreported loss without a hole

- Promise: docs/reference/posix.md: after a rewrite, the state returns only "if a later write leaves a hole".
- How it shows: a crashed writer's file is rewritten. One handle appends, writes directly behind that, and closes. The rename of the complete file gives `EIO`.
- Cause: `rewritten_ranges` omits appends, so `continues_rewrite` takes the appended range for a hole. By reading, this predates 7de98a7.
- Test: `test_append_and_write_in_one_commit_continue_a_rewrite`. Control: a sync between the two calls.

## The lead of a zero byte or a partial record

It did not repeat with single reads. Each of two errors in a harness gives it, as `CHRONICLE_FLAW=NAME chronicle_recorder.py 7 35 none DIRECTORY` shows:

| `NAME` | Error | Violations |
| --- | --- | --- |
| `split_read` | Two reads count as one, and a truncate and appends lie between them | 3 `partial-record`, 14 `append-offset` |
| `stale_size` | Several threads truncate to a size that they have read, which may extend the file | 1,017 `zero-byte`, 90 `partial-record` |

## The whole check

```sh
LEASEFS_BUILD=BUILD TMPDIR=/dev/shm /usr/bin/python3 run_all.py OUTPUT_DIRECTORY [SEED]    # As root, with pytest installed.
```

It takes about 8 minutes, and exits with 1 if a check fails. Find 1 can fail `wide-files`; the other finds fail only their tests.
A *chronicle* is the history of one file on which 4 library clients and 2 mounts append, truncate, extend and read, also through one handle from two threads.

| Promise | Check |
| --- | --- |
| B1, B3, B5, CO1, CO10, CO12, CO15, CO20, CO30 | `lost-append`, `size-regression`; at the end each file is read without each data server |
| B4, CO3, CO11, CO13, CO26 | `partial-record`, `zero-byte`, `provenance` |
| CO17, CO22 | `append-order`, `append-offset`, `zero-byte` |
| CO19 | `truncated-data` |
| CO8, CO31, CO33, CO39 | `continuity`: no call fails in the modes `none`, `single`, `hang` and `etcd_hang` |
| B2, CO5, CO16, CO21, CO23, CO24, CO34 | The rules of [histories](histories.md) |
| Power loss, old and empty disks, mappings, SP10 to SP12, SP16 | The rules of [ledgers](ledgers.md) |
| Hung disks (a84482a) | `hang_scenarios.py`, and the mode `hang` |
| Space of wide files (43efbb0): SP1, SP5 | `wide_file_fuzzer.py` |
| First appends (9c6eabd), growing truncates (7de98a7) | Chronicles of new files and short-lived handles; `grow` files. Their effect on unreported losses is checked only by find 4 |

## What held

| Check | Runs | Calls | Violations |
| --- | --- | --- | --- |
| Chronicles | 13 | 776,957, with 13,749 truncates | 0 |
| Histories | 7 | 112,892 | 0 |
| Ledgers | 3 | 32,637 | 0 |

These runs had 776 faults, at a load average of 60 to 160. The checkers detected 10 of 10, 16 of 16 and 9 of 9 planted violations.
In 8 runs of `hang_scenarios.py`, every saved file was read correctly during or after the hang, which confirms a84482a on real processes.
19 of 21 seeds of `wide_file_fuzzer.py` passed, and 3 of 3 with `--rolling`.

## Leads

- On a full cluster with a file of 256 stripes, one server is killed and a second is down for 3 s. The commit times out although the second is back with a third of its space free:
  its surplus replacements keep the space (`wide_file_fuzzer.py 4 1 --restart`, 1 run). docs/guarantees.md excepts a second failure. It also happened once in 8 runs with only the kill,
  at a load average near 80; the replica counts suggest that a healthy server was replaced.
- By reading, `hung_disk_count` stays above 0 if the disk never returns, so reads of lost data time out, against CO29. A restart of the server resets it while the disk still hangs.
- Hangs were made with `fsfreeze`, which blocks no read. Not checked: B6 to B9 at scale, CO6, CO18, CO27 to CO29, CO35 to CO38, CO40, CO41, CO44, restores.
