# A late replica of a new stripe is adopted without its private mode

Found by an independent tester, a model. 4a339d2 has the bug too, and the check of 50c9d85 does not cover it.

**How it shows.** An empty file gets mode 0664 before the backup. After it, the file gets mode 0600, and stripe 1 is written. In the
restore one mirror of that stripe is stale and the other is late. A client writes stripe 0, and then the late server starts. The private
bytes are readable with mode 0664. docs/operations.md promises "only the mode bits that it had both then and in the backup". Without the
first `chmod` the mode is 0600.

**Cause.** Both histories use the same `permissions_number`, so `adopt_permissions` ignores the replica's. `record_new_permissions` sets
`last_permissions_number` only for stripes with a version, so `are_histories_disjoint` sees no divergence either.

**Fix.** The `Restoration` keeps one `last_permissions_number` for all stripes without a version, so a new stripe gets the same check as a
used one: if both histories have recorded permissions that differ, the replica is set aside and the file is incomplete.

**Cost.** One field in metadata format 5.

**Test.** `test_late_replica_of_a_new_stripe_keeps_its_private_mode`
