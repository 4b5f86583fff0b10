# Updates of mapped pages stored 240 times the quota

- **Found by** an independent tester, a model, as a regression from c7148d5. A program wrote one byte to each of 8,192 pages of a sparse file, and stored a second one through a mapping. Under a quota of 128 KiB, each mirror then stored 30.6 MiB. The usage and `st_blocks` showed 16 KiB.
- **Cause.** The write-back saved the whole page, including what was a hole, and the commit subtracted the unchanged bytes. Two charged bytes so stored 4,096. `auto` compression did not shrink them on an idle cluster.
- **Fix.** An update of up to 16 runs saves only its changed bytes, as `pwrite` does. Any other changed page is saved and charged whole. This replaces the uncharged bytes of [the earlier fix](write-back-exhausts-quota.md).
- **Cost.** Such updates fragment the data servers' indexes as the same `pwrite` calls would.
- **Test.** `test_updates_of_sparse_pages_store_no_more_than_the_quota`.
