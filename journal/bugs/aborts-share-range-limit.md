# The aborts of several clients share the limit of 128 ranges (superseded)

- **Found by** an independent tester, a model, in the code. Two library clients abort 65 runs each, a third repeats exactly those, and the rename gives `EIO`. No data is lost.
  It succeeds if each client repeats its own writes, or after a complete rewrite.
- **Cause.** An `UnreportedLoss` has at most 128 lost ranges and 128 replaced ranges, which bounds a file's metadata.
- **Not built.** An entry for each abort would not help: each entry's replaced ranges would overflow with the other clients' runs, and a file has only 8 entries.
- **Test.** `test_another_client_repeats_the_writes_of_two_aborts` with 65 rows, expected to fail.

**Superseded.** [two-loss-states](../two-loss-states.md) removed the capped lists and this test.
