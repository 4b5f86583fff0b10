# Finds of `ranks`, on b017dc9

The commits under test were 1c7499b, 7904cfd, 05fecb4 and c7148d5; the baseline was 4a339d2. The tests in `tests/applications` are the scripts:
run them with `--runxfail`. Each has a control as its first parameter, and each find showed in at least 6 of 6 runs.

| Find | Promise | On 4a339d2 | Control |
| --- | --- | --- | --- |
| [An ompio write after a lost lock leaves no mark](../bugs/ompio-write-after-lost-lock.md), and the partial file replaces a checkpoint | docs/reference/posix.md, MPI-IO: a failed write counts as lost | The same; 1c7499b misses it | No `flock` |
| [A rank's own failed `pread` raises `SIGBUS`, and its `pwrite` marks the file](../bugs/stale-ompio-address.md) | SP11; docs/reference/posix.md, MPI-IO | Passes; from 1c7499b | `romio321` |
| [Mapped updates store 240 times the quota](../bugs/write-back-passes-quota.md) | SP10, SP16 | Passes; from c7148d5 | `pwrite` |
| [The remainder of a failed ompio write reads as zeros](../bugs/ompio-remainder-reads-as-zeros.md) | Unchecked writes; docs/reference/posix.md, MPI-IO | Worse; 1c7499b marks only a part | Calls of 512 KiB |

## What held

- 7904cfd: 12 timed-out resizes that an append followed, on a mount and in the library: with a paused writer, a paused metadata server, a failover,
  a growth, a removed file, mode 0 and a mapping. No append left a gap or was lost.
- 05fecb4: 500 random sequences of appends, writes, syncs and truncates after a rewrite, half of them renamed after a failover. No file without holes in
  any commit was refused. Of 90 files with holes, 12 were accepted, each after a truncate.
- 1c7499b: a write and a read in atomic mode during an outage; marks by a new mount on servers of 8280f62.

## Leads

- A refused ompio overwrite is marked, but its range still read as the older bytes in one run. The manual admits that only for stores.
- ompio skips the remaining pieces of a noncontiguous write too, and its writes after a handle's first `kDataLost` get no mark. Both are from the code.
- 7904cfd against older servers: the test's truncate does not time out there, so the cancellation did not run.
