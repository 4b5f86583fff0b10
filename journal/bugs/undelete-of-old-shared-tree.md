# The deleting user needs `--to` for another user's tree from before an upgrade (superseded)

See [acls.md](../acls.md).

**Found by** an independent tester, a model. Below an [unidentified directory](old-trash-entries-misjudge-directories.md), the top
directory returned with mode 0700 and another owner. The entries below it failed with `EACCES`. 8280f62 restored the tree.

**Cause.** The restricted mode excludes a caller who is not the owner.

**Partial fix.** Such a directory is refused, so the whole tree stays in the trash, and `undelete PATH --to PATH` restores it with its
modes.

**Open.** Plain `undelete` still fails. A mode that admits the caller admits other users too, and the entry does not show whether its former
directory was private to a group.

**Tests.** `test_refused_shared_tree_is_restored_with_a_target_path` in `tests/applications/test_trash_restricted_modes.py`. Expected to
fail: `test_deleting_user_restores_the_shared_tree_of_another_user[True]`.
