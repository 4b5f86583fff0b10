# A restore did not wait for servers that had been undrained

**Found by** an independent tester, a model. Two servers were drained in the backup, were undrained, and received data. While they had not started after
the restore, `fsck` passed and 1 MiB of saved data read as zeros.

**Cause.** The restore counted a drained server as having reported.

**Fix.** It awaits every server that is not removed.

**Cost.** A server that was drained and switched off, but not removed, must be started or drained again after a restore. It then counts as lost, so
two of them make sparse files incomplete that were written after the backup. A removed server that rejoins after the backup is like a new one,
for which the metadata cannot wait.

**Test.** `test_restore_waits_for_servers_that_were_undrained` in `tests/cluster/test_operator_procedures.py`.
