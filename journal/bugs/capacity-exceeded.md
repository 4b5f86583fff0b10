# Preallocation exceeded `capacity`

- **Found by** an independent tester, a model: 216 MiB in 96 stripes took 388 MiB under a `capacity` of 256 MiB.
- **Cause.** Preallocated blocks and spare segments do not count as used, and preallocation was bounded only by the disk.
- **Fix.** With a `capacity` below the size of the file system there are neither. A restart then also finds no preallocated blocks,
  which it would count as used.
- **Cost.** On such a server, direct writes extend their files, which file systems serialize, and freed segments are not reused.
  This was not measured.
- **Tests.** `CapacityLimitTest`, and `test_capacity_bounds_preallocation` in `tests/cluster/test_space_limits.py`.
