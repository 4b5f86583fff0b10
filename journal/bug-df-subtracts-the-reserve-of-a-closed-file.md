# `df` miscounts the replacement reserve for the files of its own mount (open)

**Found by** CI: six cases of `tests/applications/test_full_cluster.py` failed. They add files until `df` shows no space, and stopped after the first file, at about half of the capacity.

**Cause.** Commit 5d434c8 [subtracted `replacement_bytes`](bug-df-ignores-unequal-free-space.md) from the available space. After a file has reached `ENOSPC`, that is all the free space.
It outlasts `close`: the kernel releases the file later, and the reserve is recomputed at the next heartbeat. Writes wait for both, but `statfs` returned almost 0.

**Fix.** `limit_file_size` subtracts at most the size of the replicas that other clients write, on each server and on its disks.

**Cost.** `statfs` takes a pass over the written stripes of the open files.

**Open.** The metadata server cannot tell a mount's open file from one that awaits its release. So `df` ignores the reserve for the open files of its own mount, as it did before 5d434c8,
and can show more than fits beside them. Counting them is the attempt that failed above. A `statfs` that waits for pending releases in the mount was not tried.

**Tests.** Those six cases, and the expected failure `test_available_space_fits_beside_an_open_file_of_the_same_mount`.
