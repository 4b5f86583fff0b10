# A rewrite may end before the unannounced writes of a crashed client (open)

- **Found by** the author of the [growth notices](header-update-counted-as-rewrite.md), a model. A handle extends a file in 9 commits, writes more, and crashes.
  A rewrite of all committed bytes lets the file replace another, although it is shorter than the crashed writer's. It contains no byte from before the crash.
- **Cause.** The metadata server knows only the announced writes; those under a stamp lease are unannounced too. The rewrite equals that of a requeued job with a smaller output.
- **Not built.** A notice in every transaction doubles the metadata requests of a program that syncs each write, and still misses the later writes of a transaction.
  A notice for each write costs a round trip per write. Refusing every rewrite in place fails the first checkpoint of each requeued MPI-IO job.
- **Test.** `test_rewrite_must_reach_an_unsent_write`, expected to fail.
