# A mount crashed after `fallocate` or `copy_file_range` and a last `close`

**Found by** a model that read the mount's handlers during a [ThreadSanitizer run](../thread-sanitizer.md).
The bug came with `337f9e3`; `8280f62` does not have it.

**Symptom.** Eight threads repeated `open`, `posix_fallocate` and `close`, each on its own file, on a
machine with 32 cores and a load average above 50. The release build of `a2f51fa` aborted in both runs,
after about 11 and 38 s. The first log ended with `std::system_error: Invalid argument`. With `ftruncate`
instead, it survived 60 s and 23,863 iterations.

**Cause.** Both handlers hold a guard from `LocalEnd::begin_request()` until they return, which is after
their reply. The guard had a plain pointer into the `OpenInode`. If the thread was preempted after the
reply, other threads served FLUSH and RELEASE and freed the inode. The guard then locked a mutex and erased
a vector element in freed memory, which another file may have been using by then.

**Fix.** The guard shares ownership of the state, at the cost of one allocation per open inode. The loop
then survived 60 s and 21,899 iterations. A reading of the other handlers found none that uses a handle or
inode after a successful reply.

**Tests.** `tests/unit/fuse/local_end_test.cpp` fails without the fix, also without a sanitizer.
`test_release_overtakes_the_return_of_a_handler` in `tests/applications/test_concurrent_calls.py` stops each
thread of a mount for 50 ms after each reply. Without the fix, ThreadSanitizer reports the use after free
for both calls; the release build passes that test.
