# An old link's entry blocked `undelete` of a tree

**Found by.** An independent tester, a model.

**Symptom.** After a directory had replaced a deleted link, `undelete` of that path restored none of the directory's
deleted files.

**Cause.** Any entry of the path that was no directory ended the selection.

**Fix.** Such an entry is ignored if a later one lies below it, at any depth of the tree.

**Cost.** None.

**Test.** `test_older_symlink_does_not_hide_a_tree` in tests/applications/test_undelete_selection.py.
