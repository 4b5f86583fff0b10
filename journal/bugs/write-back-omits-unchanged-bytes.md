# A write-back saves one extent per run of changed bytes (open)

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

**Open.** Beside another writable descriptor, and in a marked file, the unit is still one byte: unchanged bytes could
overwrite a running write with an earlier stamp. [So it is with an unreported loss](partial-store-counted-as-rewrite.md), and a rewrite that leaves a byte unchanged ends no loss.

**Test.** tests/applications/test_allocated_bytes.py. `test_completely_stored_file_is_charged_in_full[True]` and `test_complete_rewrite_ends_an_unreported_loss[True]` are expected to fail.
