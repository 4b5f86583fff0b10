# ThreadSanitizer on `a2f51fa`

The existing tests gave no report of a race or a lock-order inversion, and none failed from the sanitizer's
slowness. No suppression was added. Reading the handlers found one [use after free](bugs/use-after-reply.md),
which the sanitizer reported only under a test written for it. Some of the later runs included its fix.

## What ran

Time allowed at most one parameter set of most test functions.

| Tests | Ran | Result |
| --- | --- | --- |
| `common_test`, `rpc_test`, `etcd_test`, `system_test`, `bench_test`, `library_test` | All | Passed |
| `data_test` | 130 of 191, with the threaded `IoRingTest` | Passed |
| `tests/applications` | 218 of 341 | 200 passed, 18 expected failures |
| `tests/cluster` | 157 of 373 | 153 passed, 4 expected failures |
| Histories on a cluster, without upgrades | 7 of 9 | Passed |
| `tests/unit/api` | 7 of 12 | Passed |
| Random calls with signals and kills, then SIGTERM of the mounts | Plain, and with delays after replies, a lease expiry or a failover | Passed |
| Small and large overwrites beside readers, during restarts of servers and a rebuild | Once, 80 s; not kept | No error |

Two MPI tests first timed out because the setup lacked `libmpi_fault_injector.so`. The table counts their
second run, with that library from the release build.

The random calls are `tests/applications/test_concurrent_calls.py` with `--soak`. They check no data.

## What did not run

- The upgrade tests and the others that need an earlier release; `test_mpi.py`, `test_deployment.py`,
  `test_configuration_values.py` and `test_symbol_versions.py`.
- The histories with faults of only metadata servers or only etcd.
- The simulation and the remaining unit test programs, which use no `RealRuntime`.
- The shared library inside other programs: those tests load the release build.

## Limits

The sanitizer takes each reply to and read from `/dev/fuse` for synchronization, like each use of the
runtime's lock. So it sees a race between two handlers only if they overlap in that run. gRPC, libfuse and
the kernel's accesses through io_uring are not instrumented.

`ReplicaStore::update_index()` changes an index in place if `use_count()` is 1, and worker threads drop
references to it. That load is relaxed, so the C++ memory model does not order the worker's reads before
the change. No run reported it, and it is unchanged.
