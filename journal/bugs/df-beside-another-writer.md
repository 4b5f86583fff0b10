# `df` showed more than fits beside another client's open file

**Found by** an independent tester, a model. With a recalled handle, `df` showed 237 MiB and 165 MiB fitted. With three disks per server and an open
handle, it showed 163 MiB and 105 MiB fitted.

**Cause.** The replacement reserve counted only for handles with a write segment. With several disks, `df` also omitted the fragmentation: a reserve for replicas of two sizes
grows by the smaller size for each disk but one. The data server assigns it in parts of the larger size, so one disk of the new file can be full while others have room.

**Fix.** Since commit 893a4a8, the reserve of every file counts. For several disks, `compute_fillable_bytes` takes the better of two estimates: each disk loses the other files' reserve and
its growth, which is close if they are small, or the server stores two more replicas of the new file for each disk but one.

**Tried.** A loss of one replica of the smaller size on each disk showed 264 MiB where 222 MiB fitted. With two of the other file's, it still showed too much in 2 of 16 cases.

**Cost.** The result is an estimate, not a proven bound. In those 16 cases, with 3 to 6 servers of 2 to 8 disks, `df` showed 50 to 92% of what fitted. An exact result would have to repeat the data
server's choice of disks. Servers with one disk, and clusters without an open file, are unaffected.

**Tests.** `test_available_space_fits_beside_an_open_file_of_another_client` and `test_all_available_space_fits_beside_an_open_file`.
