# Hard links passed a hard limit

**Found by.** An independent tester, a model.

**Symptom.** `cp -al run copy; mv copy project/; rm -r run` left 16 MiB in a quota of 4 MiB.

**Cause.** A tree's rename checked only the files that were charged to it, and removing their other names then moved the
charges unchecked.

**Fix.** A tree that shares a file with the outside gets `EXDEV` at the boundary of a quota. Each directory has a
digest, into which each pair of neighboring directories of a file's names is XORed from both ends, so it is 0 if no pair
leaves the tree. It is derived, not stored, and unaffected by renames.

**Not chosen.** Counting names of files with several links would also refuse a tree whose links are all inside it.
Scanning the tree would stall the server.

**Cost.** Eight bytes of memory per directory, and up to six walks to the root for a link into another directory.

**Test.** `test_tree_with_outside_links_does_not_change_its_quota` in tests/applications/test_quota_limits.py.
