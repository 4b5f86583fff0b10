# `put` copied the holes of a crashed writer as zeros

**Found by** an independent tester, a model. `get`, `mv` and `cp` refused a file with a crashed writer's hole, but `leasefs put MOUNT/new /checkpoint`
succeeded, and replaced a good checkpoint by an unmarked copy with zeros.

**Cause.** `put` took every error of `SEEK_DATA` but `ENXIO` for a lack of support, and fell back to plain reads. It also ignored the errors of `SEEK_HOLE` and
`SEEK_END`, and never asked for the holes of its standard input.

**Fix.** Only `EINVAL`, `ENOTSUP` and `ESPIPE` allow the fallback. `put` calls `SEEK_DATA` on every regular source before it creates anything.

**Cost.** Three `lseek` calls per file.

**Test.** `test_put_replaces_no_file_by_the_holes_of_a_crashed_writer` in `tests/cluster/test_put_from_mount.py`.
