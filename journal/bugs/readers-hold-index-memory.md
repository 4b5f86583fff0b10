# Slow readers of older checkpoints made writes fail

- **Found by** an independent tester, a model, with four readers of 24 KiB twice a second whose indexes exceeded `index_memory`.
- **Cause.** Above the limit every write was refused, while reads of loaded replicas were admitted and kept them loaded.
- **Fix.** For 10 s after a refusal, the least recently used indexes are unloaded whatever their age, and their replicas refuse reads until then.
- **Cost.** Readers whose indexes do not fit load them again and again. Without a refusal nothing changes.
- **Test.** `IndexLimitsTest.IndexesOfActiveReadersAreUnloadedForAWrite`.
