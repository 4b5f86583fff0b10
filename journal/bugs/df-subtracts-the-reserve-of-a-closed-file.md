# `df` miscounts the replacement reserve for the files of its own mount

**Found by** CI: six cases of `tests/applications/test_full_cluster.py` failed. They add files until `df` shows no space, and stopped after the first file, at about half of the capacity.

**Cause.** Commit 5d434c8 [subtracted `replacement_bytes`](df-ignores-unequal-free-space.md) from the available space. After a file has reached `ENOSPC`, that is all the free space.
It outlasts `close`: the kernel releases the file later, and the reserve is recomputed at the next heartbeat. Writes wait for both, but `statfs` returned almost 0.

**First fix.** `df` ignored the reserve for the files of its own mount, since the metadata server cannot tell an open file from one that awaits its release.
It then showed more than fits beside such a file.

**Fix.** `limit_file_size` subtracts at most the size of the replicas of files with writers, on each server and on its disks. A mount repeats its request if the release of
a writable handle overlaps it, after waiting up to 2 s for that release.

**Cost.** `statfs` takes a pass over the written stripes of the open files, and a second round trip directly after a `close`. A mount of an earlier release
does not wait, and none waits for a release that it has not read by the first reply. `df` then counts the file as open until its release.

**Tests.** Those six cases, `test_available_space_fits_beside_an_open_file_of_the_same_mount` and `test_available_space_includes_the_reserve_of_a_closed_file`.

**A flaky test.** `test_programs_that_ignore_close_see_the_error` failed in 1 of 45 runs with the fix, and in none of 44 without: a file of 4 MB fitted after `df` had shown at most 3 MiB.
The test took the available space for an upper bound, but it is an estimate that the fullest server limits. In 45 runs of its set-up, up to 5.8 MiB stayed free, and the next file
exceeded the estimate by up to about 0.6 MiB; the failure needs 0.8 MiB. The failure itself did not recur, so this cause is inferred. The test now adds files until the free space is below the size of its file.
In 2,981 sequences of `close` and `statfs`, the result never fell.
