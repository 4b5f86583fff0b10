# An open file ignored the quota that it had entered

**Found by.** An independent tester, a model.

**Symptom.** An empty, open file was renamed into a directory with a limit of 1 MiB, and then took over 100 MiB.

**Cause.** The writer's grant was recalled only by the maintenance loop, up to 500 ms later.

**Fix.** A request that moves an open file into a quota recalls its grants, and is answered once they are returned.

**Cost.** Such a `rename`, `chown` or `quota set` takes a round trip to the writers, or a lease if one is unreachable or
of version 0.1.0.

**Test.** `test_open_file_obeys_the_quota_that_it_enters` in tests/applications/test_quota_limits.py.
