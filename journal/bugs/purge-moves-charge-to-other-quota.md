# A purge moved the charge of a deleted file to another quota

**Found by.** An independent tester, a model.

**Symptom.** Both names of a file went to the trash in /ocean/run, and the empty directory moved to /ice. After one
entry was purged, the file filled the quota of /ice. 8280f62 kept it in /ocean.

**Cause.** The fix of bug-trash-entry-charged-to-other-quota.md charged the present quota of the remaining entry's
directory.

**Fix.** The charge goes to the nearest directory with a quota among the ancestors that the entry recorded at the
deletion. Recharging only when the latest entry is removed was rejected: a purge of that entry would still move it.

**Cost.** None in the stored format. An entry whose path was truncated lacks its upper ancestors, so the present ones
stand in for those.

**Test.** `test_purge_moves_no_charge_to_another_quota` in tests/applications/test_trash_directories.py.
