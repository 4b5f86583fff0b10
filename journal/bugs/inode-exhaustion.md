# Without free inodes, `write` succeeded and `close` failed

- **Found by** two independent testers, models, with small files on a file system with few inodes.
- **Cause.** Data servers measured and reported only bytes.
- **Fix.** Heartbeats carry the free inodes, less a reserve, and a disk without any is full. The ledger caps the charged bytes at an
  amount that cannot create more files: 12 KiB per inode, the least charge of a batch, or 4 MiB per inode that remains after one for
  each replica of the files with grants, whichever is more.
- **Rejected.** Reporting 12 KiB of free space per inode needs no new field, but a disk with one inode per MiB would seem 99% full.
- **Cost.** 1/32 of the inodes, 8 to 16,384, is reserved. A server without free inodes also refuses writes to existing files.
- **Test.** `test_write_that_returns_has_its_inodes` in `tests/cluster/test_space_limits.py`.
