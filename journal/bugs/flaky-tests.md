# Three tests that failed intermittently

A model compiled them from earlier entries.

| Test | Cause | State |
| --- | --- | --- |
| `StepLengthTest` missed its ratio once, on an overloaded host | Inferred: thread CPU time can include interrupts and the hypervisor's time, and one such step failed the test | It now runs the deterministic simulation twice and takes each step's minimum. The ratio and the workload are unchanged, and it takes twice as long. |
| The power loss test gave one `EIO` | Inferred, never reproduced: the image was mounted before its previous loop device had detached | The wait for the detach remains. |
| `test_alarm_from_live_keys_ends_when_they_are_deleted` timed out with etcd 3.5.30 | `dbSizeInUse` lags after a compaction | [Fixed in the monitor](../old-machines.md). One more run passed, on an overloaded machine. No test always fails without that fix. |
