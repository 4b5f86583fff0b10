# `migrate` stopped at an unreadable directory, and repeated a conversion to `default`

**Found by** an independent tester, a model. `-r` then converted nothing, and `--mirrors default` copied each file at every run.

**Cause.** The walk had no handler for listing errors. Only the client compared the settings, and it does not know the cluster's defaults.

**Fix.** Such a directory is reported and skipped. The metadata server refuses a copy with the settings of its source, which counts as unchanged.

**Cost.** None.

**Tests.** `test_unreadable_directory_does_not_end_the_migration_of_a_tree` and `test_migration_to_the_default_converts_a_file_once`.
