# A resize of a mapped file stalled the whole mount

Found by an independent tester, a model. One process grew a mapped file with `fallocate` or `ftruncate`, while another one called `fstat` on it or locked it.
The mount then served no request, for any file, until `operation_timeout`. No release had the bug.

## Cause

A resize of a file with cached pages probes the kernel's size, and another thread must serve the probe's requests. `find_outdated_size` did not announce that wait.
It relied on the preceding request to the metadata server, but a wait whose reply has already arrived announces nothing. The only reader of `/dev/fuse` then waited for itself.

## Fix

`run_probe` announces its own wait. The waits for barriers and invalidations already did. It costs nothing.

Test: `test_resize_of_a_mapped_file_beside_fstat_returns`. It is a race, so it can miss the bug.
