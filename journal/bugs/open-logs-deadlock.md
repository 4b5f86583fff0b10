# Writing many files at once deadlocked a data server

- **Found by** two independent testers, models. With 1,920 ranks and a file each, a server stopped at 2,048 loaded replicas until its restart, while `status` said `ok`.
- **Cause.** A combined WRITE kept the stores of its finished parts while its other parts waited for a permit of `open_logs`. The waiting WRITEs held all permits.
- **Fix.** A part drops its store when its append ends. The permit belongs to the replica, so a removed store that a task still holds has none.
  The unloader skips stores that are in use; it could select only those and free nothing. The simulator lowers the limit to 4.
- **Test.** `CombinedWriteTest.WriteWithMorePartsThanOpenLogsIsStored`.
