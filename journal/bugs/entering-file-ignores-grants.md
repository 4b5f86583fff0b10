# A file that entered a quota took the room of uncommitted writes

**Found by.** An independent tester, a model.

**Symptom.** A writer had 7 MiB of returned writes under a limit of 8 MiB. A `rename` or `chown` brought in a file of 7
MiB, and 14 MiB were used.

**Cause.** The check counted only committed bytes.

**Fix.** The file must fit beside the grants. If it does not, the quota's writers get a commit round, as for a write, and
the client repeats the request. `undelete` has the same check.

**Cost.** Near a limit, these calls wait for the writers; after the crash of one, for up to a lease.

**Test.** `test_entering_file_leaves_room_for_uncommitted_writes` in tests/applications/test_quota_limits.py.
