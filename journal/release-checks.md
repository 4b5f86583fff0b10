# CI time, sanitizers and the format fixture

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
