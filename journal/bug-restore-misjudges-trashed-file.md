# A restore compares a trashed file with an outdated path restriction (open)

Found by an independent tester, a model. Both cases are gaps in dec6023; by the code, its parent has them too.

**How it shows.** A file of mode 0644 is in the trash in the backup, and is undeleted and written afterwards. After the restore it is
undeleted again.

1. Its directory had mode 0700 at the removal, 0755 in the backup, and 0700 at the write. The file returns with mode 0644 and the later
   bytes in a directory of mode 0755. The restore table promises that it loses its mode bits for the group and others.
2. Commit 8280f62 removed it from a directory of mode 0750, which never changed. The file returns with mode 0640.

**Cause.** `compute_exposed_mode_bits` compares the recorded restriction with `unlinked_restriction`. That is the restriction at the
removal, or 0 for an earlier release, whereas `undelete` uses the directory as it is in the backup.

**Tests.** `test_undeleted_file_exposes_no_bytes_from_a_private_directory`,
`test_undeleted_file_keeps_its_mode_in_an_unchanged_directory`
