# The replacement of a hung disk was not used (open)

- **Found by** an independent tester, a model. A disk that replaced a stalled one was used only after the 30 s of `disk_timeout`, or, on a server with one disk, when the old device resumed.
- **Cause.** Only the probe checked the mount point, and it was blocked on the old device.
- **Fix.** While a probe runs, `DiskProbe::run_directory_checks` checks the mount point each second.
- **Cost.** One timer for each probe.
- **Test.** `test_replacement_of_a_stalled_disk_is_used`, with one and two disks.
- **Still open.** If the disk already hangs when the server opens it, `DiskManager::attach_disk` blocks, and the replacement is used only when the old device resumes. No data is lost.
  A fix has to abandon the attempt when the path leads to another file system; it was not tried. `test_replacement_of_a_disk_that_hung_at_the_start_is_used` is expected to fail.
