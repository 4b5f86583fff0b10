# A refused write hides committed bytes that ompio was not to change (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model, as a regression from 6015485. At 0ba6e3f the file is marked in both cases, but the bytes stay readable.
- **How it shows.** A quota refuses a collective write with gaps, and the committed bytes in the gaps give `EIO`. Or it refuses a library's own `pwrite`, whose result is checked, and the older bytes of that other file give `EIO`. `leasefs accept-loss` makes them readable again.
- **Cause.** The [lost write](ompio-refused-overwrite.md) covers the whole system call, and data sieving writes the gaps back in that call. A [stale address](stale-ompio-address.md) on the stack also gives `CallOrigin::kOmpio`.
- **Tests.** `test_refused_strided_write_leaves_the_bytes_in_its_gaps_readable`, `test_refused_posix_write_of_a_rank_leaves_the_older_bytes_readable`.
