# Calls that waited for one server stopped the whole mount

- **Found by** independent testers, models. With one data server down, 128 waiting reads blocked all reads, 384 waiting releases blocked `msync` and unlocks, and one waiting commit blocked every change after 262,144 others.
- **Cause.** They kept the client's read window, the kernel's 256 background slots, and the lowest request id, below which the metadata server forgets outcomes.
- **Fix.** A READ returns its permits once all its replicas have failed or it needs a layout, and its call starts no further READ meanwhile. A RELEASE is answered as soon as it blocks. A first attempt answered it in its handler, but it also waits before that, for an abandoned FLUSH.
  The metadata server makes its refusal final for a request id that lags 65,536 behind, and the client repeats the request with a new one. The client cannot decide that alone: an earlier transmission may have taken effect.
  One `dd` to a file whose only mirror was down also stopped all writes. Such [stalled batches](../../docs/design/client-writes.md#stalled-batches) now count only for files that have some.
  On a data server, two suspended jobs held the whole read budget for 10 s. A job now holds at most four times what remains free. Closing their connections sooner was rejected: congestion looks the same.
- **What remains.** Stalled batches beyond twice `write_buffer` stop all writes. Suspended readers delay their own job, or that of all programs without a job id, for 10 s. Beyond 8,192 waiting closes, a RELEASE keeps its slot.
- **Tests.** `WaitingCallsScenario`, `ReadBudgetTest.SuspendedJobsLeaveRoomForAnother`, `test_waiting_closes_do_not_delay_the_unlock_of_another_file`.

Expected to fail, for what is still open: `test_stalled_writes_to_many_files_delay_no_other_file`.
