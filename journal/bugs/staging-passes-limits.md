# Staging buffers passed a rate limit and a memory limit

An independent tester, a model, found both.

| Effect | Cause | Fix |
| --- | --- | --- |
| A job that was limited to 1 MiB/s wrote 27 to 39 beside a second job on the same file | Its refused descriptor kept its region, which the other job's requests authorized again | A refusal detaches the descriptor's buffers |
| 48 library threads with 8 MiB of address space left aborted in 6 of 7 runs | Nothing was reserved for the batches of a drain | A ring keeps its reservation, and scarce memory ends the authorization |

Tests: `test_rate_limit_ends_staging_beside_another_job`, `test_staged_rows_of_many_threads_succeed_or_return_enomem`.
