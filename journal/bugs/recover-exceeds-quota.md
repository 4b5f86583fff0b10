# `lost-found recover` exceeded a directory quota

**Found by** an independent tester, a model. It put 4 MiB into a quota of 1 MiB.

**Cause.** It checked no quota.

**Fix.** It calls `check_link_quotas`, as link, rename and undelete do.

**Cost.** None.

**Tests.** `test_recovered_file_must_fit_the_quota_of_its_directory`.
