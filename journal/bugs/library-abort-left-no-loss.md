# A library writer's timeout let a half-written file replace a checkpoint

- **Found by** an independent tester, a model. The data servers paused for longer than `operation_timeout`, the writer was killed, and the rename succeeded with half of the file as zeros.
- **Cause.** The metadata server recorded an unreported loss only for its own aborts, and the library marks nothing. Also, a client whose commit had failed
  answered the flush of a rename with success, which could overtake its abort.
- **Fix.** An aborting close has `leaves_unreported_loss`, whatever its cause. For a client without that field, the server assumes it unless the file is marked
  or the writes were saved. Until the abort has arrived, the client answers a flush with `kRetryLater`.
- **Cost.** One optional field in LAYOUTCOMMIT; no stored format changes. If the open or close of an older client times out, the file gets an unreported loss
  although nothing was lost.
- **Test.** `test_file_with_timed_out_writes_replaces_no_other` in `tests/cluster/test_library_losses.py`, and `tests/cluster/test_library_full_disks.py`.
- **Remaining.** The fix needs an upgraded metadata server, and that of the flush an upgraded client.
