# Tests of the notice reserve (97983c5) and of delayed space grants (92c9c7e)

By an independent tester, a model. The script is `test_reserve_scenarios.py`. It found no lost data and no wrong answer.

**Find.** With 92c9c7e, the strict expected failure of `test_available_space_with_one_mirror_fits` passes in 11 of 11 runs, which fails the suite. At 0ba6e3f it fails as expected in 2 of 2.

**What held,** in one run each.

- On 7 full clusters (1 or 2 mirrors, unequal disks, a filler, a restart), all 21 writers got `ENOSPC` within 0.5 s, and read their files back.
- If a partition blocks the copy of a stripe, `ENOSPC` comes after 8 to 9 s, or at a shorter `operation_timeout`. At 0ba6e3f it comes at once. The commit of earlier writes can time out in both builds.
- A notice survived on full disks after an upgrade, a downgrade and upgrade, an emptied disk, and a corrupt or truncated reserve. A directory with the reserve's name does not prevent the ordinary save.

**Leads.**

- A reserve that cannot be read is retried at each heartbeat and never replaced, without a log entry until a save fails.
- A downgrade ignores notices that are only in the reserve.
- Copy-on-write file systems, and more notices than fit in a slot, were not tested.
