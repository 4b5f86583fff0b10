# The library's documented recovery ended in a refused rename

- **Found by** an independent tester, a model. After `EIO` the program repeated its writes since the last commit, and the rename of the complete file gave `EIO`.
- **Cause.** Only the client knows which bytes it lost, and the library never reported, so only a rewrite of the whole file ended the unreported loss.
- **Fix.** The client keeps the lost ranges and their range checksum. Once later handles have committed those bytes again, it sends the empty MARKINCOMPLETE
  that older servers know too. Marking the file as a mount does was rejected: reads of committed bytes under a lost overwrite would then fail.
- **Cost.** Each library write updates a set of at most 256 ranges and a checksum; not measured. A client keeps its last 4,096 losses.
- **Test.** `test_file_with_repeated_writes_replaces_another`, `test_rename_is_refused_until_every_lost_write_is_repeated` and
  `test_repeated_writes_do_not_hide_the_loss_of_another_client` in `tests/cluster/test_library_losses.py`.
- **Another client's repeat.** The abort now lists a superset of the lost writes in up to 128 ranges. If those of all aborted layouts are known, rewriting
  them suffices. Tests: `test_writes_that_another_client_repeats_allow_the_rename`, `test_known_lost_ranges_do_not_hide_a_crashed_writer`.
- **Remaining.** The rename stays refused if appends land at other offsets. A client whose layout was revoked sends no abort, so only its own repeat counts: an earlier
  server would take a MARKINCOMPLETE with a new field for a report of no loss. Expected to fail: `test_another_client_may_repeat_the_writes_of_an_evicted_one`.
  A complete rewrite or `leasefs accept-loss` ends that.
- **Draft.** `071fcf7:journal/drafts/describe-loss.patch` adds a method for those ranges, which earlier servers refuse. It has never run, and lacks two imports and the fields `described_layout_ids` and
  `described_ranges` in `state.proto`. The server must ignore the ranges if a later writer is open or has written them: the evicted client may have written after it.
