# Copies that restart on another disk (5eb336f)

By an independent tester, a model, on 46087ce.

## A restart during a reassigned copy leaves stripes degraded

- **Promise.** docs/reference/disks.md: an unfinished copy restarts on another disk if its own lacks the space.
- **How it shows.** After a restart of ds0, by SIGKILL or a clean stop, stripes are still degraded after 30 s. The old disk is full, and the new one has at least 77 MiB free.
- **Cause.** See the [journal](../bugs/restart-during-reassigned-copy.md).
- **Script.** `replace_disk.py kill 0 4 44`, also with `stop` or another seed: 5 of 14 runs.
- **Control.** `replace_disk.py none 0 4 44`: 0 of 5 runs.

## What held

Each repair that completed left ds0 with the confirmed bytes, read with ds1 down: after a restart of the target, the source or the metadata server,
a second disk failure, the return of the original disk, and concurrent overwrites.

## Leads

- With two data servers, 4 KiB overwrites get `ENOSPC` just after the replacement, while all free space of the new disk is reserved.
- A copy that has an uncommitted batch or a version never restarts.
- 953d51b, 8a49966 and c602006 were only read. No rolling upgrade was run.
