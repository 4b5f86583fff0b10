# Large write calls get `ENOSPC` early on many small disks (open)

- **Found by** an independent tester, a model. Three servers with 12 disks of 96 MiB show 836 MiB in `df`. Calls of 1 MiB store 802 MiB, calls of 16 MiB 672 MiB, and calls of 64 MiB 256 MiB.
  The `write` fails, so no returned write is lost. The shortfall depends on the size of a call, and hardly on that of the disks.
- **Cause.** `SpaceService::get_space` compares a call's bytes for all stripes of a server with the free space of one disk. The metadata server does not know the disk of a replica,
  so it must assume that all of them lie on the fullest one.
- **Fix.** None was tried. A higher limit is safe only if grants are accounted for each disk, which needs the disk of each replica in the protocol. Otherwise a commit could lack space.
- **Test.** `test_available_space_of_many_disks_fits_with_large_writes` is expected to fail.
