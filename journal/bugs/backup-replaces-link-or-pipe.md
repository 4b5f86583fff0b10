# `metadata backup` replaced a link or a FIFO

**Found by.** An independent tester, a model.

**Symptom.** `metadata backup /dev/stdout | ssh ...` exited with 0, sent only its message, and replaced the link by a
file.

**Cause.** It renamed a new file over any name.

**Fix.** It writes through `admin/local_destination`, as `get` does, and keeps mode 0600. If the destination is a
stream, the result goes to standard error.

**Cost.** None.

**Test.** `test_backup_follows_links_and_writes_to_streams` in tests/cluster/test_copy_commands.py.
