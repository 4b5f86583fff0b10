# Gaps in the first protection against lost checkpoints

An independent tester, a model, read the fixes of [unreported losses](unreported-loss.md), [lost tails](lost-tail.md), [lost overwrites](lost-overwrite.md),
[late marks](late-mark.md) and [late requests](late-request-of-killed-caller.md), and showed these twelve cases on the real system.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `shutil.copy` copied a file with a lost tail | `sendfile` reads no page beyond the size | The last page fails. If the size is 0, so does a read-only open | `test_sendfile_does_not_hide_a_lost_tail` |
| `head\0\0\0\0tail` replaced a checkpoint | The head had once covered the file, and that was remembered | Coverage is compared with the present size | `HoleAfterARewrittenPrefixMayBeLost` |
| A rename succeeded just before lost stores were marked; such a mark hit a rewritten file | The mount reported "nothing lost" before the write-back | With a lost lock and cached pages, that report waits for the close | `test_stores_under_a_lost_lock_stay_unreported_until_their_write_back` |
| `umount -f` finished a running program's file; SIGTERM suspected closed files | The kind of unmount does not tell which handles are in use, and RELEASE is asynchronous | See [the end of a mount](queued-release.md) | `test_forced_unmount_leaves_an_unreported_loss`, `test_terminated_mount_suspects_no_closed_file` |
| `shutil.move` overwrote the target of a symbolic link | The refusal remembered the link's id | For a link, the thread's next open of the source fails. Refusing `O_TRUNC` missed links to other file systems | `test_refused_move_does_not_copy_through_a_symbolic_link` and the next one |
| A killed `unlink` followed a renamed ancestor | A mount's request starts at the parent | The ancestors count too. A truncate names only the file, whose ancestors are unknown, so any rename of a directory counts | `RemovalSparesAFileWhoseAncestorWasRenamed`, `TruncateByIdSparesAFileWhoseDirectoryWasRenamed` |
| A lost overwrite read as a record that was saved during its transaction | All ranges had the lowest stamp | The first 32 writes, and 32 further runs, keep their own | `LostWriteHidesACommitFromDuringItsTransaction` |
| An evicted writer hid the next checkpoint | A truncate to 0 erased the time of the abort | The record stays, also after `accept-loss`, and no write counts as later than the abort | `EvictedWriterDoesNotMarkTheNextCheckpoint` |
| Complete rewrites were refused | A final truncate did not count, and one partial run spoiled the checksum for good | Both count; a second checksum starts when the last writer closes | `TruncateCompletesAShorterRewrite`, `InterleavedRewriteCountsAfterAPartialOne` |
| A mount that had lost nothing could not rename | The reply to its OPEN was lost, so it had no ticket for the report | The server takes the repeated OPEN for the report | `UnansweredOpenLeavesNoUnreportedLoss` |

## What remains

- Writers that open after the abort and write only the head look like a restarted job with a smaller file. Refusing them would refuse every restart. Expected to fail: `test_head_from_a_late_writer_is_no_rewrite`.
  The lost write has reached no server, so no rule on the server can tell this from `test_restarted_job_may_rewrite_the_file_in_place`, and neither can a notice without a range. Untried: a handle's first
  write beyond the size waits for a journaled notice of its end, which a rewrite must reach.
- A copy from an `O_RDWR` descriptor of an empty marked file succeeds. The kernel sends no request, and refusing that open would stop a rewrite in place:
  `fopen` has no write-only mode for one. `generic_copy_file_checks` shortens the copy to the cached size, and a false size would reach `stat`. Neither was built.
  Expected to fail: `test_copy_from_a_writable_descriptor_of_an_empty_incomplete_file_fails`.
- Later writes of a long transaction still carry an earlier stamp.

## Cost

The last page of a file with a lost tail cannot be mapped. A file whose writer has crashed keeps a small record until it is removed. Each transaction of a mount keeps up to 1.5 KiB more.
A truncate or change of attributes needs a second attempt if any directory is renamed while it is delayed.
