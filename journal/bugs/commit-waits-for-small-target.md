# A commit waited forever for a server with too little space

- **Found by** the simulator, with `--migrations`: "a call on client4 does not return".
- **Cause.** A file that is created while a failure domain is down gets too few replicas, and its space grants cover only those. If the domain returned with some free space, but less than the replica,
  no copy started. The commit was refused with `kNoSpace` only if every target reported itself full, so a mount retried without end.
- **Fix.** A target also counts as full if its free bytes are below the size of the replica. The commit then fails with `ENOSPC` after half of `operation_timeout`, as [specified](../../docs/reference/limits.md#other-limits).
- **What remains.** A mount still waits if the bytes are free but granted or reserved, because they may be released. Writes to such a file are not limited to the space of the absent servers.
- **Test.** `TwoRackSpaceTest.CommitOfAMountFailsIfTheReturnedRackHasTooLittleSpace`.
