# syncfs commits nothing (specified)

The manual describes it, and an independent tester, a model, showed it: `syncfs` returns 0, the mount crashes, and the file is empty.

`fuse_sync_fs` in `fs/fuse/inode.c` returns 0 without a request unless `fc->sync_fs` is set, so the mount can neither commit nor fail.

| Way to get it set | Verdict |
| --- | --- |
| The INIT flag `FUSE_HAS_SYNCFS` | It belongs to protocol 7.47, and only to servers with `CAP_SYS_ADMIN`. The kernel at hand has 7.46, so a handler could not be tested. This is the fix once a kernel has it. |
| Mount as `fuseblk` | It needs root and a block device for each mount, changes the type in the mount table, and Debian 12's kernel does not send the request there either. |
| Commit each write before it returns | It would make every write as slow as `O_SYNC`, which a program can ask for. |

The commit by age follows within a second of the last write. Test, expected to fail: `test_syncfs_commits_the_writes`.

**Since specified.** `test_syncfs_commits_only_if_the_kernel_passes_it` has replaced that test.
