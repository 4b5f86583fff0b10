# A restore compares a trashed file with an outdated path restriction

Found by an independent tester, a model. Both cases are gaps in dec6023; by the code, its parent has them too.

**How it shows.** A file of mode 0644 is in the trash in the backup, and is undeleted and written afterwards. After the restore it is
undeleted again.

1. Its directory had mode 0700 at the removal, 0755 in the backup, and 0700 at the write. The file returns with mode 0644 and the later
   bytes in a directory of mode 0755. The restore table promises that it loses its mode bits for the group and others.
2. Commit 8280f62 removed it from a directory of mode 0750, which never changed. The file returns with mode 0640.

**Cause.** `compute_exposed_mode_bits` compared the recorded restriction with `unlinked_restriction`. That is the restriction at the
removal, or 0 for an earlier release, whereas `undelete` uses the directory as it is in the backup.

**Fix.** For a file that is only in the trash, the comparison follows the path of each of its entries, as `undelete` does: through the
existing directories, and through the trash for removed ones. A directory that is in neither counts as unrestricted. The least restricted
entry applies, because any of them can be undeleted.

**Cost.** No format change. The replicas do not record a file's path, so a file that was written in a private directory can lose mode bits
needlessly: if it also has a trash entry in a less private directory, or if that directory was renamed between the removal and the backup.
The model of `test_random_trash_restores.py` expected the latest entry to apply, and differed in the first way for 3 of 960 files. It now
uses all entries.

**Tests.** `test_undeleted_file_exposes_no_bytes_from_a_private_directory`,
`test_undeleted_file_keeps_its_mode_in_an_unchanged_directory`, `test_restore_uses_the_ancestor_of_the_backup`,
`test_least_restricted_trash_entry_applies`
