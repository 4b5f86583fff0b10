# Another machine's read made a mapping lose its stores

- **Found by** an independent tester, a model. `msync` gave `EIO` without a fault.
- **Cause.** The read's flush split a write-back within a page. The repeated write-back took that page for another writer's.
- **Fix.** After a split, a page that has changed only by a prefix of its own stores gets a new digest.
- **Cost.** One copy of the pages per split.
- **Test.** `test_stores_are_saved_while_another_machine_reads`.
