# A data server crashed if a replica was unloaded during a CONFIRM

- **Found by** the simulator, with seed 3678. It was a regression of 43ef7e9, and was in no release.
- **Cause.** The new [check of the ticket's expiry](stopped-clocks.md) suspended the handler between its check of the batches and its use of the store.
- **Fix.** The handler reads the store's fences before it suspends. That costs nothing.
- **Test.** That seed of `simulated_cluster`, which crashes without the fix. Later changes can shift the seed.
