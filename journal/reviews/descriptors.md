# Loss reports, reopened handles and descriptor holders

An independent tester, a model, tested d404234, c4cf9e2, 7499eec, 5c723c2 and 71d6dc8 at b564843. 24c85e6 precedes them.
The reproducers and their controls are in `tests/applications/test_loss_report_accuracy.py`; run it with `--runxfail`.
Each find repeated in every one of at least three runs.

## 1. Lost stores make the next lock holder's saved bytes unreadable

- **Promise.** P1, P3; docs/reference/posix.md: "Committed bytes stay readable, unless a lost write had overwritten them."
- **Trigger.** Mount A has a lock and stores in a mapping, and is evicted. Mount B takes the lock, rewrites the file in place, with the previous
  content in those pages, and syncs. A's write-back then fails. B's bytes give `EIO`: at A's stores from the second write-back request on, or at all of them
  if an append had recalled A's segment.
- **Cause** (from the code). Since d404234, `report_lost_writes` sends lost writes with the stamp `INT64_MAX`, which the server should lower to the abort time. But `find_abort_time`
  has none if the layout had no write segment, or if an earlier report was wholly replaced, because `record_loss_report` then drops the layout. The server uses the ticket's expiry,
  which after an eviction is later than B's commit.
- **Control.** One page without a recall; an expired lease in place of the eviction.
- **Earlier commits.** A regression: 24c85e6 and 8280f62 pass.
- **Test.** `test_lost_stores_hide_no_commit_of_the_next_lock_holder`.

## 2. A reopened handle clears another writer's unreported loss

- **Promise.** Unchecked writes; docs/reference/posix.md: only a rewrite "through descriptors that were opened afterwards" ends an unreported loss.
- **Trigger.** Two clients have a file open. The one with the tail crashes. The other loses its lease too, with no uncommitted write, and then writes the head through its old descriptor.
  The file without its tail replaces a checkpoint. It also showed on mounts, with a pause in place of the eviction (one run). The known issue needs a later `open`.
- **Cause.** `record_rewrite` compares layout ids, and `reopen_handle` gets a new one.
- **Control.** The survivor keeps its lease.
- **Earlier commits.** 24c85e6 fails too. 8280f62 refuses no such rename.
- **Test.** `test_head_from_a_reopened_handle_is_no_rewrite`.

## 3. A child with only a mapping is no holder

- **Promise.** docs/reference/posix.md, Mounting: a running program's file gets an unreported loss. The listed exceptions lack this case.
- **Trigger.** A child inherits a shared mapping and closes its descriptor. The opener exits, and `umount -f -l` follows within 2 s. The file of zeros replaces a checkpoint.
  So does that of a child with a descriptor whose main thread has exited (one run).
- **Cause.** `DescriptorHolders` inspects only descriptors, and of a child only the main thread's. `may_have_writer` ignores mappings once `is_closed_by_exit` is set.
- **Control.** 3 s before the unmount.
- **Earlier commits.** 24c85e6 fails too. 8280f62 refuses no such rename.
- **Test.** `test_child_with_a_mapping_replaces_no_file_after_a_forced_unmount`.

## 4. Lost writes that two open handles repeat keep the rename refused

- **Promise.** docs/reference/posix.md: the loss ends when the same client has written every lost byte again, "through handles that it opened afterwards".
- **Trigger.** Two handles of that client are open at once, and each repeats one half.
- **Cause.** `RepeatedWrites::add_loss` copies the remainder at the open, and `record_commit` overwrites the shared one with that copy.
- **Control.** The second handle opens after the first one's close.
- **Earlier commits.** 24c85e6 fails too. 8280f62 passes.
- **Test.** `test_writes_that_two_handles_repeat_allow_the_rename`.

## What held

- A create or `O_TRUNC` during SIGTERM or `umount -f`.
- Write-backs with a `write_buffer` of 64 KiB beside another machine's writes, appends, truncates and renames.
- Renames and `SEEK_DATA` directly after an expiry; the reopen of 1,500 handles; a reopen beside a lost lock on another file.
- Writes that are repeated in descending order.
- 15 unmounts of an unprivileged mount directly after the exit of a program with a mapping.

## Leads

- A library read into a mapping of a short file dies of `SIGBUS` after another client's truncate. It does so without the prefault too, and in 8280f62.
- Without `CAP_SYS_ADMIN`, each `close` reads `children` of every thread, outside the limit of 64 entries. With 1,000 threads, 100 opens and closes took 3.4 s, and 1.0 s
  in 24c85e6 (one run under load).
- Untried: stopped clocks; `query_metadata_server`, which has no timeout; a background reopen behind a slow link.
