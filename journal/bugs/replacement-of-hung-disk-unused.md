# The replacement of a hung disk was not used

- **Found by** an independent tester, a model. A disk that replaced a stalled one was used only after the 30 s of `disk_timeout`, or, on a server with one disk, when the old device resumed.
- **Cause.** Only the probe checked the mount point, and it was blocked on the old device.
- **Fix.** While a probe runs, `DiskProbe::run_directory_checks` checks the mount point each second.
- **Cost.** One timer for each probe.
- **Test.** `test_replacement_of_a_stalled_disk_is_used`, with one and two disks.
- **A disk that hangs when the server opens it** has no probe yet. While an attempt runs, the server reads `/proc/self/mountinfo` each second, and starts anew if the path has another mount.
  A `stat` of the path could block on the old device too. Test: `test_replacement_of_a_disk_that_hung_at_the_start_is_used`.
