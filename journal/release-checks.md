# CI time, sanitizers, the format fixture and the checks of release 0.3

## Fitting CI into 20 minutes on 32 cores

CPU time on a loaded 32-core machine, with a cold ccache:

| Step | CPU time | Waits |
| --- | --- | --- |
| Release build | About 8 s for each of 290 files | |
| Sanitizer build | 3,400 s | |
| clang-tidy | 5,100 s | |
| Cluster and application tests | 950 s | 2,300 s of test time, the longest test 174 s |

The compiler-bound steps need about six minutes of the whole machine, and the tests need as long but
only a few cores. So they overlap, with the compilers under `SCHED_IDLE`, which yields to any server at
once. The tests run in one pytest session with the longest first.

Rejected: a precompiled header of the standard library, Abseil, Protocol Buffers and spdlog. It cut
three typical files from 8.6, 7.5 and 8.9 s to 6.2, 4.1 and 7.6 s, but needs one header per set of flags
and weaker ccache checks. clang-tidy has no dominant check to remove either: the slowest takes 8%.

## Sanitizers

A sanitized shared library does not load into Python or link into a plain C program, so those tests use
the release libraries. ThreadSanitizer gave about 70 reports per etcd client in half a minute, all
inside Debian's uninstrumented gRPC and the libraries that it calls. Suppressing `libgrpc` alone was not
enough, because stack traces omit uninstrumented callers. The cost: a race in a reply callback that
involves one of these libraries is hidden too.

## The format fixture

It stores the journal as a dump of etcd's keys. etcd's own directories hold member addresses and 64 MB
of preallocated log each, and are not this project's format. No stored byte depends on a key, so the test
uses a new one. The same operations run twice: the first set ends up in a journal snapshot and in sealed,
indexed and compacted logs, the second in journal records and unsealed logs. The expected content comes
from the same operations on a local directory, not from reading leasefs back.

## What the fuzzers found

`replica_log_fuzzer` found that two recoveries of one log could disagree. A torn last group may hold the
only `durable_size` that covers an earlier group with a corrupt payload. The first recovery kept that
group and cut off the proof; the second took the group for the torn tail and dropped it and everything
after it. Recovery now seals the header first. Sealing after every crash would cost two more syncs for
each open log, so it is done only if a group is cut off.

## Outside suites before release 0.3

Run by a model on commit cb64c22d, on a virtual machine with 32 cores, Linux 7.3 and a load average near 200. The suites had not run on the kernel's caches
and directory leases before. They found no wrong answer. [Fault tests](../docs/design/fault-tests.md) has the arguments.

| Check | `trust_clock = false` | `true` |
| --- | --- | --- |
| pjdfstest 85a8aea on one mount | 8,798 of 8,798, in 3 runs | The same |
| pjdfstest on two mounts | 8,798 of 8,798, in 1 run | The same |
| fsx from xfstests 51346b3c: 5 settings, among them io_uring and native aio | 10,000 operations each, no error | The same |
| IOR bdcd340: easy, hard, and hard with collective MPI-IO | Verified, in 3 runs | The same |
| mdtest: a shared directory, and trees whose phases run on different mounts | Verified | The same |
| `leasefs fsck` afterwards | No problem | The same |

The 40 tests of `tests/formats` and `test_old_trash_entries.py` passed without a skip. They include the upgrades and the backups of abdb37c, 8280f62 and 071fcf7.
`make demo` passed in a clean clone of 12d519dd, with the packages installed and a warm ccache.

**The plain suites hardly use the leases,** because nothing is leased within a second of its last change. So two variants wait:

- A wrapper of pjdfstest looks up each call's names and lists their directories on two mounts, and then makes the call on a random one. Before that it sleeps 1.15 s:
  at every call in a file of up to 20 cases, and at about 20 random calls in a longer one. As a control, six calls of `mkdir` took 27 MAKENODE requests with the sleep and 6 without, which fits the retries during a revocation.
- mdtest creates a tree, waits 1.5 s, reads it twice on other mounts and removes it on yet others. A second round reuses the names with other content.

Mistakes in the set-up, none of them a fault of leasefs:

- **Do not run `fsx -c` on a shared machine.** It writes to `/proc/sys/vm/drop_caches` at every reopen. Both such runs were ended by a timeout after 3,500 operations, so reopens are not covered by fsx.
- With `-u -N 1` and its phases in separate runs, mdtest looks for names that it never created. Shift the ranks' mounts instead.
- One fsx run per cluster failed, one of them with `ENOTCONN`, because the clean-up unmounted by force before they had finished. With the same seed and a wait, both passed.

Not tried: the suites during faults, under `leasefs run`, on a mount without root, or on another kernel.

## The manual, tried from the tarball

A model that had read only the README and the pages directly in `docs/` unpacked the tarball of c5cb7b70 and started three etcd members, three metadata servers and three data servers on
loopback addresses, without systemd. The MPI example passed in its three formats, and `bench checkpoint` through a mount in the patterns `segmented`, `strided` and `grid`. It then killed a
data server, deleted its directory and replaced it; `fsck`, `scrub` and a comparison found nothing.

No command of the manual was wrong. These facts were missing, and are now there: the commands without systemd; that a server's name is its host name, and cannot change once its
directory exists; the owner of the checkpoint directory; and `metadata forget`, without which a renamed metadata server leaves the health at `warning`.

The help listed `--erasure-coding`, which a release refuses, and now hides it. One observation remains: if the metadata servers stop immediately after
`umount`, the mount's daemon stays for `operation_timeout` while it tries to disconnect. The .deb and the systemd units were not tried.

## After the last fix

On commit 2786bed9, pjdfstest on one mount, fsx, IOR and mdtest passed again with both settings of `trust_clock`. The [independent recorded histories](reviews/racks.md) ran again with their four profiles,
and found no violation in 96,202 calls under 72 faults. TLS was off in both. The mutants and the runs on separate machines used earlier commits, without `find`, `purge` and TLS.

On 43661478, `.ci/run` passed in 778 s, `make test-quick` took 67 s, `make demo` ran from a clean clone, and the unpacked tarball verified the three patterns through a mount. [ThreadSanitizer](thread-sanitizer.md#tls-and-find) ran on the new features.
