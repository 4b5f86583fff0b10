# Documents that contradicted each other

**Found by** a review of all promises, by a model. Those that needed a change of the code have their own entries. These needed only a decision:

| Subject | Decision |
| --- | --- |
| `mirrors` 1 against the first promise | One copy cannot survive its disk. Refusing the value would break clusters of one server and scratch directories that chose it, so it stays, never as a default, and the manual says what it does. Lost stripes give `EIO`, never zeros. It stays a known issue, with the expected failure in `tests/cluster/test_one_mirror.py`. |
| "Without a key there is no access" against the metrics | They are off unless `metrics_address` is set, and name no file. The promise now says what it covers. |
| "A deletion makes room at once" against the trash | The trash keeps the inode. Purging early would delete what a user was promised. |
| Commands that need no key | `quota show`, `trash` and `undelete` need none on a mount. |
| Wall clocks | They no longer [shorten the retention](clock-step-empties-trash.md). They still end a maintenance period, which only starts repairs. |
