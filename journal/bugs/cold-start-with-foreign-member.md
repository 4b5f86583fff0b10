# A cold start can hang if one etcd member has data from before a restore (open)

- **Found by** `test_member_from_before_a_restore_rejoins_and_keeps_its_data[in_cold_start]`, which failed once with 16 tests in parallel, at a load of 75.
- **How it shows.** `cluster up` gives up after 120 s. One member of the restored cluster and the old member both run etcd, and log `cluster ID mismatch`.
  The other member of the restored cluster logs `cannot start yet`, and waits for a quorum that those two cannot form.
- **Cause.** Not traced. By the logs, the start order gave the old member a turn that the waiting member needed. `is_log_foreign` also needs a quorum, so the old member never steps back.
- **Tried.** Nothing. Stopping all members and starting the old one last gives the order of the passing case `beside_quorum`; that was not tried on a hung cluster.
- **Test.** That case counts as an expected failure only if an etcd member's start times out, and the logs show a waiting member and a cluster ID mismatch.
  An independent reviewer, a model, noted that it would also accept this hang in every run.
