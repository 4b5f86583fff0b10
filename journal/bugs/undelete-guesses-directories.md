# `undelete` guessed from paths which directory had held an entry

**Found by.** An independent tester, a model.

**Symptom.** A private file returned into another user's directory of the same name, if that name had a later entry too,
or if the caller could not see the entry of the private directory. `--id` restored a file of a renamed directory into its
successor. `undelete d --to d/old` used up the entry of `d` for the parent. A hard link that was older than a quota did
not return, with `EXDEV`.

**Cause.** An entry had only a path. The earlier fixes (bug-undelete-exposes-private-files.md,
bug-undelete-id-restores-later-tree.md) had the command infer the directory from the other entries that it could see.

**Fix.** An entry records the id, owner and mode of each directory above it, and an undeleted directory keeps its first
id. The metadata server compares them in the restoration itself, so no race, hidden entry or older command avoids the
check. The command selects by these ids. An entry also records whether the file's names were under different quotas; only
then may it return to its directory as such a name.

For an entry of 8280f62, the server takes the next entry of the directory's path, if that directory is older than the
entry. Without one, an existing directory that is older than the entry, and has the recorded owner if it is the parent,
counts as the same. Any other must have mode 0700.

**Cost.** About 20 bytes per entry and directory level, and 8 bytes of memory per inode. With any quota, a deletion into
the trash visits the directories of the file's other names. The command sends fewer requests.

**Test.** In tests/applications/test_undelete_selection.py, `test_private_file_stays_private_after_its_directory_is_replaced`
and the tests after it; `test_undelete_restores_links_from_before_a_quota` in test_quota_limits.py.
