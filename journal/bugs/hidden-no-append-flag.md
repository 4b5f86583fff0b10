# A hidden `RWF_NOAPPEND` appended

The manual described it. On a descriptor with `O_APPEND`, an io_uring write with `RWF_NOAPPEND` at the kernel's cached size went to the end of
the file, with no error, if another machine had changed the size. Its request equals that of an append.

The mount now looks for that flag in the caller's submission queues, as it does for [a hidden append](kernel-caches-open.md#appends-with-hidden-flags).
If it finds one, the write succeeds only at the true end of the file, where both meanings agree. Otherwise it fails and writes nothing.

Each `O_APPEND` write through io_uring, or in an `io_submit` of over 1,024 operations, now costs a read of `/proc/TID/maps` and of the queues.
A caller that the mount may not trace still appends.

Test: `test_hidden_no_append_flag_at_an_outdated_size`.
