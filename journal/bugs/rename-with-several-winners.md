# One rename succeeded on several machines

An independent tester, a model, found it. Three machines claimed tasks with `rename("todo/N", "running/N")`, and several succeeded for a fifth of them.

The kernel looks up the source and then the target. If another machine renames in between, both lookups give one inode, and `vfs_rename` returns 0 without a request, as for two hard links.

`RenameLookups` notices a lookup that finds the inode of its thread's preceding request under another name. Unless the inode still has both names, or the thread is seen to be in another system call,
the reply is `ESTALE`. The kernel resolves both paths again and reports `ENOENT`. It costs a request only for a file with several links.

All threads of other PID namespaces have the id 0, so their lookups are kept by inode. Another such thread's `stat` of the same file between the two lookups can still hide the race.

Test: `test_rename_winners.py`.

The first version refused such a thread's lookup twice, also when the kernel had not cached the name. A tester, a model, found that `stat` then gave `ESTALE` after a failed `mkdir` and a rename. The directory's GETATTR now ends the refusal.

Expected to fail, for what is still open: `test_one_rename_has_one_winner_beside_unidentified_stat_calls`.
