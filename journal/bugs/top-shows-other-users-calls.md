# `top` showed other users' calls to a per-user key

**Found by.** An independent tester, a model.

**Symptom.** Two users worked outside a job. With a per-user key, `top --by job` showed the bytes of both, or no row if
the other user had reported last.

**Cause.** Rows were keyed by job only, and the filter used the user of the latest report. The overflow row of each
table had the same defect.

**Fix.** A further table, keyed by user and job, answers per-user keys. They never get a table's overflow row. Hiding
shared rows was rejected, because a user would have lost its own figures outside a job.

**Cost.** One more row update for each reported entry, and up to 16,384 more rows. Beyond those, a per-user key does not
see its new jobs.

**Test.** `test_per_user_key_sees_only_its_part_of_a_shared_job` in tests/cluster/test_trusted_clients.py. No test fills
a table.
