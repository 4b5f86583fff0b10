# Tests of 6015485 (ompio's errors), 682e084 (prefaulting) and 88c44bf (`drain --wait`)

By an independent tester, a model. The script is `test_watchdog_scenarios.py`, and the build for comparison is 0ba6e3f. Each find has a test with a control.

| Find | Promise | Origin |
| --- | --- | --- |
| [A refused write hides other committed bytes](../bugs/ompio-hidden-saved-bytes.md) | A write that gets `EDQUOT` has no effect | 6015485 |
| [An untraced rank's append gets `SIGBUS`](../bugs/ompio-append-after-loss.md) | A write after a lost one returns an error | 6015485 |
| [An ompio read after `umount -f` has no data](../bugs/ompio-forced-unmount.md) | A read returns the right bytes or an error | Older |

**What held,** in one run each unless stated.

- A rank that reads in a loop got no empty read at `SIGKILL` or `SIGTERM` of the daemon, in 12 runs.
- A reading rank survived `umount`, `umount -l`, a pause of the mount and a metadata restart. A writer without lost writes survived a pause.
- The end of the mount spared a rank without MPI-IO and 300 other readers. With them it took 2.2 s on a loaded machine, against 0.06 s before.
- A refused overwrite was repaired by the same rank, by another mount, after a restart of all servers, and by `accept-loss`.
- A blocked drain failed after 5.4 s, after 12.6 s with an outage of 6 s, and after 24 s with a metadata server that was paused nine tenths of the time.
- Library reads into untouched and unaligned buffers returned the right bytes. 128 MiB took 335 ms, against 370 ms before.

**Leads.**

- The watchdog inspects readers one after another, for up to a second each, before it fails any request.
- A new mount can reuse the device number before the watchdog inspects a rank whose `RELEASE` is outstanding.
- Rolling upgrades were not tested.
