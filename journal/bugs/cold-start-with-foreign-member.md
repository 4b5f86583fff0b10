# A cold start hung if one etcd member had data from before a restore

**Found by** `test_member_from_before_a_restore_rejoins_and_keeps_its_data[in_cold_start]`, once, at a load of 75. One member of the restored cluster and
the old member ran etcd, and the third waited for their quorum.

**Cause.** A member learned the cluster id only of members that wait. One that accepts connections but does not answer counted as running, with an unknown id.
The old member then saw no majority against it and started, and the third saw two running members. An old member that had never stopped caused the same hang every time.

**Fix.** A running etcd names its cluster in a header of `/members` on its peer port, also without a quorum. Only members of one cluster count as a running majority.
Where the ids differ, a member starts only if its own id has a majority.

Starting whenever the running majority has no quorum would have been simpler, but lets a rolled-back disk vote beside a paused leader.

**Test.** The cases `running_in_cold_start` and `stalled_in_cold_start` of that test hang on commit 071fcf7. The conditional expected failure is gone.
