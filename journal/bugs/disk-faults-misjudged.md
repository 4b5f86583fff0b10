# Reads hid hung writes, `ENODATA` failed no disk, and `EMFILE` failed all of them

- **Found by** independent testers, models, with a frozen ext4 beside a reader, with medium errors, and with 1,000 clients under a limit of 1,024 descriptors.
- **Cause.** Any completed operation counted as progress. The errno of a disk was mapped as that of an application, so `ENODATA` was no I/O error, and `EMFILE` was one. Accepted connections could take every descriptor, and a failed `eventfd` aborted the server.
- **Fix.** Writes and syncs have their own progress. Every error of a disk is an I/O error, except for those of space, names and permissions. Clients leave an eighth of `RLIMIT_NOFILE` free, and other peers a sixteenth.
  An open that gets `EMFILE` has the unused logs of all disks unloaded, and is repeated for 10 s; a probe does not count it.
- **Cost.** A sync that takes 2 s now counts as a stall even while reads complete.
- **What remains.** After those 10 s, the replica is reported as failed.
- **Tests.** `StorageTest`, `RealStorageTest`.

Expected to fail, for what is still open: `test_lack_of_descriptors_fails_no_replica`.
