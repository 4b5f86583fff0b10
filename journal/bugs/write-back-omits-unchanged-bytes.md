# A write-back saves one extent per run of changed bytes

**Found by.** An independent tester, a model.

**Symptom.** Stored zero bytes stayed holes, so an overwrite at the quota gave `EDQUOT`. An array of small integers reached
`index_memory`, and `msync` gave `EIO`. A rewrite through a mapping did not end an unreported loss.

**Cause.** A write-back saved only the bytes that differed from the file, to preserve concurrent writes to the others.

**Fix.** It saves each changed page whole if, after reserving its stamps, the file has one writable layout and the mount
has no running `write` to it. Any write that the comparison misses then outranks the stamps. A new epoch repeats the
comparison, so no truncated byte returns.

**Not chosen.** The only-writer status ignores a layout whose call a recall has split. Saving single bytes after the
eighth comparison, instead of checking the epoch, still reached `index_memory`.

**Cost.** One STAT per write-back. A store of one byte writes a page, and a lost write-back can mark that page. The first one also [charges it](write-back-exhausts-quota.md).

**Beside other writers** the unit first stayed one byte, so two machines that stored into different halves of one array still reached `index_memory`. Their writable layouts were
only a proxy for the hazard: a write with an earlier stamp that the comparison does not see. The write-back now asks for exactly those, with CHECKPENDING.

| Option | Verdict |
| --- | --- |
| Rely on the flush of the read | It misses the rest of a split call, and another machine's reserved stamps |
| An exclusive segment on the pages | A recall and a fence for each write-back, and it misses the same two |
| The unchanged bytes get a lower stamp | As many extents as before |
| The reply to LAYOUTFLUSH lists the running writes | No further round trip, but a layout without a segment would have to be flushed, and so evicted if it is paused |
| A separate query that commits and revokes nothing | Chosen. No answer means single bytes, as before. It costs one request, and one callback to each writable layout that concurrent write-backs share. |

Two mounts store 16 MiB of random bytes each into one file, on one machine with a load average of 200 to 360; three alternating runs, the slower mount. The `msync` took 5.2, 5.5 and 2.9 s before, and 2.3, 2.1 and 2.7 s now.
An `msync` of one page took 20, 18 and 49 ms before, and 16, 16 and 17 ms now. So the query's cost is below that noise; it was not measured with many writers or a round trip.
With the answer ignored, `test_concurrent_write_backs_of_one_page_save_each_store_or_fail` lost a store silently.

**Specified.** The unit is one byte while another layout has a pending write in the same request's pages or does not answer, and in a marked file.
[So it is with an unreported loss](partial-store-counted-as-rewrite.md), and a rewrite that leaves a byte unchanged ends no loss.

**Tests.** tests/applications/test_allocated_bytes.py and tests/simulation/scenarios/pending_writes_test.cpp. `test_completely_stored_file_is_charged_in_full` got a lease of 100 s, so that a
busy machine cannot make the other mount miss the query's timeout. The random simulation has no write-backs, and so no CHECKPENDING.

**A paused writer.** At first each request waited for the query's timeout again, so the recall of a size pin missed its deadline behind an `msync` of 12 pages, and the last page's store was lost with `EIO`.
Now a layout that has missed one timeout counts as pending until it answers. That does not bound the delay by a slow writer, or by several that pause in turn. Sending no query during the recall of a pin did, but was removed:
its byte-wise write-backs [missed the deadline without any fault](../reviews/last-fixes.md). A request waits for up to two rounds, and the timeout fell from 10% to 5% of a lease so that those take a tenth of a lease.
`WriterThatDoesNotAnswerCountsAsPendingAndKeepsItsWrites` now advances the time between its checks, which no longer wait, and lets the late answer arrive before the last one.
