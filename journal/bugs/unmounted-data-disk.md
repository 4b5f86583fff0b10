# A server stored replicas below the mount point of its absent disk

**Found by** an independent tester, a model. Servers with one disk started before it was mounted, without an entry in
`/etc/fstab`. A file that was saved meanwhile became unreadable when the mounts hid it.

**Cause.** Only the other disks of a server remembered a mount point.

**Fix.** The metadata server stores the depth of each directory's mount point, and refuses a registration with a lower one. A
new disk at the same place has the same depth. A directory that was copied off its disk is accepted, because its identity has
the old depth.

**Rejected.** Refusing only empty directories: the mount point often hides an identity from a first start without the disk.

**Cost.** To give up a disk for an empty directory on the parent file system, the operator changes the path in `data_dir`.

**Tests.** `test_server_is_refused_while_its_only_disk_is_not_mounted` and
`test_directory_can_be_copied_from_its_disk_to_the_parent_file_system` in `tests/cluster/test_disk_replacement.py`.
