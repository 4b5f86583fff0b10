# A Latin-1 directory name gave `EINVAL` below its quota

**Found by.** An independent tester, a model.

**Symptom.** Two writers near the limit got `EINVAL` at 13 of 16 MiB.

**Cause.** The directory's path went into `delay_reason`, a protobuf string, so the client could not parse the reply.

**Fix.** The server escapes the path, which also serves the clients of earlier releases.

**Cost.** None.

**Test.** `test_quota_of_a_directory_whose_name_is_not_utf8` in tests/applications/test_quota_limits.py.
