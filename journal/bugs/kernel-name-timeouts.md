# An open after a completed rename got the previous file

An independent tester, a model, found it with a trusted clock, the default on physical machines. A machine had 1 GiB of a file's pages cached, and called `stat` while another rotated the file.
Its next `open`, up to 0.37 s after the renames, read the old file in 4 of 5 attempts.

## Cause

The kernel cached leased names for one tick, and starts that time when the caller runs again. A revocation took 1 ms of the caller's processor time as proof of that. But the kernel first drops the
outdated pages, at 0.2 s per GiB. A caller without a processor for 0.4 s had the same effect, which was a documented limit.

## Fix

The kernel gets no timeout. No proof can work for a mount that is stopped or cut off, whose lease simply expires while the caller is still asleep. The permits, the inspection of threads,
the timer signal that cleared late replies, the table of ACLs and the checks for skipped requests are gone. The mount still answers leased names without a request to the server.

## Cost

`stat` of 500 leased files at a depth of five, alternately, at a load average of about 60 on 32 cores: 138, 149 and 205 us each, from 22, 23 and 24. Nothing changes without a trusted clock.
A change of a leased name no longer waits for a tick.

Test: `test_kernel_asks_the_mount_for_each_lookup_of_a_leased_name`. The tester's case held in 8 of 8 attempts.
