# A trash entry counted toward the quota of another name's directory

**Found by.** An independent tester, a model.

**Symptom.** One name of a file went to the trash in /ocean. The other was moved to /ice and removed. The file filled the
quota of /ice, where `trash purge` freed nothing.

**Cause.** A file without a name was charged to the directory of its last name, whatever entries kept it.

**Fix.** It is charged to the directory of its latest entry, also after a later entry is purged or expires. Entries of
8280f62 have no directory id, and stay charged as before.

**Cost.** A removal cannot fail for a quota, so the file's return can raise the usage of /ocean above its limit.

**Test.** `test_trash_entry_counts_toward_its_own_directory` in tests/applications/test_quota_limits.py.
