# A library client's own rename committed nothing

- **Found by** an independent tester, a model. A write, a rename over the good file and a crash left an empty file.
- **Cause.** Only the mount set `flushes_own_writers`.
- **Fix.** The Session sets it for every rename.
- **Cost.** The rename waits for the commits of the client's open writers of the source.
- **Test.** `test_rename_commits_the_writes_of_the_same_client` in `tests/cluster/test_library_losses.py`.
