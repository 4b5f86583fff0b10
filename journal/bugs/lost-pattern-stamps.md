# Strided patterns evicted lost writes with exact stamps

- **Found by** an independent tester, a model. A mount wrote one byte, another committed 400 bytes, and the first overwrote 62 of them, in 31 pairs, and lost its lease.
  14 lost bytes read as the older ones. A regression of commit 56b67f9.
- **Cause.** A mount lists a write up to three times: as a range and in a pattern, both with the transaction's lowest stamp, and with its exact stamp. That gave 156 entries.
  The largest 128 were kept, which omitted exact stamps, and the other mount's commit outranked the lowest one.
- **Fix.** Beyond 128 entries, `limit_lost_writes` first drops those that others with at least their stamp cover. That also applies where the metadata server merges the reports of several clients.
- **Cost.** One more sort, and up to 128 comparisons for each entry, only beyond the limit.
- **Remaining.** If more than 128 nonredundant entries remain, the largest of all are kept, as before. A pattern that was dropped as redundant does not return if a later report evicts its rows.
- **Tests.** `test_lost_overwrites_of_a_later_commit_are_unreadable`, `LostWritesTest`.

## Patterns that were mistaken for duplicates

The same tester read that `add_lost_range_change` compared neither strides nor row lengths. It omitted a pattern with the range and stamp of a known one, and now compares all fields.
That needs equal stamps in two reports, and was not reproduced on a cluster. Test: `LostRangeChangeTest.WriteWithOtherRowsIsNoDuplicate`.
