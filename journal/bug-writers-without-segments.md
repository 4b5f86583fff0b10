# A crashed writer without a write segment leaves no unreported loss (partly fixed)

- **Found by** an independent tester, a model. After a recall, its incomplete file replaced a checkpoint.
- **Cause.** `remove_layout` and `flush_source_files` considered only layouts with a write segment.
- **Fix.** Each aborted layout that may write now leaves the loss. A flag in `EndLease` and `RemoveLayout` selects that rule, so old records replay unchanged.
- **Open.** A rename before the end of the writer's lease still succeeds. `flush_source_files` needs an index of the files with a writable layout, and has to
  flush each such layout. That was not tried.
- **Cost.** More files need `accept-loss` after a crash.
- **Test.** `test_file_with_lost_stores_replaces_no_other_after_a_recall`; its case before the expiry is expected to fail.
