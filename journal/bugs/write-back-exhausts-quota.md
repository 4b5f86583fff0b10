# Stores into one byte of a sparse file exhausted a quota

- **Found by** an independent tester, a model, as a regression from 8280f62. Each write-back of one mapped byte added 4 KiB to the usage, until `EDQUOT` lost a store.
- **Cause.** A write-back [saves whole pages](write-back-omits-unchanged-bytes.md), and the metadata server presumes that each written byte fills a hole.
- **Fix.** If the file has data in the page and at most half of it changes, the commit's `written_bytes` omits the unchanged bytes. The update then costs what a `pwrite` of those bytes does. A page has data if it has a nonzero byte, or if an update has cleared it since the mount opened the file.
- **Not chosen.** Saving only the changed bytes of such a page fragments the data servers' indexes again. Asking the data servers whether the page is a hole adds requests to each write-back.
- **Cost.** Another pass over each changed page of a file with holes. If `write` has filled a part of a page, the zeros that an update saves in the rest still count as a hole, so `hole_bytes` can be too high by those zeros.
- **Limits.** The write-back needs room for its whole pages until it commits. A page of zeros from an earlier `open` is charged in full, and so is a write-back that a commit splits.
- **Tests.** tests/applications/test_write_back_quota.py.
