# `put` ignored the stripe count of its directory

**Found by** an independent tester, a model. A file of 32 MiB got three stripes in a directory with one.

**Cause.** A size hint replaced the directory's count by the cluster's.

**Fix.** It only lowers that count.

**Cost.** None.

**Tests.** `test_size_of_a_copied_file_only_lowers_the_stripe_count_of_its_directory`.
