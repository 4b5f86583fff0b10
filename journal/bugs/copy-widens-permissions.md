# `put` and `get` made a private file readable

**Found by.** An independent tester, a model.

**Symptom.** A destination with mode 0600 had 0644 afterwards. `put` also changed its owner, and ignored the umask, as
did `mkdir`.

**Cause.** The temporary file got the source's mode, and nothing from the file that it replaced.

**Fix.** If the destination exists, the temporary file has mode 0600 until it is complete, and then gets the
destination's owner, group, mode and local ACL. If the group cannot be kept, group and others get only their common
rights. New entries obey the umask.

**Cost.** One more STAT for each `put`, and two SETATTRs if it replaces a file.

**Test.** `test_destination_keeps_its_permissions`, `test_another_group_gains_no_rights`, `test_get_keeps_the_acl` and
`test_new_entries_obey_the_umask` in tests/cluster/test_copy_commands.py.
