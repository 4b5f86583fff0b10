# All locks above 4 EiB were one lock

- **Found by** an independent tester, a model, with locks of one byte at 63-bit hashes, as Spack takes them. A free lock was refused, and a held one granted.
- **Cause.** Lock ranges were clipped to the largest file size, 2^62.
- **Fix.** They have their own limit, 2^63.
- **Test.** `test_locks_beyond_the_largest_file_are_distinct_and_end_with_a_close`.
