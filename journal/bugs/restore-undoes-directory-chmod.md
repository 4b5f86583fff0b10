# A restore undid the `chmod` of a directory and kept the later bytes of its files

**Found by** reading [the fix for files](restore-undoes-chmod.md). After the backup, a directory was made private or a file was moved into a private one,
and the file was then written. After a restore, those bytes were readable through the backup's path.

**Cause.** A directory has no replicas that could store its mode.

**Fix.** The file's permission records carry one of four restrictions of its path: none, the file's group, another group, or no group. If the recorded one is stricter than
that of the restored path, the restore clears the file's mode bits for others, and for the group unless it was admitted. The restriction is in the lowest bits of the
record's number, so data servers of earlier releases store it too.

Each commit compares a checksum of the file's directories, which is 0 for an unrestricted path, and records the permissions if it has changed. It covers a counter of each
directory's moves and changes. The restriction alone would miss a directory that is private at one commit, public in the backup, and private at the next commit.

Masking the recorded mode would lose a `chmod` of a file in a directory that was always private. Making the file private at any change of the checksum would lock out
the users of a file that has moved between shared directories.

**Cost.** A walk to the root for each commit and creation, and two fields in metadata format 5. A file with a restricted path gets permission records at its first commit after
the upgrade, a rename, or a change above it. After a restore, its owner may have to widen its mode again.

**Limit.** Paths with the same restriction are not distinguished: a move between the private directories of two users, or between those of two groups that are not the file's,
is undone with the later bytes. Nor is a directory that admits others but not its group.

**Tests.** `test_restore_keeps_bytes_from_after_a_chmod_of_the_directory_private`, and `tests/cluster/test_restore_directory_permissions.py`.
`test_move_between_private_directories_of_two_users_exposes_no_later_bytes` shows the limit, and is expected to fail.
