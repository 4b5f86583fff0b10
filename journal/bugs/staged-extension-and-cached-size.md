# Staged extensions gave wrong sizes to static programs and to `SEEK_END`

An independent tester, a model, found three cases under `leasefs run`.

| Effect | Cause | Fix |
| --- | --- | --- |
| After the writer's `fsync`, a static reader's `copy_file_range` ended at 4,000 of 400,000 bytes, and its mapping gave `SIGBUS` | The mount took the text of `LD_PRELOAD` as proof of the library | Only a request or a mapping of the library proves it. `fsync` and `close` update the kernel's size, which covers inherited descriptors and raw calls. |
| A crash took back the result of another process's `SEEK_END`, 16 of 16 times | Its inode lock stops no staged write | `SEEK_END` ends the extending regions, and none extends again until a WRITE shows that the lock is free |
| Ctrl-C did not end a `copy_file_range` or an append during an outage | The library repeated its request for the size after `EINTR` | Those calls return `EINTR` |

The first fix for `SEEK_END` replied with the committed size, and failed its test: the update of the kernel's size is a lookup, which includes the uncommitted writes, and the kernel then ignores the older reply.

## Cost

An `fsync` or `close` after a staged extension can take one more metadata request.

## Tests

`check_raw_call_sees_an_extension_after_its_commit`, `check_process_that_ignores_its_preload_sees_an_extension`, `test_crash_does_not_take_back_the_result_of_seek_end` and `test_sigint_ends_the_wait_for_the_size`.
