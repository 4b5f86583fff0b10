# ThreadSanitizer

## Before release 0.3

The second run covered the shared writer, the staging buffers, the combining lock, shared commits, the cache leases and QoS.
It found no race and no lock-order inversion. Every process wrote its reports to a file, through `log_path`. A planted race in
`CombiningLock::acquire_or_enqueue()` was reported by mounts, data servers and a metadata server.

The only report was false: two threads of `InodeBarrier` used descriptor 0 at once. Each has its own descriptor table, which the
sanitizer does not model. Their two functions are now suppressed.

| Tests | Commit | Result |
| --- | --- | --- |
| `common_test`, `rpc_test`, `fuse_test`, `system_test`, `etcd_test`; the threaded tests of `client_test` and `data_test` | `c5cb7b70` | 91 passed |
| Interception, staggered syncs, and the random calls with each fault | `c5cb7b70` | 25 passed |
| The random calls with `libleasefs_intercept.so` preloaded | `c5cb7b70` | 6 passed |
| One parameter set of most tests in 49 files: caches, mappings, signals, shutdown, QoS, erasure coding, migration, restore, server faults | `c5cb7b70` | 287 passed, 1 expected failure, 1 skipped, 1 failed |
| Histories on a cluster, and `test_library.py` | `c5cb7b70` | 10 passed; 2 long histories were stopped after 400 s |
| The sanitized shared library: 10 threads with random calls on shared handles, plain, with a lease expiry and with a failover; 5 scenarios of `process_scenarios.c`, mostly at exit | `c5cb7b70` | About 8,000 random calls, no wrong byte; the program was not kept |
| Write-back, mapped stores, shutdown, interception and the random calls again | `93af4d61` | 58 passed |

`test_process_overloaded_with_tiny_batches_keeps_its_leases` failed in both of its runs: leases of 1 s expired. Its 96 sanitized clients shared one
core, at a load average above 150 on 32 cores. It was not repeated on an idle machine.

The upgrade tests and most of the MPI, space and etcd fault tests did not run. `libleasefs_intercept.so` is never instrumented, and the sanitizer sees no
other process, so it does not check the protocol of the rings in shared memory. The limits at the end of this entry still hold.

## The first run, on `a2f51fa`

The existing tests gave no report of a race or a lock-order inversion, and none failed from the sanitizer's
slowness. No suppression was added. Reading the handlers found one [use after free](bugs/use-after-reply.md),
which the sanitizer reported only under a test written for it. Some of the later runs included its fix.

### What ran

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

### What did not run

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

## TLS and `find`

At 43661478, `rpc_test` and 30 of the 31 system tests of encryption, `find` and write-backs passed without a report. `test_checkpoint_survives_a_killed_data_server_and_a_failover` hung or failed in nearly every run, in the forked
workers of `bench checkpoint`. They report a lock-order inversion at OpenSSL's guard, and the debugger shows an I/O thread inside a failed check of the deadlock detector itself, which counts 64 recursive locks.
The inferred cause: the child of a `fork` resets that guard's lock by assignment, so the detector believes that it is still held. The test passed 6 of 6 runs with `detect_deadlocks=0` in `TSAN_OPTIONS`, and 42 of 42 without a sanitizer.
